package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.gateway.GatewayCluster.START;
import static throng.gateway.GatewayCluster.question;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.ManifestId;
import throng.model.Place;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Network;
import throng.protocol.PublishProtocol;
import throng.storage.StorageService;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/** Storage is restored from a backup and fed otherwise, while gateways run and remember. */
class RestoreTest {
  private static final long FIRST = START - 8;
  private static final long FORK = START - 4;
  private static final long OLD_END = START + 6;

  private final GatewayCluster cluster = new GatewayCluster(3, ClockSource.FEED);
  private final FakePublisher publisher = cluster.publisher;

  @ParameterizedTest
  @ValueSource(ints = {-2, 0, 5})
  void aGatewayThatWasLeftRunningFollowsTheRestoredHistory(int furtherThanTheOld) {
    long end = OLD_END + furtherThanTheOld;
    restoreAfterMuchAsking();
    publisher.publish(FORK, end);
    cluster.world.runFor(10_000);

    for (int i = 0; i < 6; i++) {
      check(cluster.count(i % 2, series(Math.min(end, OLD_END))), Math.min(end, OLD_END));
    }
    assertThat(cluster.gateways).allMatch(at -> at.service().status().newest() == end - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 0, 5})
  void aServerOnItsOldDiskAddsNothingToAnyAnswer(int furtherThanTheOld) {
    long end = OLD_END + furtherThanTheOld;
    List<SimDisk> old = restoreAfterMuchAsking();
    publisher.publish(FORK, end);
    cluster.gateways.forEach(SimMachine::restart);
    SimMachine<?> server = cluster.servers.get(0);
    server.crash();
    server.disk().restore(old.get(0));
    // It can't heal while it hears no peer.
    cluster.servers.stream().skip(1).forEach(peer -> cutBothWays(server, peer));
    server.start();
    cluster.world.runFor(10_000);

    for (int i = 0; i < 12; i++) {
      check(
          cluster.count(i % 2, question(GatewayCluster.BOUNDS, FIRST - i, end, ",'step':'10s'")),
          FIRST - i,
          end);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 0, 5})
  void aStartingGatewayDoesNotFollowAServerThatRanThroughTheRestore(int furtherThanTheOld) {
    long end = OLD_END + furtherThanTheOld;
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);
    cluster.world.runFor(1000);
    cluster.gateways.forEach(SimMachine::crash);
    SimMachine<?> survivor = cluster.servers.get(0);
    cluster.world.cut("proxy", survivor.name());
    for (int i = 1; i < backup.size(); i++) {
      cutBothWays(survivor, cluster.servers.get(i));
      cluster.servers.get(i).crash();
      cluster.servers.get(i).disk().restore(backup.get(i));
      cluster.servers.get(i).start();
    }
    publisher.resumeFrom(backedUp);
    cluster.world.runFor(10_000);
    publisher.publish(FORK, end);
    List<SimMachine<StorageService>> others = cluster.servers.subList(1, backup.size());
    others.forEach(SimMachine::pause);

    cluster.gateways.get(0).start();
    cluster.world.runFor(500);

