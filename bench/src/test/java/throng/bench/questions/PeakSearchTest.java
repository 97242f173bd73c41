package throng.bench.questions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import throng.bench.questions.QuestionMix.Question;

class PeakSearchTest {
  private static final Question QUESTION =
      new Question(WindowKind.NOW, true, Shapes.about(Shapes.circle(10, 45, 1000)));

  private final PeakSearch search = new PeakSearch(1000, 20);

  private void trial(long millis) {
    Answers answers = new Answers();
    answers.answered(QUESTION, 0, millis * 1_000_000, "");
    search.add(answers);
  }

  private JsonNode peak() {
    return search.json().get("counts_per_second");
  }

  @Test
  void itClosesInOnThePeakThoughATrialWasDisturbed() {
    for (int i = 0; i < 20; i++) {
      trial(i == 1 || search.perSecond() > 3000 ? 50 : 5);
    }

    assertThat(peak().asInt()).isBetween(2850, 3000);
  }

  @Test
  void thereIsNoPeakUntilATrialMissesAndAQuickRefusalIsAMiss() {
    trial(5);
    assertThat(peak().isNull()).isTrue();

    Answers refused = new Answers();
    refused.failed(QUESTION, 0, 1, "HTTP 503");
    search.add(refused);
    assertThat(peak().asInt()).isEqualTo(1000);
  }
}
