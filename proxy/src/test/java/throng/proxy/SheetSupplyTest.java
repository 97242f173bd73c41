package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.Router;
import throng.protocol.sheets.SheetFolder;
import throng.protocol.sheets.SheetLibrary;
import throng.protocol.sheets.SheetProtocol;

/** A place is added in a sheet. */
class SheetSupplyTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final Place park =
      new Place(
          2,
          "Park",
          ProxyCluster.SQUARE.shape(),
          cluster.world.nowMillis() / Epochs.SLOT_MILLIS + 2,
          Place.FOREVER);
  private final byte[] file = PlaceSheet.encode(List.of(park)).get(0);
  private final Digest sheet = Digest.of(file);

  @Test
  void storageGetsItWhileTheLeaderIsCutOffFromStorage() {
    Set<String> supplied = new HashSet<>();
    cluster.world.runFor(5000);
    for (var server : cluster.storage) {
      Router router = server.context().router();
      router.answer(
          SheetProtocol.LACKING,
          empty ->
              new SheetProtocol.Lacking(
                  2, supplied.contains(server.name()) ? List.of() : List.of(sheet)));
      router.answer(
          SheetProtocol.WRITE,
          sent -> {
            supplied.add(server.name());
            return Empty.VALUE;
          });
      cluster.world.cut(cluster.ledger.leader(), server.name());
    }

    addPark();
    cluster.world.runFor(5000);
    assertThat(supplied).hasSameSizeAs(cluster.storage);
  }

  @Test
  void aProxyWritesAnewWhatEveryDiskHasLost() throws IOException {
    addPark();
    List<SheetFolder> folders =
        cluster.proxies.stream().map(proxy -> SheetFolder.in(proxy.context().data())).toList();
    for (SheetFolder folder : folders) {
      Files.delete(folder.file(sheet));
    }

    cluster.world.runFor(30_000);
    assertThat(folders).allSatisfy(folder -> assertThat(folder.read(sheet)).contains(file));
  }

  @Test
  void proxiesThatWaitForALostSheetGoOnOnceItIsGivenUp() throws IOException {
    Catalog added = addPark();
    for (var proxy : cluster.proxies) {
      Path own = SheetFolder.in(proxy.context().data()).file(sheet);
      proxy.crash();
      Files.delete(own);
    }
    cluster.proxies.forEach(proxy -> proxy.start());
    cluster.world.runFor(20_000);
    assertThat(problems()).filteredOn(SheetLibrary.lack()::equals).hasSize(3);

    cluster.propose(
        added.withVersion(added.version() + 1).with(CatalogPart.LOST_SHEETS, added.sheets()));
    cluster.world.runFor(5000);
    assertThat(problems()).doesNotContain(SheetLibrary.lack());
    assertThat(cluster.proxies).allMatch(proxy -> proxy.service().status().ready());
  }

  private List<String> problems() {
    return cluster.proxies.stream()
        .flatMap(proxy -> proxy.service().status().problems().stream())
        .toList();
  }

  private Catalog addPark() {
    Network operator = cluster.world.client("adder", Role.OPERATOR).network();
    for (var proxy : cluster.proxies) {
      cluster.world.await(
          operator.call(proxy.node(), SheetProtocol.WRITE, new SheetProtocol.File(file), 5000));
    }
    Catalog first = cluster.world.catalog();
    return cluster.propose(
        first
            .withVersion(2)
            .with(CatalogPart.PLACE_SHEETS, PlaceSheets.NONE.plus(List.of(file), park)));
  }
}
