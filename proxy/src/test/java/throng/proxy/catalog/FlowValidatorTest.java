package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.KeyScope;
import throng.model.PartnerKey;
import throng.model.Zone;
import throng.model.ZoneGrid;
import throng.model.Zoning;

class FlowValidatorTest {
  private static final Catalog OLD = new Catalog(1, List.of(), List.of(), List.of(), List.of());
  private static final Catalog PLAIN = OLD.with(CatalogPart.CLUSTER_VERSION, 7);
  private static final Zoning GRID = Zoning.of(new ZoneGrid(10, 45, 0.02, 0.01, 8, 4));
  private static final FlowChange ON = new FlowChange(12, true, GRID, null);

  @Test
  void aChangeIsTakenAndAuditedWithoutItsShapes() {
    FlowValidator.checkChange(PLAIN, with(PLAIN, ON), 10);

    assertThat(CatalogDiff.describe(new Epochs(10_000), PLAIN, with(PLAIN, ON)))
        .isEqualTo("set flow setting on, 8 by 4 square zones (from 1970-01-01T01:00:00Z)");
  }

  @Test
  void flowsWaitForTheUpgrade() {
    PartnerKey key = new PartnerKey("a", "", 1, 1, false, KeyScope.UNLIMITED.withFlows());

    assertRefused(OLD, with(OLD, ON), "upgrade finish");
    assertRefused(OLD, new Catalog(2, List.of(), List.of(), List.of(key), List.of()), "upgrade");
  }

  @Test
  void eachFaultIsNamed() {
    Zone crossed = new Zone("quay", "g", "r", "POLYGON ((0 0, 1 1, 1 0, 0 1, 0 0))");

    assertRefused(with(PLAIN, ON), PLAIN, "taken back");
    assertRefused(PLAIN, with(PLAIN, new FlowChange(10, true, GRID, null)), "has not begun");
    assertRefused(PLAIN, with(PLAIN, new FlowChange(11, true, GRID, null)), "on the hour");
    assertRefused(PLAIN, with(PLAIN, new FlowChange(12, true, null, null)), "need zones");
    assertRefused(PLAIN, with(PLAIN, new FlowChange(11, null, null, List.of(4))), "named places");
    assertRefused(
        PLAIN,
        with(PLAIN, new FlowChange(11, null, Zoning.of(List.of(crossed)), null)),
        "zone 'quay' is not a valid area");
  }

  private static Catalog with(Catalog catalog, FlowChange change) {
    return catalog.with(CatalogPart.FLOWS, List.of(change));
  }

  private static void assertRefused(Catalog current, Catalog next, String why) {
    assertThatThrownBy(() -> FlowValidator.checkChange(current, next, 10))
        .hasMessageContaining(why);
  }
}
