package throng.proxy.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import throng.cloak.Holdback;
import throng.model.Bounds;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.SourceNoise.Counted;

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
    PatchId town = patches.tile(grid.nearestTile(grid.x(10.5), grid.y(45.2)));
    PatchSums present = patches.empty();
    present.addUpwards(town, 9000);
    PatchSums exact = patches.empty();
    exact.addUpwards(town, missing);
    // The tile's own count corrects the guess, so it is made the same, to the nearest group.
    double noise =
        new Layer(patches, Counted.ABSENT, Shortfall.ALL_SOURCES, exact).noisy(town) - missing;
    exact.addUpwards(town, Parameters.DEFAULT_K * Math.rint(-noise / Parameters.DEFAULT_K));
    Layer loss = new Layer(patches, Counted.ABSENT, Shortfall.ALL_SOURCES, exact);
    town.parent().andAbove().forEach(key -> loss.shown().put(key, missing));
    loss.shown().remove(town);

    assertThat(loss.spread(present).of(town))
        .isCloseTo(missing, within(Parameters.DEFAULT_K / 2.0));
  }
}
