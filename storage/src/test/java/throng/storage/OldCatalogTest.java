package throng.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.model.Catalog;
import throng.model.Place;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.protocol.PublishProtocol;
import throng.testkit.SimDisk;
import throng.testkit.SimMachine;

/** One server's disk has a catalog that a restore gave up. */
class OldCatalogTest {
  private static final Place ADDED = new Place(1, "Added", "", Place.ALWAYS, Place.FOREVER);

  private final StorageCluster cluster = new StorageCluster(1, 4);
  private final SimMachine<StorageService> old = cluster.server(0);

  @Test
  void serversThatStartWithItTakeNoChangeOfEpochsThatTheyHold() {
    cluster.publish(3);
    give(old, catalog(9, List.of(ADDED), List.of()));

    cluster.servers().forEach(SimMachine::restart);
    cluster.world.runFor(30_000);

    assertThat(cluster.servers()).filteredOn(at -> version(at) == 9).containsExactly(old);
  }

  @Test
  void aStartingServerTakesSuchAChangeIfItIsWhatItsPeersHold() {
    cluster.publish(3);
    old.crash();
    for (int i = 1; i < 4; i++) {
      give(cluster.server(i), catalog(9, List.of(ADDED), List.of()));
    }

    old.start();
    cluster.world.runFor(30_000);

    assertThat(version(old)).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void itShowsProxiesItsRevocationsUntilTheLiveCatalogHasThem(int liveVersion) {
    cluster.publish(3);
    cluster.world.runFor(1000);
    List<SimDisk> backup = cluster.servers().stream().map(at -> at.disk().snapshot()).toList();
    Runnable rewind = cluster.checkpoint();
    cluster.publish(3);
    give(old, catalog(3, List.of(), List.of("edge")));
    cluster.servers().forEach(SimMachine::crash);
    for (int i = 1; i < 4; i++) {
      cluster.server(i).disk().restore(backup.get(i));
      cluster.server(i).start();
    }
    rewind.run();
    for (int i = 1; i < 4; i++) {
      give(cluster.server(i), catalog(liveVersion, List.of(), List.of()));
    }
    cluster.world.runFor(10_000);
    cluster.publish(3);

    old.start();
    cluster.world.runFor(30_000);

    assertThat(version(old)).isEqualTo(liveVersion);
    assertThat(shownToProxies().revoked()).contains("edge");
    old.restart();
    cluster.world.runFor(5000);
    assertThat(shownToProxies().revoked()).contains("edge");
    give(old, catalog(5, List.of(), List.of("edge")));
    assertThat(shownToProxies().version()).isEqualTo(5);
  }

  @Test
  void aRivalOfTheSameVersionLeavesNoProblemOnceALaterOneHasCome() {
    give(old, catalog(2, List.of(ADDED), List.of()));
    assertThatRuntimeException().isThrownBy(() -> give(old, catalog(2, List.of(), List.of())));

    give(old, catalog(3, List.of(ADDED), List.of()));

    assertThat(old.service().status().problems()).isEmpty();
  }

  @Test
  void anEmptiedServerTakesNoEpochWithoutItsCatalog() {
    cluster.servers().forEach(server -> give(server, catalog(4, List.of(ADDED), List.of())));
    cluster.publish(3);
    old.crash();
    old.disk().wipe();
    cluster.world.setCatalog(catalog(3, List.of(), List.of("edge")));

    old.start();
    cluster.world.runFor(30_000);

    assertThat(cluster.asProxy(old, PublishProtocol.TIP, Empty.VALUE).manifest()).isNull();
    give(old, catalog(5, List.of(ADDED), List.of("edge")));
    cluster.world.runFor(30_000);
    assertThat(old.service().status().ready()).isTrue();
    assertThat(cluster.asProxy(old, PublishProtocol.TIP, Empty.VALUE).manifest()).isNotNull();
  }

  @ParameterizedTest(name = "its file is damaged: {0}")
  @ValueSource(booleans = {true, false})
  void aServerThatKnowsOfACatalogWhichItLacksSaysSo(boolean damaged) throws IOException {
    assertThat(cluster.asProxy(old, PublishProtocol.TIP, Empty.VALUE).catalog()).isNull();
    cluster.servers().stream().skip(1).forEach(SimMachine::crash);
    if (damaged) {
      give(old, catalog(2, List.of(ADDED), List.of()));
      old.crash();
      Files.write(old.disk().folder().resolve("catalog"), new byte[100]);
    } else {
      old.crash();
      cluster.world.setCatalog(catalog(2, List.of(ADDED), List.of()));
    }

    old.start();
    cluster.world.runFor(5000);
    old.restart();

    assertThat(cluster.asProxy(old, PublishProtocol.TIP, Empty.VALUE).catalog().content())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aRetiredKeysCatalogYieldsToTheCurrentKeysWhateverItsVersion(int version)
      throws GeneralSecurityException {
    KeyPair stolen = KeyPairGenerator.getInstance(Signed.ALGORITHM).generateKeyPair();
    cluster.world.retire(new PublisherKeys.Retired(stolen.getPublic(), 0, 9));
    cluster.servers().forEach(SimMachine::restart);
    cluster.world.runFor(5000);
    Signed forged =
        Signed.sign(catalog(version, List.of(), List.of("edge")).encode(), stolen.getPrivate());
    Catalog live = catalog(3, List.of(), List.of());

    cluster.asProxy(old, PublishProtocol.CATALOG, forged);
    give(old, live);
    cluster.asProxy(old, PublishProtocol.CATALOG, forged);
    cluster.world.runFor(30_000);

    assertThat(shownToProxies()).isEqualTo(live);
    assertThat(version(old)).isEqualTo(3);
  }

  private Catalog shownToProxies() {
    return Catalog.decode(
        cluster.asProxy(old, PublishProtocol.TIP, Empty.VALUE).catalog().content());
  }

  private static long version(SimMachine<StorageService> server) {
    return server.service().status().catalog();
  }

  private Catalog catalog(long version, List<Place> places, List<String> revoked) {
    return new Catalog(version, cluster.world.catalog().nodes(), places, List.of(), revoked);
  }

  private void give(SimMachine<?> server, Catalog catalog) {
    cluster.asProxy(server, PublishProtocol.CATALOG, cluster.releases.sign(catalog.encode()));
  }
}
