package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import throng.model.Catalog;
import throng.net.rpc.RpcMethod;
import throng.protocol.Notice;
import throng.protocol.Prepared;
import throng.protocol.PublishProtocol;
import throng.storage.FaultyDevice.Fault;
import throng.storage.Releases.Release;
import throng.testkit.SimMachine;

/** However many proxies send something, and however often, it costs the disk one write. */
class SharedWritesTest {
  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final SimMachine<StorageService> server = cluster.server(0);
  private final FaultyDevice device = cluster.device(server);

  enum Kind {
    NOTICE(2),
    BLOCKS(1),
    PREPARE(2),
    MANIFEST(1),
    CATALOG(2);

    final int syncs;

    Kind(int syncs) {
      this.syncs = syncs;
    }
  }

  @ParameterizedTest
  @EnumSource
  void whatComesAgainDuringItsWriteOrAfterItIsWrittenOnce(Kind kind) {
    Supplier<CompletableFuture<?>> call = callOf(kind);
    int before = device.syncs();

    Stream.generate(call).limit(15).toList().forEach(cluster.world::await);
    cluster.world.await(call.get());

    assertThat(device.syncs() - before).isEqualTo(kind.syncs);
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatFailsFailsAllWhoShareItAndIsMadeAgain(Kind kind) {
    Supplier<CompletableFuture<?>> call = callOf(kind);
    device.set(Fault.FAILING_SYNC);
    for (CompletableFuture<?> each : Stream.generate(call).limit(3).toList()) {
      assertThatThrownBy(() -> cluster.world.await(each)).hasMessageContaining("can't write");
    }
    device.set(Fault.NONE);
    cluster.world.runUntil(() -> server.service().status().ready(), 10_000);
    int before = device.syncs();

    cluster.world.await(call.get());

    assertThat(device.syncs() - before).isEqualTo(kind.syncs);
  }

  /** What it reads back may never have reached the disk. */
  @ParameterizedTest
  @EnumSource
  void aRestartedServerWritesItAgain(Kind kind) {
    Supplier<CompletableFuture<?>> call = callOf(kind);
    cluster.world.await(call.get());
    server.restart();
    int before = device.syncs();

    cluster.world.await(call.get());

    assertThat(device.syncs() - before).isGreaterThanOrEqualTo(kind.syncs);
  }

  private Supplier<CompletableFuture<?>> callOf(Kind kind) {
    Releases releases = cluster.releases;
    cluster.publish(releases.decide(StorageCluster.FIRST, false));
    cluster.world.runFor(5000);
    Release next = releases.decide(StorageCluster.FIRST + 1, false);
    Catalog catalog =
        new Catalog(2, cluster.world.catalog().nodes(), List.of(), List.of(), List.of());
    return switch (kind) {
      case NOTICE -> of(PublishProtocol.NOTICE, releases.sign(new Notice(next.epoch()).encode()));
      case BLOCKS ->
          of(
              PublishProtocol.BLOCKS,
              new PublishProtocol.Blocks(List.copyOf(next.encoded().values())));
      case PREPARE ->
          of(PublishProtocol.PREPARE, releases.sign(new Prepared(next.manifest()).encode()));
      case MANIFEST -> of(PublishProtocol.MANIFEST, releases.sign(next.manifest().encode()));
      case CATALOG -> of(PublishProtocol.CATALOG, releases.sign(catalog.encode()));
    };
  }

  private <Q> Supplier<CompletableFuture<?>> of(RpcMethod<Q, ?> method, Q request) {
    return () -> cluster.send(server, method, request);
  }
}
