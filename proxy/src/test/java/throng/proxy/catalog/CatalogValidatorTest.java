package throng.proxy.catalog;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.List;
import org.junit.jupiter.api.Test;
import throng.model.Catalog;
import throng.model.ClockSource;
import throng.model.Place;
import throng.proxy.ProxyCluster;

/** A restore can put the last epoch back to before the service area was widened for a place. */
class CatalogValidatorTest {
  private static final long SLOT = 1000;
  private static final Place EAST =
      new Place(
          1,
          "East",
          "POLYGON ((11 45, 11.002 45, 11.002 45.002, 11 45.002, 11 45))",
          SLOT + 10,
          Place.FOREVER);

  private final ProxyCluster cluster = new ProxyCluster(1, 3, 10_000, ClockSource.FEED);

  @Test
  void aStoredPlaceOnGroundThatIsYetToBeServedStopsNoRevocation() {
    assertThatNoException().isThrownBy(() -> change(List.of(EAST)));
  }

  @Test
  void butNoneCanBeAddedThere() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> change(List.of()))
        .withMessageContaining("not inside the service area");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                CatalogValidator.check(
                    cluster.parameters, catalog(1, List.of(EAST)), List.of(EAST)))
        .withMessageContaining("not inside the service area");
  }

  private void change(List<Place> before) {
    CatalogValidator.checkChange(
        cluster.parameters,
        catalog(2, before),
        catalog(3, List.of(EAST), "edge"),
        List.of(EAST),
        SLOT);
  }

  private Catalog catalog(long version, List<Place> places, String... revoked) {
    return new Catalog(
        version, cluster.world.catalog().nodes(), places, List.of(), List.of(revoked));
  }
}
