package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.model.Json;

/** Each field that a release saved wrongly or not at all. The changelog names the rules. */
final class Corrections {
  /**
   * One field, as JSON.
   *
   * @param path its place in the fixture's list of questions and answers
   * @param saved empty if the release had no such field
   */
  private record Correction(Set<String> releases, String path, String saved, String right) {}

  private static final Set<String> UP_TO_0_3 = Set.of("0.1.0", "0.2.0", "0.3.0");

  private static final List<Correction> WRONG =
      List.of(
          // Visits are never under the peak.
          new Correction(Set.of("0.1.0", "0.2.0"), "/2/answer/people/count", "574.723", "575.561"),
          // A window over a day has its epochs' peaks. It holds the same data as the one above.
          new Correction(UP_TO_0_3, "/3/answer/people/count", "574.723", "575.561"),
          new Correction(UP_TO_0_3, "/3/answer/people/min", "385", "420"),
          new Correction(
              UP_TO_0_3,
              "/3/answer/peak",
              """
              {"time": "2027-01-05T17:00:00Z", "over": "1h",
               "count": 556.699, "min": 384.262, "max": 1342.667}""",
              """
              {"time": "2027-01-05T16:50:20Z", "over": "10s",
               "count": 575.561, "min": 420, "max": 1366}"""));

  /** 67 epochs have data, of 96 and of 10,446; the first two steps have 1 and 18 of 24. */
  private static final List<Correction> ADDED =
      Stream.of(
              added("/%d/answer/data_share", "1", "1", "0.697916", "0.00641393", "1", "1", "1"),
              added("/2/answer/series/%d/data_share", "0.0416666", "0.75", "1", "1"),
              added("/2/answer/series/%d/coverage", "1.0", "1.0", "1.0", "1.0"),
              added("/2/answer/series/%d/withheld_at_most", "0", "0", "0", "0"),
              added("/6/answer/series/%d/data_share", "1", "1", "1"),
              added("/6/answer/series/%d/coverage", "1.0", "1.0", "1.0"),
              added("/6/answer/series/%d/withheld_at_most", "76", "76", "76"))
          .flatMap(List::stream)
          .toList();

  /**
   * Today's range of each estimate that version 2 saved. The release's own ranges held the truth
   * less than nine times in ten, so they were corrected: in each line the first two ends must be
   * what the fixture has, and the last two what today's code answers. These pin closed answers
   * against any further change. They don't show that a range is right, which the studies do. Every
   * value, count, min and max must be as it was saved.
   */
  private static final List<Correction> WIDENED =
      List.of(
          range("/0/answer/people", 529, 225, 833, 225, 893),
          range("/0/answer/peak", 529, 225, 833, 225, 893),
          range("/0/answer/mean", 529, 225, 833, 225, 893),
          range("/1/answer/people", 549, 245, 853, 245, 913),
          range("/1/answer/peak", 549, 245, 853, 245, 913),
          range("/1/answer/mean", 549, 245, 853, 245, 913),
          range("/2/answer/people", 659, 355, 962, 260, 963),
          range("/2/answer/peak", 659, 413, 904, 260, 963),
          range("/2/answer/mean", 557, 260, 853, 260, 913),
          range("/2/answer/series/0", 549, 245, 853, 245, 913),
          range("/2/answer/series/1", 563, 264, 862, 264, 922),
          range("/2/answer/series/2", 565, 274, 855, 274, 913),
          range("/2/answer/series/3", 544, 243, 846, 243, 906),
          range("/3/answer/people", 659, 355, 962, 260, 963),
          range("/3/answer/peak", 659, 413, 904, 260, 963),
          range("/3/answer/mean", 557, 260, 853, 260, 913),
          range("/4/answer/people", 444, 409, 479, 395, 491),
          range("/4/answer/peak", 421, 394, 448, 377, 460),
          range("/4/answer/mean", 407, 384, 430, 377, 443));

  private static final Pattern FLAT_PEOPLE =
      Pattern.compile(
          "\"properties\":\\{\"estimate\":([^,]+),\"low\":([^,]+),\"high\":([^,]+),(?!\"people_)");

  private Corrections() {}

  /** A fixture's questions, each with the answer that it must get. */
  static JsonNode answersOf(Fixture fixture) throws IOException {
    JsonNode answers = Json.MAPPER.readTree(fixture.answers().toFile());
    for (Correction each : Iterables.concat(WRONG, WIDENED, ADDED)) {
      if (each.releases.contains(fixture.toString())) {
        JsonPointer path = JsonPointer.compile(each.path);
        assertThat(answers.at(path)).as(each.path).isEqualTo(Json.MAPPER.readTree(each.saved));
        answers
            .withObject(path.head())
            .set(path.last().getMatchingProperty(), Json.MAPPER.readTree(each.right));
      }
    }
    // No release before 0.5.0 stored whether an epoch was complete.
    for (JsonNode caveats : answers.findParents("data_share")) {
      caveats
          .path("series")
          .forEach(point -> ((ObjectNode) point).putIfAbsent("complete", NullNode.instance));
      ((ObjectNode) caveats).putIfAbsent("complete", NullNode.instance);
    }
    return answers;
  }

  /** A saved body as it must be now. A batch's GeoJSON had its people as {@code estimate}. */
  static String bodyOf(JsonNode saved) throws IOException {
    String body = saved.get("body").asText();
    if (!saved.get("path").asText().equals("/v1/counts?format=geojson")) {
      return body;
    }
    Iterator<JsonNode> features = Json.MAPPER.readTree(body).get("features").iterator();
    return FLAT_PEOPLE
        .matcher(body)
        .replaceAll(
            people -> {
              JsonNode mean = features.next().at("/properties/mean/estimate");
              return ("\"properties\":{\"estimate\":%s,\"low\":%s,\"high\":%s,"
                      + "\"people_estimate\":$1,\"people_low\":$2,\"people_high\":$3,")
                  .formatted(mean.get("value"), mean.get("low"), mean.get("high"));
            });
  }

  private static Correction range(
      String numbers, int value, int savedLow, int savedHigh, int low, int high) {
    String estimate = "{\"value\": %d, \"low\": %d, \"high\": %d}";
    return new Correction(
        Set.of("version-2"),
        numbers + "/estimate",
        estimate.formatted(value, savedLow, savedHigh),
        estimate.formatted(value, low, high));
  }

  private static List<Correction> added(String paths, String... values) {
    return IntStream.range(0, values.length)
        .mapToObj(i -> new Correction(UP_TO_0_3, paths.formatted(i), "", values[i]))
        .toList();
  }
}
