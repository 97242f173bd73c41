package throng.index.history;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import throng.index.area.Area;
import throng.index.area.TileCover;
import throng.index.counts.Counts;
import throng.index.estimate.SubtreeWeights;
import throng.index.estimate.TileEstimator;
import throng.index.geometry.Share;
import throng.model.Grid;

/**
 * An area in some epochs that are all in its frame. The tiles' weights are the same for every area,
 * so a gateway can keep them in memory.
 *
 * @param tiles all that the area overlaps
 */
public record EpochSample(Area area, int size, Map<Integer, ? extends SampledTile> tiles) {
  /** Some of a sample's epochs, in order. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  public record Subset(EpochSample of, int[] positions) {}

  /**
   * The phones in each epoch, with each region's spread evenly over it. That takes about a fiftieth
   * as long as an estimate does.
   *
   * @param negligible in epochs that follow each other, a region that never moves the sum by so
   *     many phones within five minutes is taken at its mean
   */
  public double[] roughly(double negligible) {
    double unit = (double) area.frame().k() / Share.WHOLE;
    RoughSum sum = new RoughSum(size, (long) (negligible / unit));
    Consumer<TileCover.TermVisitor> whole = terms -> terms.add(root(area), Share.WHOLE, 1, 1);
    area.cover().forEachWhole(tile -> tile(tile).addTo(sum, whole));
    for (TileCover cut : area.cover().cutTiles()) {
      tile(cut.tile()).addTo(sum, cut::forEachTerm);
    }
    return sum.times(unit);
  }

  /**
   * What a {@link History} would count, but for the flows, in some epochs of one area's samples.
   * They are numbered from 0, in the order given.
   */
  public static Counts count(List<Subset> subsets) {
    Area area = subsets.get(0).of.area;
    int length = subsets.stream().mapToInt(subset -> subset.positions.length).sum();
    Counts counts = new Counts(0, length);
    int[] read = new int[length];
    area.cover()
        .forEachWhole(
            tile -> {
              Joined weights = new Joined(subsets, tile, counts, read);
              weights.add(root(area), Share.WHOLE, 1, 1);
              weights.addOccupancy(root(area), Share.WHOLE);
            });
    TileEstimator estimator = new TileEstimator(area.frame(), length);
    for (TileCover cut : area.cover().cutTiles()) {
      Joined weights = new Joined(subsets, cut.tile(), counts, read);
      cut.forEachTerm(weights);
      weights.addOccupancy(root(area), Share.count(cut.share()));
      if (area.frame().rules().version() > 1) {
        estimator.add(cut.cut(), weights);
      }
    }
    counts.takeOutline(estimator.sums());
    return counts;
  }

  private SampledTile tile(int tile) {
    return requireNonNull(tiles.get(tile));
  }

  private static int root(Area area) {
    Grid grid = area.frame().grid();
    return grid.node(grid.topLevel(), 0);
  }

  /** One tile's weights in several subsets, end to end. */
  private static final class Joined implements SubtreeWeights, TileCover.TermVisitor {
    private final List<Subset> subsets;
    private final SampledTile[] weights;
    private final Counts counts;
    private final int[] read;
    private final long k;

    Joined(List<Subset> subsets, int tile, Counts counts, int[] read) {
      this.subsets = subsets;
      this.counts = counts;
      this.read = read;
      weights = subsets.stream().map(each -> each.of.tile(tile)).toArray(SampledTile[]::new);
      k = subsets.get(0).of.area.frame().k();
    }

    @Override
    public boolean has(int node) {
      for (SampledTile each : weights) {
        if (each.has(node)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void read(int node, int[] into) {
      int from = 0;
      for (int i = 0; i < weights.length; i++) {
        weights[i].get(node, subsets.get(i).positions, into, from);
        from += subsets.get(i).positions.length;
      }
    }

    @Override
    public void add(int node, long count, int min, int max) {
      if (has(node)) {
        read(node, read);
        for (int i = 0; i < read.length; i++) {
          long phones = k * read[i];
          counts.add(i, phones * count, phones * min, phones * max);
        }
      }
    }

    void addOccupancy(int root, long share) {
      read(root, read);
      for (int i = 0; i < read.length; i++) {
        counts.addBlankTiles(i, read[i] == 0 ? 1 : 0);
        counts.addReleasingShare(i, read[i] == 0 ? 0 : share);
      }
    }
  }
}
