package throng.proxy.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import throng.client.wire.Shedding;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.proxy.decisions.LedgerState;

class EstimatorStampTest {
  /** Until then a gateway of release 0.6.0 may answer too, and both must give the same bytes. */
  @ParameterizedTest
  @CsvSource({"5, 2", "6, 2", "7, 3", "8, 4"})
  void anEpochNamesTheNewEstimatorOnlyOnceTheUpgradeIsFinished(int version, int estimator) {
    Parameters parameters = Parameters.defaults(new Bounds(10, 45, 10.02, 45.01), ClockSource.WALL);
    Catalog catalog =
        new Catalog(1, List.of(), List.of(), List.of(), List.of(), List.of(), List.of())
            .with(CatalogPart.CLUSTER_VERSION, version);
    EpochDraft draft = new EpochDraft(1000, Shedding.ALL, parameters, catalog, LedgerState.NOTHING);

    Manifest manifest = draft.manifest(Map.of(), EpochTotals.V2.ofGap(draft.rules()));

    assertThat(manifest.totals().estimator()).isEqualTo(estimator);
  }
}