    assertThat(cluster.gateways.get(0).service().status().newest()).isEqualTo(Epochs.NONE);
    others.forEach(SimMachine::resume);
    cluster.world.runFor(2000);
    check(cluster.count(series(Math.min(end, OLD_END))), Math.min(end, OLD_END));
  }

  @Test
  void aQuestionThatIsUnderWayIsRefusedOrAnsweredFromOneHistory() {
    restoreAfterMuchAsking();
    cluster.world.isolate(List.of(cluster.gateways.get(1).name()));
    publisher.publish(FORK, OLD_END);
    cluster.world.runFor(10_000);
    CompletableFuture<GatewayCluster.Reply> underWay =
        cluster.send(
            1, GatewayCluster.request(GatewayCluster.KEY, "POST", "/v1/count", series(OLD_END)));
    cluster.world.heal();

    GatewayCluster.Reply reply = cluster.world.await(underWay);
    if (reply.status() != 503) {
      check(reply, OLD_END);
    }
    cluster.world.runFor(5000);
    check(cluster.count(1, series(OLD_END)), OLD_END);
  }

  @Test
  void aGatewayThatWasLeftRunningKeepsARevocationThatStorageHasLost() {
    Catalog first = cluster.world.catalog();
    publisher.change(first.places(), first.keys());
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);
    publisher.change(first.places(), List.of(first.keys().get(0).asRevoked()));

    restore(backup, backedUp);
    cluster.world.runFor(10_000);
    publisher.publish(OLD_END + 1);
    cluster.world.runFor(10_000);

    assertThat(cluster.gateways.get(0).service().status().newest()).isEqualTo(OLD_END + 1);
    assertThat(cluster.count(series(FORK)).status()).isEqualTo(403);
  }

  @Test
  void aGatewayThatWasLeftRunningGoesBackToTheFirstCatalog() {
    Catalog first = cluster.world.catalog();
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);
    publisher.change(first.places(), first.keys());

    restore(backup, backedUp);
    cluster.world.runFor(10_000);

    assertThat(cluster.gateways).allMatch(at -> at.service().status().catalog() == 1);
  }

  @Test
  void aHigherCatalogOnOneOldDiskBringsNoKeyBack() {
    Catalog first = cluster.world.catalog();
    publisher.publish(FIRST, FORK);
    publisher.change(first.places(), List.of(first.keys().get(0).asRevoked()));
    Signed abandoned = Signed.sign(first.withVersion(9).encode(), cluster.world.signingKey());
    Network proxy = cluster.world.client("old-proxy", Role.PROXY).network();
    cluster.world.await(
        proxy.call(cluster.servers.get(0).node(), PublishProtocol.CATALOG, abandoned, 1000));
    cluster.world.runFor(20_000);

    assertThat(cluster.count(series(FORK)).status()).isEqualTo(403);
    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);
    assertThat(cluster.count(series(FORK)).status()).isEqualTo(403);
    assertThat(cluster.servers).filteredOn(at -> at.service().status().catalog() == 9).hasSize(1);
  }

  @Test
  void aHigherCatalogOnOneOldDiskTakesNoPlaceAway() {
    Catalog first = cluster.world.catalog();
    publisher.publish(FIRST, FORK);
    Place added = new Place(2, "New", first.places().get(0).shape(), Place.ALWAYS, Place.FOREVER);
    publisher.change(List.of(first.places().get(0), added), first.keys());
    Signed abandoned = Signed.sign(first.withVersion(9).encode(), cluster.world.signingKey());
    Network proxy = cluster.world.client("old-proxy", Role.PROXY).network();
    cluster.world.await(
        proxy.call(cluster.servers.get(0).node(), PublishProtocol.CATALOG, abandoned, 1000));
    cluster.world.runFor(20_000);

    assertThat(cluster.get("/v1/places").text()).contains("New");
    assertThat(cluster.servers).filteredOn(at -> at.service().status().catalog() == 9).hasSize(1);
  }

  @Test
  void epochsThatStorageHasLostAreNotPredicted() {
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);

    restore(backup, backedUp);
    cluster.world.runFor(10_000);

    assertThat(cluster.count(question(GatewayCluster.BOUNDS, FORK - 1, FORK, "")).status())
        .isEqualTo(200);
    assertThat(cluster.count(question(GatewayCluster.BOUNDS, FORK, FORK + 1, "")).text())
        .contains("storage has lost");
  }

  @Test
  void norByAGatewayThatStartsBeforeTheProxiesHaveToldStorage() {
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);
    restore(backup, backedUp);
    cluster.gateways.get(0).restart();
    cluster.world.runFor(10_000);

    check(cluster.count(series(FORK)), FORK);
    assertThat(cluster.count(question(GatewayCluster.BOUNDS, FORK, FORK + 1, "")).status())
        .isEqualTo(503);

    CompletableFuture<GatewayCluster.Reply> waiting =
        cluster.send(
            0,
            GatewayCluster.request(
                GatewayCluster.KEY,
                "POST",
                "/v1/count",
                question(GatewayCluster.BOUNDS, FORK + 1, FORK + 2, "")));
    cluster.world.runFor(2000);
    publisher.publish(FORK);
    assertThat(cluster.world.await(waiting).status()).isEqualTo(200);
  }

  @Test
  void aPlaceThatOneOldDiskRetiredBeforeEpochsThatHaveClosedStays() {
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(10_000);
    String before = cluster.get("/v1/places").text();
    Signed abandoned = Signed.sign(backdated().encode(), cluster.world.signingKey());
    Network proxy = cluster.world.client("old-proxy", Role.PROXY).network();
    cluster.world.await(
        proxy.call(cluster.servers.get(0).node(), PublishProtocol.CATALOG, abandoned, 1000));
    cluster.world.runFor(20_000);

    assertThat(cluster.get("/v1/places").text()).isEqualTo(before);
    assertThat(cluster.servers).filteredOn(at -> at.service().status().catalog() == 9).hasSize(1);
  }

  @ParameterizedTest(name = "the old disk is server {0}, manifests name their catalog: {1}")
  @CsvSource({"0,true", "1,true", "2,true", "3,true", "0,false", "1,false", "2,false", "3,false"})
  void aStartingGatewayTakesNoChangeOfClosedEpochsFromOneOldDisk(int server, boolean stamps) {
    publisher.stamps = stamps;
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(10_000);
    String before = cluster.get("/v1/places").text();
    Signed abandoned = Signed.sign(backdated().encode(), cluster.world.signingKey());
    Network proxy = cluster.world.client("old-proxy", Role.PROXY).network();
    cluster.world.await(
        proxy.call(cluster.servers.get(server).node(), PublishProtocol.CATALOG, abandoned, 1000));

    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);

    assertThat(cluster.get("/v1/places").text()).isEqualTo(before);
    check(cluster.count(series(FORK)), FORK);
  }

  @ParameterizedTest(name = "a catalog has been published: {0}, manifests name it: {1}")
  @CsvSource({"true,true", "false,true", "true,false", "false,false"})
  void norFromItsOwnSettings(boolean published, boolean stamps) {
    publisher.stamps = stamps;
    Catalog first = cluster.world.catalog();
    if (published) {
      publisher.change(first.places(), first.keys());
    }
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(10_000);
    String before = cluster.get("/v1/places").text();
    cluster.world.setCatalog(backdated());

    cluster.gateways.get(0).restart();
    cluster.world.runFor(5000);

    assertThat(cluster.get("/v1/places").text()).isEqualTo(before);
  }

  @Test
  void aStartingGatewayDoesNotGoBackToTheFirstPlacesIfEveryCatalogIsGone() throws IOException {
    publisher.change(backdated().places(), backdated().keys());
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(10_000);
    String before = cluster.get("/v1/places").text();

    restartWithNoCatalog();

    assertThat(cluster.get("/v1/places").status()).isEqualTo(503);

    publisher.change(backdated().places(), backdated().keys());
    cluster.world.runFor(10_000);
    assertThat(cluster.get("/v1/places").text()).isEqualTo(before);
  }

  @Test
  void norIfTheNewestManifestNamesNoCatalog() throws IOException {
    publisher.stamps = false;
    publisher.change(backdated().places(), backdated().keys());
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(10_000);
    String before = cluster.get("/v1/places").text();

    restartWithNoCatalog();

    assertThat(cluster.get("/v1/places").status()).isEqualTo(503);

    publisher.change(backdated().places(), backdated().keys());
    cluster.world.runFor(10_000);
    assertThat(cluster.get("/v1/places").text()).isEqualTo(before);
  }

  @ParameterizedTest(name = "manifests name their catalog: {0}")
  @CsvSource({"true", "false"})
  void norToAKeyThatTheLostCatalogHadRevoked(boolean stamps) throws IOException {
    publisher.stamps = stamps;
    Catalog first = cluster.world.catalog();
    publisher.change(first.places(), List.of(first.keys().get(0).asRevoked()));
    publisher.publish(FIRST, FORK);

    restartWithNoCatalog();

    assertThat(cluster.count(series(FORK)).status()).isEqualTo(503);
  }

  @Test
  void aGatewayHandsOnNoManifestAheadOfItsCatalog() {
    Catalog first = cluster.world.catalog();
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    SimMachine<StorageService> behind = cluster.servers.get(0);
    cluster.world.cut("proxy", behind.name());
    cluster.servers.stream().skip(1).forEach(peer -> cutBothWays(behind, peer));

    publisher.change(first.places(), first.keys());
    publisher.publish(FORK);
    cluster.world.runFor(5000);

    assertThat(behind.service().status().catalog()).isEqualTo(first.version());
    assertThat(behind.service().status().newest()).isEqualTo(FORK - 1);
  }

  private void restartWithNoCatalog() throws IOException {
    for (SimMachine<StorageService> server : cluster.servers) {
      Files.delete(server.context().data().resolve("catalog"));
    }
    cluster.servers.forEach(SimMachine::restart);

    cluster.gateways.get(0).restart();
    cluster.world.runFor(10_000);
  }

  private Catalog backdated() {
    Catalog first = cluster.world.catalog();
    Place retired =
        first.places().get(0).retiredAt(cluster.world.parameters().epochs().slot(FIRST));
    return new Catalog(9, first.nodes(), List.of(retired), first.keys(), List.of());
  }

  /** Fills every cache of gateway 0, and gives the disks of the history that is left behind. */
  private List<SimDisk> restoreAfterMuchAsking() {
    publisher.publish(FIRST, FORK);
    cluster.world.runFor(1000);
    ManifestId backedUp = publisher.head();
    List<SimDisk> backup = disks();
    publisher.publish(FORK, OLD_END);
    cluster.world.runFor(10_000);
    for (int i = 0; i < 130; i++) {
      long first = i < 30 ? START - 1 - i % 9 : FIRST - i;
      cluster.count(question(GatewayCluster.BOUNDS, first, OLD_END - i % 2, ""));
      cluster.world.runFor(100);
    }
    for (long end : new long[] {OLD_END, OLD_END, OLD_END - 2, OLD_END - 2}) {
      check(cluster.count(series(end)), end);
    }
    List<SimDisk> old = disks();
    restore(backup, backedUp);
    return old;
  }

  private void restore(List<SimDisk> backup, ManifestId backedUp) {
    cluster.servers.forEach(SimMachine::crash);
    for (int i = 0; i < backup.size(); i++) {
      cluster.servers.get(i).disk().restore(backup.get(i));
    }
    cluster.servers.forEach(SimMachine::start);
    publisher.resumeFrom(backedUp);
  }

  private List<SimDisk> disks() {
    return cluster.servers.stream().map(server -> server.disk().snapshot()).toList();
  }

  private void cutBothWays(SimMachine<?> one, SimMachine<?> other) {
    cluster.world.cut(one.name(), other.name());
    cluster.world.cut(other.name(), one.name());
  }

  private static String series(long end) {
    return question(GatewayCluster.BOUNDS, FIRST, end, ",'step':'10s'");
  }

  private void check(GatewayCluster.Reply reply, long end) {
    check(reply, FIRST, end);
  }

  private void check(GatewayCluster.Reply reply, long first, long end) {
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    new PublishedScan(cluster, GatewayCluster.BOUNDS).check(reply.json(), first, end, 1);
  }
}
