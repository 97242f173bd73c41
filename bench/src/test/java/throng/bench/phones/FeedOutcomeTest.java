package throng.bench.phones;

import static org.assertj.core.api.Assertions.assertThat;

import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import throng.client.Verdict;
import throng.model.Json;

class FeedOutcomeTest {
  @Test
  void outcomesFromOtherProcessesAddUp() throws Exception {
    FeedOutcome part = new FeedOutcome();
    part.record(Verdict.COUNTED);
    part.record(Verdict.SPARSE);
    part.record(Verdict.LATE);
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
  void theFirstReportOfAnEpochWaitsLongestToBeCountable() {
    FeedOutcome outcome = new FeedOutcome();
    for (int due = 0; due < 10_000; due++) {
      outcome.due.recordValue(due);
    }

    Histogram waits = outcome.countable(11_300);

    assertThat(waits.getTotalCount()).isEqualTo(10_000);
    assertThat(waits.getMaxValue()).isBetween(11_300L, 11_310L);
    assertThat(waits.getValueAtPercentile(50)).isBetween(6300L, 6310L);
  }
}
