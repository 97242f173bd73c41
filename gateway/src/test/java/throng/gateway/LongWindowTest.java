package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.Cluster.START;
import static throng.gateway.Cluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.protocol.Reading;
import throng.testkit.Machine;

/** Nine days with a few epochs in some hours: longer than a day, and than one page of reading. */
class LongWindowTest {
  private static final Bounds BOX = new Bounds(10.0503, 45.0301, 10.1207, 45.0902);
  private static final int HOUR = 360;
  private static Cluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new Cluster(1, ClockSource.FEED);
    for (int hour : new int[] {-216, -215, -214, -100, -35, -34, -33, -20, -3, -2, -1}) {
      for (int offset : new int[] {0, 100, 101, HOUR - 1}) {
        cluster.publisher.publish(START + (long) hour * HOUR + offset);
      }
    }
    cluster.world.runFor(30_000);
  }

  @ParameterizedTest
  @CsvSource({
    "-77760, 0, 0",
    "-77760, 0, 360",
    "-77700, -50, 8640",
    "-12550, 30, 360",
    "-9000, 0, 90"
  })
  void meansAreExactAndPeaksAreOverHours(long from, long to, long step) {
    long first = START + from;
    long end = START + to;

    JsonNode answer =
        cluster.count(question(BOX, first, end, step == 0 ? "" : ",'step':" + step * 10)).json();

    List<Scan.Row> rows = new Scan(cluster, BOX).rows(first, end, START - 1);
    Scan.checkMeans(answer.get("mean"), rows);
    Scan.checkGaps(answer.get("gaps"), rows, first, end);
    Scan.checkHighest(answer.get("withheld_at_most"), rows, Scan.Row::withheld);
    assertThat(answer.at("/peak/over").asText()).isEqualTo("1h");
    Scan.checkNumber(answer.at("/peak/count"), highestHour(rows, Scan.Row::count));
    Scan.checkNumber(answer.at("/peak/min"), highestHour(rows, Scan.Row::min));
    Scan.checkNumber(answer.at("/peak/max"), highestHour(rows, Scan.Row::max));
    for (JsonNode point : answer.path("series")) {
      long start = Scan.epoch(point.get("time"));
      List<Scan.Row> inStep =
          rows.stream().filter(row -> start <= row.epoch() && row.epoch() < start + step).toList();
      Scan.checkMeans(point, inStep);
      Scan.checkNumber(point.get("peak"), highestHour(inStep, Scan.Row::count));
    }
  }

  @Test
  void rollUpsGiveTheSameAnswerAsEpochs() {
    JsonNode summed = cluster.count(question(BOX, START - 216 * HOUR, START, "")).json();
    JsonNode detailed =
        cluster.count(question(BOX, START - 216 * HOUR, START, ",'step':'30m'")).json();

    for (String field : List.of("people", "peak", "mean", "withheld_at_most")) {
      assertThat(summed.get(field)).isNotNull().isEqualTo(detailed.get(field));
    }
  }

  @Test
  void aRestartedGatewayHasTheLastWeeksSummariesByTheTimeItIsReady() {
    Machine<GatewayService> gateway = cluster.gateways.get(1);
    gateway.restart();
    cluster.world.runUntil(() -> gateway.service().status().ready(), Rehearsal.MAX_MILLIS);
    List<Reading.Range> fetched = new ArrayList<>();
    cluster.world.tap(delivery -> delivery.request(Reading.SUMMARIES).ifPresent(fetched::add));

    Cluster.Reply reply =
        cluster.count(1, question(BOX, START - 169 * HOUR, START - HOUR, ",'step':'1h'"));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(fetched).isEmpty();
  }

  private static double highestHour(List<Scan.Row> rows, ToDoubleFunction<Scan.Row> number) {
    Collection<List<Scan.Row>> hours =
        rows.stream().collect(Collectors.groupingBy(row -> row.epoch() / HOUR)).values();
    return hours.stream().mapToDouble(hour -> Scan.mean(hour, number)).max().orElse(-1);
  }
}
