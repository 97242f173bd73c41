package throng.bench.questions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import throng.bench.questions.QuestionMix.Question;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;

class QuestionMixTest {
  private static final Simulation CITY = new Simulation(City.HALVERN, Scenario.RUSH, 1, 100_000, 0);

  @Test
  void aThirdAreNeverAskedBeforeAndTheRestFavourTheStation() {
    List<Question> questions = questions(0, 1);
    Multiset<JsonNode> areas = HashMultiset.create();
    questions.forEach(question -> areas.add(question.body().get("area")));

    assertThat(questions.stream().filter(Question::fresh))
        .hasSizeBetween(2800, 3200)
        .allMatch(question -> areas.count(question.body().get("area")) == 1);
    assertThat(Multisets.copyHighestCountFirst(areas).iterator().next())
        .isEqualTo(Shapes.polygon(City.HALVERN.station().ring()));
    for (WindowKind kind : WindowKind.values()) {
      assertThat(questions.stream().filter(each -> each.kind() == kind)).hasSizeBetween(2800, 3200);
    }
  }

  @Test
  void theSeedDecidesTheQuestions() {
    assertThat(questions(0.5, 1)).isEqualTo(questions(0.5, 1)).isNotEqualTo(questions(0.5, 2));
  }

  private static List<Question> questions(double stadiumShare, long seed) {
    return Stream.generate(new QuestionMix(CITY, 0, stadiumShare, seed)::next).limit(9000).toList();
  }
}
