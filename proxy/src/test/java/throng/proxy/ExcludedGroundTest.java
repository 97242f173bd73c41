package throng.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import throng.client.Feed;
import throng.client.Report;
import throng.client.Verdict;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.Manifest;
import throng.model.ManifestPart;
import throng.model.Node;
import throng.model.Place;
import throng.model.Role;
import throng.model.Source;
import throng.model.SourceStatus;
import throng.model.VaguePhones;
import throng.net.rpc.Empty;
import throng.net.rpc.Network;
import throng.protocol.AdminProtocol;
import throng.protocol.AdminProtocol.Current;
import throng.proxy.ProxyCluster.Sent;

/** What proxies release of a crowd on excluded ground, which covers the named square. */
class ExcludedGroundTest {
  private static final int CROWD = 100;
  private static final double ON_IT = 10.002;
  private static final double EAST_OF_IT = 10.005;

  private final ProxyCluster cluster = ProxyCluster.within(1, new Bounds(10, 45, 10.4, 45.04));
  private final Epochs epochs = cluster.parameters.epochs();
  private final Network operator = cluster.world.client("operator", Role.OPERATOR).network();
  private final Node proxy = cluster.proxies.get(0).node();
  private final Exclusion square =
      new Exclusion(1, "a", ProxyCluster.SQUARE.shape(), read().firstFreeSlot() + 1, Place.FOREVER);
  private final Feed feed = cluster.feed("a");

  /** An epoch's phones: in all, in regions, and in the named square. */
  private record Stored(int total, boolean inRegions, boolean inPlace) {
    static final Stored HIDDEN = new Stored(CROWD, false, false);
  }

  ExcludedGroundTest() {
    propose(square);
  }

  @Test
  void fromItsFirstEpochACrowdIsOnlyInTheTotalAndIsCarriedThere() {
    long first = runUntilEpochsBefore(square.fromSlot(), 1);
    List<Sent> before = epochWith(ON_IT, 0, 5);
    cluster.world.runFor(10_000);
    List<Sent> after = epochWith(ON_IT, 0, 5);
    cluster.world.runFor(30_000);

    assertThat(before).allMatch(sent -> sent.verdict == Verdict.COUNTED);
    assertThat(after).allMatch(sent -> sent.verdict == Verdict.EXCLUDED);
    assertThat(List.of(manifest(first - 1), manifest(first)))
        .map(each -> each.totals().parts().get(ManifestPart.IN_BLANK_TILES).isPresent())
        .containsExactly(false, true);
    assertThat(stored(first - 1)).isEqualTo(new Stored(CROWD, true, true));
    assertThat(IntStream.range(0, 4).mapToObj(i -> stored(first + i))).containsOnly(Stored.HIDDEN);
  }

  @Test
  void theBlankTilesPhonesAreStatedWithoutTheCrowd() {
    long first = runUntilEpochsBefore(square.fromSlot(), 0);
    int inATile = cluster.parameters.k() - 1;
    for (int i = 0; i < 13 * inATile; i++) {
      cluster.send(
          feed,
          new Report("far" + i, cluster.world.nowMillis(), 45.03, 10.01 + i % 13 * 0.03, 0, 0));
    }
    epochWith(ON_IT, 0, 5);
    cluster.world.runFor(10_000);

    assertThat(manifest(first).totals().parts().get(ManifestPart.IN_BLANK_TILES).orElseThrow())
        .isCloseTo(13 * inATile, within(8));
  }

  @Test
  void aVelocityTakesNobodyOutOfIt() {
    long first = runUntilEpochsBefore(square.fromSlot(), 0);
    epochWith(ON_IT, 20, 5);
    cluster.world.runFor(30_000);

    assertThat(List.of(stored(first + 1), stored(first + 2))).containsOnly(Stored.HIDDEN);
  }

  @Test
  void aVelocityTakesNobodyIntoIt() {
    long first = runUntilEpochsBefore(square.fromSlot(), 0);
    epochWith(EAST_OF_IT, -12, 5);
    cluster.world.runFor(30_000);

    assertThat(List.of(stored(first + 1), stored(first + 2)))
        .containsOnly(new Stored(CROWD, true, false));
  }

