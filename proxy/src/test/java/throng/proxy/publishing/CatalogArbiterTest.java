package throng.proxy.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static throng.proxy.ProxyCluster.SQUARE;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Place;
import throng.proxy.ProxyCluster;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageHighWatermark;

/** A ruling is kept only while the ledger's state leaves it right, even if no server has news. */
class CatalogArbiterTest {
  private static final long EPOCH = 180_000_000;

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);
  private final CatalogArbiter arbiter = new CatalogArbiter(cluster.proxies.get(0).context());
  private final Catalog first = cluster.world.catalog();
  private final Place retired = SQUARE.retiredAt(cluster.parameters.epochs().slot(EPOCH + 40));

  @Test
  void aChangeIsNoLongerWantedOnceAnEpochThatItWouldAlterIsPublished() {
    show(0, EPOCH, catalog(2, retired));
    assertThat(rule(first, published(EPOCH)).change()).contains(catalog(2, retired));

    assertThat(rule(first, published(EPOCH + 60)).change()).contains(catalog(3, SQUARE));
  }

  @Test
  void aDisputeEndsOnceTheLedgerTurnsOutToHaveItsCatalog() {
    Catalog live = catalog(3, retired);
    show(0, EPOCH + 60, catalog(2, SQUARE));
    show(1, EPOCH + 60, live);
    assertThat(
            arbiter
                .rule(new CatalogArbiter.Question(live, null, manifest(EPOCH + 60), false))
                .dispute())
        .isPresent();

    LedgerState recorded = new LedgerState(live, manifest(EPOCH + 60), List.of(), List.of(), false);
    assertThat(rule(live, recorded).dispute()).isEmpty();
  }

  private CatalogArbiter.Ruling rule(Catalog ledgers, LedgerState state) {
    return arbiter.rule(CatalogArbiter.Question.of(ledgers, state, null));
  }

  private void show(int server, long epoch, Catalog catalog) {
    arbiter.show(
        cluster.storage.get(server).name(),
        new StorageHighWatermark(
            Optional.of(manifest(epoch)),
            Optional.of(catalog),
            false,
            Epochs.NONE,
            false,
            Optional.empty(),
            StorageHighWatermark.Unproven.NOTHING),
        first);
  }

  private LedgerState published(long epoch) {
    ImmutableIntArray none = ImmutableIntArray.of();
    Manifest last = manifest(epoch);
    Decision decision =
        new Decision(last, List.of(), 1, none, none, none, false, false, null, null, null, 0);
    return new LedgerState(first, last, List.of(decision), List.of(), false);
  }

  private Manifest manifest(long epoch) {
    EpochTotals.V2 totals = EpochTotals.V2.ofGap(cluster.parameters.initialRules());
    return Manifest.of(epoch, ManifestId.NONE, Map.of(), totals, Epochs.NONE);
  }

  private Catalog catalog(long version, Place place) {
    return cluster.ofItsVersion(
        new Catalog(version, first.nodes(), List.of(place), List.of(), List.of()));
  }
}
