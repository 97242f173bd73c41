package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.StorageCluster.FIRST;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Epochs;
import throng.model.Signed;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;

class WatchTest {
  private static final ReadProtocol.Seen NOTHING = new ReadProtocol.Seen(Epochs.NONE, 1);

  @Test
  void aWatchEndsWithNewsOrWithABeat() {
    StorageCluster cluster = new StorageCluster(1, 4);
    SimMachine<StorageService> server = cluster.server(2);
    assertThat(cluster.world.await(watch(cluster, server, NOTHING)).manifest()).isNull();

    CompletableFuture<ReadProtocol.News> waiting = watch(cluster, server, NOTHING);
    cluster.world.runFor(100);
    assertThat(waiting).isNotDone();
    cluster.publish(1);
    ReadProtocol.News news = cluster.world.await(waiting);
    assertThat(news.manifest()).isNotNull();
    assertThat(news.oldest()).isEqualTo(FIRST);

    waiting = watch(cluster, server, new ReadProtocol.Seen(FIRST, 1));
    cluster.changeNodes(nodes -> nodes);
    news = cluster.world.await(waiting);
    assertThat(news.manifest()).isNull();
    assertThat(news.catalog()).isNotNull();
  }

  @Test
  void aReadThatIsAheadOfTheManifestWaitsForIt() {
    StorageCluster cluster = new StorageCluster(1, 4);
    byte[] manifest = cluster.releases.decide(FIRST, true).manifest().encode();
    CompletableFuture<List<EpochSummary>> early =
        cluster.ask(
            cluster.server(0).node(),
            ReadProtocol.SUMMARIES,
            cluster.anchored(new ReadProtocol.Range(FIRST, FIRST + 1)));
    cluster.world.runFor(200);
    ReadProtocol.Relay forged =
        new ReadProtocol.Relay(new Signed(manifest, new byte[64]), List.of());

    assertThatThrownBy(
            () ->
                cluster.world.await(
                    cluster.ask(cluster.server(0).node(), ReadProtocol.RELAY, forged)))
        .hasMessageContaining("not signed");
    assertThat(early).isNotDone();
    cluster.world.await(
        cluster.ask(
            cluster.server(0).node(),
            ReadProtocol.RELAY,
            new ReadProtocol.Relay(cluster.releases.sign(manifest), List.of())));

    assertThat(cluster.world.await(early)).hasSize(1);
  }

  @Test
  void anIdleClusterUsesOneConnectionForEachServer() {
    StorageCluster cluster = new StorageCluster(1, 40);
    cluster.publish(1);
    cluster.world.runFor(10_000);
    Set<String> links = new HashSet<>();
    cluster.world.tap(call -> links.add(call.from() + " to " + call.to()));

    cluster.world.runFor(120_000);

    assertThat(links).hasSize(39);
  }

  private static CompletableFuture<ReadProtocol.News> watch(
      StorageCluster cluster, SimMachine<?> server, ReadProtocol.Seen seen) {
    return cluster.ask(server.node(), ReadProtocol.WATCH, seen);
  }
}
