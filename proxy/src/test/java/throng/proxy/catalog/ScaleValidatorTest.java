package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.CatalogStamp;
import throng.model.Epochs;
import throng.model.ScaleChange;

class ScaleValidatorTest {
  private static final String SQUARE = "POLYGON((10 45,11 45,11 46,10 46,10 45))";
  private static final Catalog PLAIN = new Catalog(1, List.of(), List.of(), List.of(), List.of());
  private static final ScaleChange FIRST =
      new ScaleChange(5, List.of(2.0, 3.0), List.of(SQUARE, SQUARE));
  private static final Catalog SCALED =
      PLAIN.with(CatalogPart.CLUSTER_VERSION, 7).with(CatalogPart.SCALES, List.of(FIRST));

  @Test
  void aScaleIsOnlyAddedAndOnlyForAComingSlot() {
    check(FIRST, new ScaleChange(11, List.of(4.0, 5.0), List.of()));

    assertThatThrownBy(() -> check()).hasMessageContaining("taken back");
    assertThatThrownBy(() -> check(FIRST, ScaleChange.everywhere(10, 2)))
        .hasMessageContaining("not begun");
    assertThatThrownBy(() -> check(FIRST, ScaleChange.everywhere(11, 0.4)))
        .hasMessageContaining("market");
    assertThatThrownBy(() -> check(FIRST, new ScaleChange(11, List.of(2.0, 2.0, 2.0), List.of())))
        .hasMessageContaining("one for each zone");
    assertThatThrownBy(
            () ->
                check(FIRST, new ScaleChange(11, List.of(2.0, 2.0), List.of(SQUARE, "POINT(1 2)"))))
        .hasMessageContaining("valid area");
  }

  @Test
  void aClusterThatMayHaveOlderNodesTakesNone() {
    Catalog old = PLAIN.with(CatalogPart.CLUSTER_VERSION, 6);

    assertThatThrownBy(
            () -> ScaleValidator.checkChange(old, old.with(CatalogPart.SCALES, List.of(FIRST)), 0))
        .hasMessageContaining("upgrade finish");
  }

  @Test
  void anEpochsStampAndARestoreGoByTheScalesThatHadBegun() {
    Epochs epochs = new Epochs(10_000);
    Catalog without = SCALED.with(CatalogPart.SCALES, List.of());

    assertThat(CatalogStamp.of(SCALED, epochs, 149))
        .isEqualTo(CatalogStamp.of(without, epochs, 149));
    assertThat(CatalogStamp.of(SCALED, epochs, 150))
        .isNotEqualTo(CatalogStamp.of(without, epochs, 150));
    assertThat(SCALED.backdates(without, epochs, 149)).isFalse();
    assertThat(SCALED.backdates(without, epochs, 150)).isTrue();
    assertThat(without.withVersion(2).follows(SCALED)).isFalse();
    assertThat(Catalog.decode(SCALED.encode())).isEqualTo(SCALED);
    assertThat(CatalogDiff.describe(epochs, without, SCALED))
        .isEqualTo("added scale 2 to 3 in 2 zones (from 1970-01-01T00:25:00Z)");
  }

  private static void check(ScaleChange... all) {
    ScaleValidator.checkChange(SCALED, SCALED.with(CatalogPart.SCALES, List.of(all)), 10);
  }
}
