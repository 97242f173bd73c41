package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import throng.model.Json;

/** Each number that a release saved wrongly, and what is right. The changelog names the rules. */
final class Corrections {
  /**
   * One number, as JSON.
   *
   * @param path its place in the fixture's list of questions and answers
   */
  private record Correction(Set<String> releases, String path, String saved, String right) {}

  private static final List<Correction> ALL =
      List.of(
          // Visits are never under the peak.
          new Correction(Set.of("0.1.0", "0.2.0"), "/2/answer/people/count", "574.723", "575.561"));

  private Corrections() {}

  /** A fixture's questions, each with the answer that it must get. */
  static JsonNode answersOf(Fixture fixture) throws IOException {
    JsonNode answers = Json.MAPPER.readTree(fixture.answers().toFile());
    for (Correction each : ALL) {
      if (each.releases.contains(fixture.toString())) {
        JsonPointer path = JsonPointer.compile(each.path);
        assertThat(answers.at(path)).as(each.path).isEqualTo(Json.MAPPER.readTree(each.saved));
        answers
            .withObject(path.head())
            .set(path.last().getMatchingProperty(), Json.MAPPER.readTree(each.right));
      }
    }
    return answers;
  }
}
