package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Receipt;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.Role;
import throng.model.Wgs84;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.net.rpc.Router;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;
import throng.proxy.catalog.CatalogValidator;
import throng.testkit.SimMachine;

class CatalogTest {
  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.WALL);
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final long freeSlot =
      cluster
          .world
          .await(
              operator.call(cluster.proxies.get(0).node(), AdminProtocol.READ, Empty.VALUE, 5000))
          .firstFreeSlot();

  @Test
  void ofTwoChangesAtOnceOneWinsEverywhere() {
    CompletableFuture<Current> one =
        propose(0, ProxyCluster.SQUARE, place("Park", 10.01, 0.002, freeSlot));
    CompletableFuture<Current> other =
        propose(1, ProxyCluster.SQUARE, place("Zoo", 10.01, 0.002, freeSlot));

    assertThat(cluster.world.await(one).catalog()).isEqualTo(cluster.world.await(other).catalog());
    assertThat(one.join().catalog().places()).hasSize(2);
    cluster.world.runUntil(
        () -> cluster.archive.serversWithCatalog() == ProxyCluster.STORAGE, 1000);
  }

  @Test
  void aNewPlaceIsCountedFromItsFirstSlot() {
    cluster.world.await(propose(0, ProxyCluster.SQUARE, place("Park", 10.01, 0.002, freeSlot)));
    Feed feed = cluster.feed("a");
    for (int epoch = 0; epoch < 62; epoch++) {
      for (int phone = 0; phone < 9; phone++) {
        cluster.send(
            feed, new Report("p" + phone, cluster.world.nowMillis(), 45.002, 10.011, 0, 0));
      }
      cluster.world.runFor(10_000);
    }

    for (Manifest manifest :
        cluster.archive.manifests().stream().filter(each -> !each.gap()).toList()) {
      boolean named = cluster.parameters.epochs().slot(manifest.epoch()) >= freeSlot;
      assertThat(cluster.archive.places(manifest.epoch()).entries())
          .filteredOn(entry -> entry.place() == 2)
          .extracting(PlaceBlock.Entry::present)
          .isEqualTo(named ? List.of(9) : List.of());
    }
    assertThat(cluster.archive.manifests())
        .anyMatch(each -> cluster.parameters.epochs().slot(each.epoch()) >= freeSlot);
  }

  @Test
  void aPlaceThatCouldRevealSomeoneIsRefused() {
    Place square = ProxyCluster.SQUARE;
    assertRefused("minimum area", square, place("Kiosk", 10.01, 0.0005, freeSlot));
    assertRefused(
        "\"4\" overlaps \"Square\", \"2\", \"3\" at longitude 10.00",
        square,
        copyOfSquare(2),
        copyOfSquare(3),
        copyOfSquare(4));
    assertRefused("future slot", square, place("Park", 10.01, 0.002, freeSlot - 1));
    assertRefused("not inside the service area", square, place("Far", 11, 0.002, freeSlot));
    assertRefused("can't be redrawn");
    assertRefused(
        "can't be redrawn", new Place(1, "Square", square.shape(), Place.ALWAYS, freeSlot - 1));
  }

  @Test
  void aRoomWithADistantFieldAndAThreadAreRefused() {
    String room =
        "((10.005 45.005, 10.0051 45.005, 10.0051 45.0051, 10.005 45.0051, 10.005 45.005))";
    String field = place("", 10.01, 0.002, 0).shape().substring("POLYGON ".length());
    String thread =
        "POLYGON ((10 45, 10.02 45, 10.02 45.01, 10.01995 45.01, 10.01995 45.00004, 10 45.00004,"
            + " 10 45))";

    assertRefused(
        "a separate part",
        ProxyCluster.SQUARE,
        shaped("MULTIPOLYGON (%s, %s)".formatted(field, room)));
    assertRefused("wide on average", ProxyCluster.SQUARE, shaped(thread));
  }

  @Test
  void aRoomOnAThreadIsRefused() {
    // A room of 16 by 22 m, and a thread 5.6 m wide and 2 km long.
    String shape =
        "POLYGON ((10 45, 10.02 45, 10.02 45.004, 10.01993 45.004, 10.01993 45.00005,"
            + " 10.0002 45.00005, 10.0002 45.0002, 10 45.0002, 10 45))";

    assertThatThrownBy(() -> CatalogValidator.checkNew(cluster.parameters, List.of(shaped(shape))))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aRoomThatAThreadTiesToADistantFieldIsRefused() throws ParseException {
    assertThat(sizeProblem("0 0, 900 0, 900 120, 780 120, 780 1, 20 1, 20 20, 0 20, 0 0"))
        .hasValueSatisfying(problem -> assertThat(problem).contains("thread"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a platform           | 0 0, 1050 0, 1050 10, 0 10, 0 0
          a bent street        | 0 0, 600 0, 600 500, 590 500, 590 10, 0 10, 0 0
          a wedge              | 0 0, 700 0, 0 30, 0 0
          a park and its drive | 0 0, 900 0, 900 120, 780 120, 780 4, 0 4, 0 0
          a hall and its annex | 0 0, 200 0, 200 120, 80 120, 80 3, 20 3, 20 20, 0 20, 0 0
          """)
  void narrowGroundOfRealPlacesIsNoThread(String what, String ring) throws ParseException {
    assertThat(sizeProblem(ring)).as(what).isEmpty();
  }

  private Optional<String> sizeProblem(String ringInMetres) throws ParseException {
    Geometry outline =
        AffineTransformation.scaleInstance(
                1 / Wgs84.metresPerDegreeOfLongitude(45), 1 / Wgs84.metresPerDegreeOfLatitude(45))
            .translate(10, 45)
            .transform(new WKTReader().read("POLYGON ((" + ringInMetres + "))"));
    return CatalogValidator.sizeProblem(cluster.parameters, "it", outline);
  }

  @Test
  void aPlaceThatAnEarlierReleaseTookDoesNotStopOtherChanges() {
    Place old =
        shaped(
            "MULTIPOLYGON (((10.01 45, 10.012 45, 10.012 45.002, 10.01 45.002, 10.01 45)),"
                + " ((10 45, 10.0001 45, 10.0001 45.0001, 10 45)))");
    Catalog catalog =
        new Catalog(2, cluster.world.catalog().nodes(), List.of(old), List.of(), List.of());

    assertThatNoException()
        .isThrownBy(() -> CatalogValidator.check(cluster.parameters, catalog, catalog.places()));
  }

  private Place shaped(String shape) {
    return new Place(2, "Odd", shape, freeSlot, Place.FOREVER);
  }

  @Test
  void placesMayOverlapThreeDeep() {
    Place[] places = {ProxyCluster.SQUARE, copyOfSquare(2), copyOfSquare(3)};

    assertThat(cluster.world.await(propose(0, places)).catalog().places()).containsExactly(places);
  }

  @Test
  void aCatalogThatStorageWouldNotTakeIsRefused() {
    Place park = place("Park", 10.01, 0.002, freeSlot);
    String padded = park.shape() + " ".repeat(4 << 20);
    assertRefused(
        "over 4 MiB", ProxyCluster.SQUARE, new Place(2, "Park", padded, freeSlot, Place.FOREVER));
  }

  @Test
  void aRetiredPlaceMakesRoomForAnother() {
    Place retired = new Place(1, "Square", ProxyCluster.SQUARE.shape(), Place.ALWAYS, freeSlot);
    Place wider = place("Square", 10.002, 0.002, freeSlot);

    assertThat(cluster.world.await(propose(0, retired, wider)).catalog().places())
        .containsExactly(retired, wider);
  }

  @Test
  void aFeedWithOldSettingsSendsNothingToARemovedProxy() {
    Node removed = new Node("removed", Role.PROXY, "host", 999, "", true, false);
    List<Node> before = new ArrayList<>(cluster.world.catalog().nodes(Role.PROXY));
    before.add(0, removed);
    cluster.world.setCatalog(new Catalog(0, before, List.of(), List.of(), List.of()));
    List<Batch> received = new ArrayList<>();
    Router router = cluster.world.client(removed.name(), Role.PROXY).context().router();
    View view = new View(1, cluster.world.nowMillis(), Epochs.NONE, 0, before);
    router.on(
        FeedProtocol.WATCH,
        watch ->
            watch.immediately()
                ? CompletableFuture.completedFuture(view)
                : new CompletableFuture<>());
    router.answer(
        FeedProtocol.SUBMIT,
        batch -> {
          received.add(batch);
          return Receipt.RETRY;
        });

    cluster.proxies.forEach(SimMachine::pause);
    Feed feed = cluster.feed("a");
    cluster.sendCrowd(feed, 20, cluster.world.nowMillis());
    cluster.world.runFor(700);
    cluster.proxies.forEach(SimMachine::resume);
    cluster.finish(feed);

    assertThat(received).isEmpty();
    assertThat(cluster.totals()).containsOnlyKeys(Verdict.COUNTED);
  }

  private void assertRefused(String reason, Place... places) {
    assertThatThrownBy(() -> cluster.world.await(propose(0, places))).hasMessageContaining(reason);
  }

  private CompletableFuture<Current> propose(int proxy, Place... places) {
    Catalog next =
        new Catalog(2, cluster.world.catalog().nodes(), List.of(places), List.of(), List.of());
    return operator.call(
        cluster.proxies.get(proxy).node(), AdminProtocol.PROPOSE, cluster.ofItsVersion(next), 5000);
  }

  private Place copyOfSquare(int id) {
    return new Place(id, "" + id, ProxyCluster.SQUARE.shape(), freeSlot, Place.FOREVER, 60_000);
  }

  private static Place place(String name, double west, double side, long fromSlot) {
    String shape =
        "POLYGON ((%1$s %3$s, %2$s %3$s, %2$s %4$s, %1$s %4$s, %1$s %3$s))"
            .formatted(west, west + side, 45.001, 45.001 + side);
    return new Place(2, name, shape, fromSlot, Place.FOREVER);
  }
}
