package throng.bench.questions;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import throng.bench.phones.FeedOutcome;
import throng.bench.questions.QuestionMix.Question;
import throng.checker.scan.ObjectShape;
import throng.checker.scan.StoredObjects;
import throng.city.City;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Parameters;

/** The benchmark must be able to fail. */
class AnswerAuditTest {
  private static final String ANSWER =
      """
      {"from": "1970-01-01T00:00:00Z", "to": "1970-01-01T00:00:10Z", "closed": true, "gaps": [],
       "people": {"count": N, "min": N, "max": N, "method": "snapshot"},
       "peak": {"time": "1970-01-01T00:00:00Z", "count": N, "min": N, "max": N},
       "mean": {"count": N, "min": N, "max": N}, "withheld_at_most": 57, "data_share": 1}
      """;

  private final StoredObjects history =
      new StoredObjects(Parameters.defaults(City.HALVERN.bounds(), ClockSource.WALL));
  private final Map<Long, Long> countableMillis = new HashMap<>(Map.of(0L, 0L));
  private final AnswerAudit audit = new AnswerAudit(history, countableMillis);
  private final AnswerLog answerLog;
  private final Answers answers;

  AnswerAuditTest() throws IOException {
    answerLog = new AnswerLog();
    answers = new Answers(answerLog);
  }

  @BeforeEach
  void storeFortyPeople() {
    history.add(
        0,
        history.parameters().versionOneRules(),
        new ObjectShape(new Bounds(10, 45, 10.001, 45.001), 0, 0, false),
        40);
  }

  @AfterEach
  void deleteTheTranscript() throws IOException {
    answerLog.close();
  }

  @Test
  void oneWrongAnswerAmongThousandsIsFound() throws Exception {
    for (int i = 0; i < 3000; i++) {
      answer(WindowKind.NOW, i == 1234 ? "40.01" : "40");
    }

    scan(Integer.MAX_VALUE);

    assertThat(audit.totals().get("answers").asInt()).isEqualTo(3000);
    assertThat(audit.wrong()).singleElement().asString().contains("/people/count is 40.01");
  }

  @Test
  void aSampleHasSoManyOfAKindAndAsManyFromAfterTheFault() throws Exception {
    for (int i = 0; i < 500; i++) {
      if (i == 400) {
        answers.markFault();
      }
      answer(WindowKind.NOW, i < 400 ? "40" : "20");
    }

    scan(30);

    assertThat(audit.totals().get("answers").asInt()).isEqualTo(60);
    assertThat(audit.totals().get("wrong").asInt()).isEqualTo(30);
  }

  @Test
  void aStaleAnswerOrOneAboutAnotherWindowIsWrong() throws Exception {
    answer(WindowKind.NOW, "40");
    answer(WindowKind.PAST, "40");
    countableMillis.put(1L, 0L);

    scan(1);

    assertThat(audit.wrong()).hasSize(2);
    assertThat(audit.wrong()).first().asString().contains("was countable");
    assertThat(audit.wrong()).last().asString().contains("the window is 10000 ms");
  }

  @Test
  void storedPeopleWithoutAVerdictAreWrong() {
    audit.weigh(-10, 2, new FeedOutcome(), 1000);

    assertThat(audit.wrong()).singleElement().asString().contains("stores 40 people");
  }

  private void answer(WindowKind kind, String count) {
    Question question = new Question(kind, true, Shapes.about(Shapes.circle(10, 45, 1000)));
    long now = System.nanoTime();
    answers.answered(question, now, now, ANSWER.replace("N", count));
  }

  private void scan(int mostOfAKind) throws IOException, InterruptedException {
    answerLog.finish();
    audit.scan(answerLog, mostOfAKind, done -> {});
  }
}