  @Test
  void aRefusedPositionIsNotCarriedIntoARegionOnceTheGroundIsOpenAgain() {
    propose(square.withSlots(square.fromSlot(), square.fromSlot() + 1));
    long open = runUntilEpochsBefore(square.fromSlot() + 1, 1);
    epochWith(ON_IT, 0, 5);
    cluster.world.runFor(10_000);
    epochWith(ON_IT, 0, 5);
    cluster.finish(feed);

    assertThat(stored(open)).isEqualTo(Stored.HIDDEN);
    assertThat(stored(open + 1)).isEqualTo(new Stored(CROWD, true, true));
  }

  @Test
  void itsSourceIsCompleteAndNothingCountsItsPhonesEvenIfTheirFixesArePoor() {
    Catalog catalog = read().catalog();
    propose(catalog.withSource(new Source("a", null, 25_000, CROWD / 2, null)));
    long first = runUntilEpochsBefore(square.fromSlot(), 0);
    for (int epoch = 0; epoch < 14; epoch++) {
      // A poor fix is rounded to longitude 10 for its tile, which is not excluded.
      epochWith(ON_IT, 0, epoch < 7 ? 5 : 30_000);
    }

    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
    for (long epoch = first + 5; epoch < first + 13; epoch++) {
      assertThat(stored(epoch)).isEqualTo(Stored.HIDDEN);
      assertThat(manifest(epoch).totals().overall().complete()).isTrue();
      assertThat(VaguePhones.of(manifest(epoch).totals())).isEqualTo(VaguePhones.NONE);
    }
  }

  @Test
  void aCrowdThatLosesItsFixesIndoorsLeavesItsSourceComplete() {
    runUntilEpochsBefore(square.fromSlot(), 0);
    for (int epoch = 0; epoch < 16; epoch++) {
      epochWith(ON_IT, 0, epoch < 7 ? 5 : -1);
    }

    assertThat(cluster.sources()).extracting(SourceStatus::complete).containsExactly(true);
  }

  @Test
  void noChangeReachesThePast() {
    runUntilEpochsBefore(square.fromSlot(), 0);
    Exclusion begun = new Exclusion(2, "b", square.shape(), square.fromSlot(), Place.FOREVER);

    assertThatThrownBy(this::propose).hasMessageContaining("can't be redrawn or deleted");
    assertThatThrownBy(() -> propose(square.withSlots(square.fromSlot(), square.fromSlot())))
        .hasMessageContaining("only ended from a future slot");
    assertThatThrownBy(() -> propose(square, begun)).hasMessageContaining("a future slot");
  }

  /** Gives the slot's first epoch. */
  private long runUntilEpochsBefore(long slot, int before) {
    long first = slot * epochs.perSlot();
    cluster.world.runFor(epochs.startMillis(first - before) + 2000 - cluster.world.nowMillis());
    return first;
  }

  private List<Sent> epochWith(double lon, double eastward, double accuracy) {
    long now = cluster.world.nowMillis();
    double heading = eastward < 0 ? 270 : 90;
    List<Sent> sent =
        IntStream.range(0, CROWD)
            .mapToObj(
                i -> new Report("p" + i, now, 45.002, lon, Math.abs(eastward), heading, accuracy))
            .map(report -> cluster.send(feed, report))
            .toList();
    cluster.world.runFor(10_000);
    return sent;
  }

  private Stored stored(long epoch) {
    return new Stored(
        cluster.archive.weight(manifest(epoch)),
        cluster.archive.objects(epoch).size() > 0,
        cluster.archive.places(epoch).entries().get(0).present() > 0);
  }

  private Manifest manifest(long epoch) {
    return cluster.archive.manifests().stream()
        .filter(each -> each.epoch() == epoch)
        .findFirst()
        .orElseThrow();
  }

  private Current read() {
    return cluster.world.await(operator.call(proxy, AdminProtocol.READ, Empty.VALUE, 5000));
  }

  private void propose(Exclusion... exclusions) {
    propose(read().catalog().with(CatalogPart.EXCLUSIONS, List.of(exclusions)));
  }

  private void propose(Catalog changed) {
    Catalog next = changed.withVersion(changed.version() + 1);
    cluster.world.await(operator.call(proxy, AdminProtocol.PROPOSE, next, 5000));
  }
}
