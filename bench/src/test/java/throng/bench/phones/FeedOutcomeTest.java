package throng.bench.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import throng.client.Verdict;
import throng.model.Json;

class FeedOutcomeTest {
  @Test
  void outcomesFromOtherProcessesAddUp() throws Exception {
    FeedOutcome part = new FeedOutcome();
    part.record(Verdict.COUNTED, 7, 0);
    part.record(Verdict.SPARSE, 7, 0);
    part.record(Verdict.LATE, 6, 0);
    part.acknowledged.recordValue(1500);
    part.lag.recordValueWithCount(100, 2);
    part.lag.recordValue(101);

    FeedOutcome total = FeedOutcome.fromJson(Json.MAPPER.readTree(part.toJson().toString()));
    total.add(part);

    assertThat(total.totals().toString())
        .isEqualTo(
            "{\"offered\":6,\"counted\":2,\"duplicate\":0,\"unknown\":0,\"refused\":4,"
                + "\"reasons\":{\"sparse\":2,\"late\":2}}");
    assertThat(total.acknowledged().getCountAtValue(1500)).isEqualTo(2);
    assertThat(total.sentLate()).isEqualTo(2);
  }

  @Test
  void aDuplicateIsServedAndTheSparseAndInaccurateAreLeftAside() {
    FeedOutcome outcome = new FeedOutcome();
    for (Verdict verdict : Verdict.values()) {
      outcome.record(verdict, 7, 0);
    }

    assertThat(outcome.servedShare()).isEqualTo(2.0 / (Verdict.values().length - 2));
  }

  @Test
  void aReportThatSlipsIntoALaterEpochWaitsForThatOne() {
    FeedOutcome outcome = new FeedOutcome();
    outcome.record(Verdict.COUNTED, 8, 1000);

    assertThat(outcome.countable(70_000, Map.of(7L, 81_000L, 8L, 91_000L)).getMaxValue())
        .isBetween(20_000L, 20_020L);
  }

  @Test
  void theFirstReportOfAnEpochWaitsLongestToBeCountable() {
    FeedOutcome outcome = new FeedOutcome();
    for (int due = 0; due < 10_000; due++) {
      outcome.record(Verdict.COUNTED, 7, due);
    }

    Histogram waits = outcome.countable(70_000, Map.of(7L, 81_300L));

    assertThat(waits.getTotalCount()).isEqualTo(10_000);
    assertThat(waits.getMaxValue()).isBetween(11_300L, 11_310L);
    assertThat(waits.getValueAtPercentile(50)).isBetween(6300L, 6310L);
  }
}
