package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.legacy.EpochCoverage;
import throng.protocol.AnchoredRead;
import throng.protocol.ReadProtocol;
import throng.testkit.World;

/** A country with epochs of a second, so that one hour's coverage may not fit one call. */
class SummaryPagesTest {
  private static final Bounds COUNTRY = new Bounds(10, 45, 14, 48);
  private static final long HOUR = World.START_MILLIS / 1000 - 3600;

  /** A patch's number and its phones. */
  private static final int BYTES_PER_PATCH = 6;

  @Test
  void anHourIsReadInCallsThatWouldFitIfEveryEpochListedAllItMay() {
    Parameters parameters =
        new Parameters(
            COUNTRY, 20, 100, 1600, List.of(1.4), 1000, 500, 86_400_000, ClockSource.FEED);
    GatewayCluster cluster = new GatewayCluster(1, parameters);
    List.of(0, 1000, 2000, 3599, 3601).forEach(second -> cluster.publisher.publish(HOUR + second));
    List<ReadProtocol.Range> calls = new ArrayList<>();
    cluster.world.tap(
        delivery ->
            delivery
                .request(ReadProtocol.SUMMARIES)
                .map(AnchoredRead::request)
                .ifPresent(calls::add));
    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);

    JsonNode answer =
        cluster
            .count(
                "{'area':%s,'from':'%s','to':'%s'}"
                    .formatted(
                        GatewayCluster.polygon(GatewayCluster.BOUNDS),
                        Instant.ofEpochSecond(HOUR),
                        Instant.ofEpochSecond(HOUR + 3600)))
            .json();

    assertThat(answer.at("/gaps")).as(answer.toString()).hasSize(3);
    Grid grid = parameters.grid(parameters.initialRules());
    long bytesAnEpoch = (long) BYTES_PER_PATCH * EpochCoverage.maxPatches(grid);
    assertThat(calls)
        .isNotEmpty()
        .allMatch(range -> (range.to() - range.from()) * bytesAnEpoch < 16 << 20);
  }

  /** Here the search for the next manifest goes an hour at a time. */
  @Test
  void aMomentMonthsBeforeTheFirstEpochIsAGapHoweverOftenItIsAsked() {
    GatewayCluster cluster = new GatewayCluster(1, Parameters.defaults(COUNTRY, ClockSource.FEED));
    cluster.publisher.publish(GatewayCluster.START);
    long early = GatewayCluster.START - 90 * 8640;
    for (int time = 0; time < 2; time++) {
      GatewayCluster.Reply reply =
          cluster.count(GatewayCluster.question(GatewayCluster.STATION, early, early + 1, ""));

      assertThat(reply.json().path("gaps")).as(reply.text()).hasSize(1);
    }
  }
}
