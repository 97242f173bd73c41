package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static throng.storage.StorageCluster.FIRST;
import static throng.storage.StorageCluster.SPAN;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.RpcMethod;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.testkit.SimMachine;

class FullDiskTest {
  private final StorageCluster cluster = new StorageCluster(8, 4);
  private final SimMachine<StorageService> server = cluster.server(1);

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void aServerThatCanWriteNothingStillExpiresItsHistory(boolean restart) {
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(10_000);
    cluster.device(server).set(FaultyDevice.Fault.FULL);
    cluster.publish(3 * SPAN);
    if (restart) {
      server.restart();
    }
    long span = cluster.placement().span(FIRST);
    assertThat(StorageCluster.files(server, span + ".manifests")).hasSize(1);

    long mark = cluster.placement().firstEpoch(span + 4);
    cluster.releases.expireBefore(mark);
    cluster.publish(1);
    cluster.world.runFor(10_000);

    assertThat(StorageCluster.files(server, ".segment")).isEmpty();
    assertThat(StorageCluster.files(server, ".manifests")).isEmpty();

    cluster.device(server).set(FaultyDevice.Fault.NONE);
    cluster.awaitNoProblems();
    cluster.world.runFor(10_000);
    cluster.checkNoProblems();
    cluster.checkReads(mark, cluster.nextEpoch());
  }

  @ParameterizedTest(name = "restarted: {0}")
  @ValueSource(booleans = {false, true})
  void soDoServersThatAreAllFull(boolean restart) {
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(10_000);
    List<SimMachine<StorageService>> all = IntStream.range(0, 4).mapToObj(cluster::server).toList();
    all.forEach(each -> cluster.device(each).set(FaultyDevice.Fault.FULL));
    if (restart) {
      all.forEach(SimMachine::restart);
    }
    cluster.world.runFor(5000);
    catchThrowable(() -> cluster.changeNodes(nodes -> nodes));
    long span = cluster.placement().span(FIRST);
    long mark = cluster.placement().firstEpoch(span + 1);
    ManifestId newest = cluster.anchored("").anchor();

    offer(all, mark, new ManifestId(newest.epoch(), Digest.NONE));
    assertThat(StorageCluster.files(server, span + ".manifests")).hasSize(1);
    assertThat(offer(all, mark, newest)).allMatch(PublishProtocol.Fullness::full);
    assertThat(all).allMatch(each -> StorageCluster.files(each, span + ".manifests").isEmpty());

    all.forEach(each -> cluster.device(each).set(FaultyDevice.Fault.NONE));
    cluster.world.runFor(5000);
    cluster.releases.expireBefore(mark);
    cluster.publish(1);
    cluster.awaitNoProblems();
    cluster.checkReads(mark, cluster.nextEpoch());
  }

  @Test
  void aServerWithRoomWaitsForTheManifest() {
    cluster.publish(2 * SPAN + 3);
    cluster.world.runFor(10_000);

    assertThat(offer(List.of(server), cluster.nextEpoch(), cluster.anchored("").anchor()))
        .noneMatch(PublishProtocol.Fullness::full);

    cluster.checkReads();
    assertThat(StorageCluster.files(server, cluster.placement().span(FIRST) + ".manifests"))
        .hasSize(1);
  }

  private List<PublishProtocol.Fullness> offer(
      List<SimMachine<StorageService>> servers, long mark, ManifestId published) {
    PublishProtocol.Expiry expiry = new PublishProtocol.Expiry(mark, published);
    List<PublishProtocol.Fullness> replies =
        servers.stream()
            .map(each -> cluster.asProxy(each, PublishProtocol.EXPIRY, expiry))
            .toList();
    cluster.world.runFor(5000);
    return replies;
  }

  @Test
  void aGatewayIsShownARevocationThatNoServerCanStore() {
    cluster.publish(1);
    cluster.servers().forEach(each -> cluster.device(each).set(FaultyDevice.Fault.FULL));
    Signed next =
        Signed.sign(cluster.world.catalog().withVersion(2).encode(), cluster.world.signingKey());

    assertThat(catchThrowable(() -> call(Role.PROXY, PublishProtocol.CATALOG, next))).isNotNull();

    ReadProtocol.Seen seen = new ReadProtocol.Seen(Epochs.NONE, 1);
    assertThat(call(Role.GATEWAY, ReadProtocol.WATCH, seen).catalog()).isEqualTo(next);
    assertThat(call(Role.STORAGE, ReadProtocol.WATCH, seen).catalog()).isNull();
  }

  private <Q, R> R call(Role as, RpcMethod<Q, R> method, Q request) {
    return cluster.world.await(
        cluster
            .world
            .client("calling-" + as, as)
            .network()
            .call(server.node(), method, request, 5000));
  }

  @Test
  void aFullServerGoesByANewCatalogThoughItCannotStoreIt() {
    StorageCluster cluster = new StorageCluster(1, 5);
    cluster.device(cluster.server(0)).set(FaultyDevice.Fault.FULL);
    cluster.publish(1);

    cluster.changeNodes(nodes -> nodes);

    assertThat(cluster.server(0).service().status().catalog()).isEqualTo(2);
  }
}
