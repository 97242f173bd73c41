package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.sources.Patches.PatchId;

class PatchesTest {
  private final Parameters parameters =
      Parameters.defaults(new Bounds(10, 45, 11, 45.5), ClockSource.WALL);
  private final Grid grid = parameters.grid(parameters.initialRules());
  private final Patches patches =
      new Patches(grid, new SourceNoise(new Holdback(new byte[] {1}, 1), Parameters.DEFAULT_K, 1));

  /** A loss can show and still be small, once the phones that switched off are taken from it. */
  @ParameterizedTest
  @ValueSource(doubles = {100, 149, 168})
  void aLossThatShowsInASquareAndInNoTileIsWhereThePeopleAre(double missing) {
    PatchId town = Patches.tile(grid.nearestTile(grid.x(10.5), grid.y(45.2)));
    Layer loss = new Layer(upFrom(patches.parent(town), missing), null);

    Map<PatchId, Double> spread = patches.spread(loss, upFrom(town, 9000));

    assertThat(spread.getOrDefault(town, 0.0)).isCloseTo(missing, within(1.0));
  }

  private Map<PatchId, Double> upFrom(PatchId patch, double phones) {
    return patches.upFrom(patch).collect(Collectors.toMap(key -> key, key -> phones));
  }
}
