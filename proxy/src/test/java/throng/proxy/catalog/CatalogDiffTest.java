package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Place;

class CatalogDiffTest {
  /** A key follows its place when that is redrawn, so the trail must show where it went. */
  @Test
  void aPlacesLineSaysWhereItIs() {
    String shape = "POLYGON ((10 45, 10.01 45, 10 45.01, 10 45))";
    Place place = new Place(1, "Fair", shape, Place.ALWAYS, Place.FOREVER, 0, "F1");

    assertThat(CatalogDiff.describe(new Epochs(10_000), with(List.of()), with(List.of(place))))
        .isEqualTo("added place Fair (within 10.00000,45.00000,10.01000,45.01000, from the start)");
  }

  private static Catalog with(List<Place> places) {
    return new Catalog(1, List.of(), places, List.of(), List.of());
  }
}
