package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Node;
import throng.model.Placement;

/** A busy gateway's {@code now} stays behind for a moment, while it fetches a new epoch. */
class LaggingNowTest {
  private static final Bounds MOST = new Bounds(10.0101, 45.0101, 10.1901, 45.1301);

  private final GatewayCluster cluster = new GatewayCluster(7, ClockSource.WALL);

  @Test
  void aQueuedEpochThatIsAcknowledgedIsNeverPredicted() {
    beginSlowFetch();
    cluster.publisher.publishGap(START + 1);

    JsonNode answer = cluster.count(question(MOST, START, START + 1, "")).json();

    assertThat(answer.get("closed").booleanValue()).as("%s", answer).isTrue();
    new PublishedScan(cluster, MOST).check(answer, START, START + 1, 0);
  }

  @Test
  void nowIsNeverOlderThanTheQuestionAllows() {
    beginSlowFetch();

    JsonNode answer = cluster.count("{'place':'Quay Station','max_staleness':'35s'}").json();

    assertThat(answer.get("from").asText()).isEqualTo(GatewayCluster.time(START));
  }

  /** Publishes the epoch {@code START} 30 s after its end, as when storage has been down. */
  private void beginSlowFetch() {
    cluster.publisher.publish(START - 6, START);
    long end = cluster.world.parameters().epochs().endMillis(START);
    cluster.world.runFor(end + 27_000 - cluster.world.nowMillis());
    for (int i = 0; i < 100; i++) {
      cluster.count("{'place':'Quay Station','max_staleness':" + (1000 + i) + "}");
    }
    cluster.world.runFor(end + 30_000 - cluster.world.nowMillis());
    Placement placement =
        new Placement(cluster.world.catalog(), cluster.world.parameters().epochs());
    List<Node> homes = placement.rank(15, placement.span(START)).subList(0, Placement.COPIES);
    cluster.publisher.beforeManifest =
        () -> homes.forEach(home -> cluster.world.machine(home.name()).pause());
    cluster.publisher.publish(START);
    homes.forEach(home -> cluster.world.schedule(300, cluster.world.machine(home.name())::resume));
  }
}
