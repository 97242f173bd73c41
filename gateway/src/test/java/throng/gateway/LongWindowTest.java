package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.gateway.service.GatewayService;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;

/** Nine days with a few epochs in some hours: longer than a day, and than one page of reading. */
class LongWindowTest {
  private static final Bounds BOX = new Bounds(10.0503, 45.0301, 10.1207, 45.0902);
  private static final int HOUR = 360;
  private static GatewayCluster cluster;

  @BeforeAll
  static void publish() {
    cluster = new GatewayCluster(1, ClockSource.FEED);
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
  void everyNumberIsAsInAShortWindow(long from, long to, long step) {
    long first = START + from;
    long end = START + to;

    JsonNode answer =
        cluster.count(question(BOX, first, end, step == 0 ? "" : ",'step':" + step * 10)).json();

    new PublishedScan(cluster, BOX).check(answer, first, end, step);
    assertThat(answer.at("/peak/over").asText()).isEqualTo("10s");
    assertThat(answer.at("/people/min")).isEqualTo(answer.at("/peak/min"));
  }

  @Test
  void aRestartedGatewayHasTheLastWeeksSummariesByTheTimeItIsReady() {
    SimMachine<GatewayService> gateway = cluster.gateways.get(1);
    gateway.restart();
    cluster.world.runUntil(() -> gateway.service().status().ready(), WarmUp.MAX_MILLIS);
    List<ReadProtocol.Range> fetched = new ArrayList<>();
    cluster.world.tap(
        delivery ->
            delivery
                .request(ReadProtocol.SUMMARIES)
                .map(AnchoredRead::request)
                .ifPresent(fetched::add));

    GatewayCluster.Reply reply =
        cluster.count(1, question(BOX, START - 169 * HOUR, START - HOUR, ",'step':'1h'"));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(fetched).isEmpty();
  }
}
