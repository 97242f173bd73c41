package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static throng.storage.Rig.FIRST;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.model.Epochs;
import throng.model.Signed;
import throng.protocol.Reading;
import throng.protocol.Summary;
import throng.testkit.Machine;

class WatchTest {
  private static final Reading.Seen NOTHING = new Reading.Seen(Epochs.NONE, 1);

  @Test
  void aWatchEndsWithNewsOrWithABeat() {
    Rig rig = new Rig(1, 4);
    Machine<StorageService> server = rig.server(2);
    assertThat(rig.world.await(watch(rig, server, NOTHING)).manifest()).isNull();

    CompletableFuture<Reading.News> waiting = watch(rig, server, NOTHING);
    rig.world.runFor(100);
    assertThat(waiting).isNotDone();
    rig.publish(1);
    Reading.News news = rig.world.await(waiting);
    assertThat(news.manifest()).isNotNull();
    assertThat(news.oldest()).isEqualTo(FIRST);

    waiting = watch(rig, server, new Reading.Seen(FIRST, 1));
    rig.changeNodes(nodes -> nodes);
    news = rig.world.await(waiting);
    assertThat(news.manifest()).isNull();
    assertThat(news.catalog()).isNotNull();
  }

  @Test
  void aReadThatIsAheadOfTheManifestWaitsForIt() {
    Rig rig = new Rig(1, 4);
    byte[] manifest = rig.releases.decide(FIRST, true).manifest().encode();
    CompletableFuture<List<Summary>> early =
        rig.ask(
            rig.server(0).node(),
            Reading.SUMMARIES,
            rig.anchored(new Reading.Range(FIRST, FIRST + 1)));
    rig.world.runFor(200);
    Reading.Relay forged = new Reading.Relay(new Signed(manifest, new byte[64]), List.of());

    assertThatThrownBy(() -> rig.world.await(rig.ask(rig.server(0).node(), Reading.RELAY, forged)))
        .hasMessageContaining("not signed");
    assertThat(early).isNotDone();
    rig.world.await(
        rig.ask(
            rig.server(0).node(),
            Reading.RELAY,
            new Reading.Relay(rig.releases.sign(manifest), List.of())));

    assertThat(rig.world.await(early)).hasSize(1);
  }

  @Test
  void anIdleClusterUsesOneConnectionForEachServer() {
    Rig rig = new Rig(1, 40);
    rig.publish(1);
    rig.world.runFor(10_000);
    Set<String> links = new HashSet<>();
    rig.world.tap(call -> links.add(call.from() + " to " + call.to()));

    rig.world.runFor(120_000);

    assertThat(links).hasSize(39);
  }

  private static CompletableFuture<Reading.News> watch(
      Rig rig, Machine<?> server, Reading.Seen seen) {
    return rig.ask(server.node(), Reading.WATCH, seen);
  }
}
