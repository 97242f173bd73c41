package throng.index.estimate;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Grid;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;

/** What {@link AreaDoubt} needs of a shape's ground, whatever the epoch. Threads may share it. */
public final class Surroundings {
  final Grid grid;
  final Shape shape;
  private final Supplier<Map<Integer, Double>> squares = Suppliers.memoize(this::findSquares);
  private final Supplier<long[]> near =
      Suppliers.memoize(() -> regionsWithin(PositionDoubt.MAX_BLUR_METRES / 2.0));
  private final Supplier<long[]> far =
      Suppliers.memoize(() -> regionsWithin(PositionDoubt.MAX_BLUR_METRES));

  public Surroundings(Grid grid, Shape shape) {
    this.grid = grid;
    this.shape = shape;
  }

  /** The shape's share of each square of tiles that it overlaps, by patch. */
  public Map<Integer, Double> squares() {
    return squares.get();
  }

  /** Those that are wanted of the crowds in the tiles that half the greatest blur reaches. */
  List<Crowd> crowdsNear(PositionDoubt stated, Predicate<Crowd> wanted) {
    return crowdsIn(near, stated, wanted);
  }

  /** The same for all of the greatest blur. */
  List<Crowd> crowdsInReach(PositionDoubt stated, Predicate<Crowd> wanted) {
    return crowdsIn(far, stated, wanted);
  }

  /** A country names thousands, so only those in the same rows of tiles are looked at. */
  private static List<Crowd> crowdsIn(
      Supplier<long[]> regions, PositionDoubt stated, Predicate<Crowd> wanted) {
    if (stated.crowds().isEmpty()) {
      return List.of();
    }
    long[] runs = regions.get();
    List<Crowd> found = new ArrayList<>(0);
    int run = 0;
    for (Crowd crowd : stated.crowdsIn(runs[0], runs[runs.length - 1])) {
      while (crowd.region() >= runs[run + 1]) {
        run += 2;
      }
      if (crowd.region() >= runs[run] && wanted.test(crowd)) {
        found.add(crowd);
      }
    }
    return found;
  }

  /** For each row of tiles, the first region and the end. */
  private long[] regionsWithin(double metres) {
    Rectangle box = shape.envelope();
    double cells = metres / grid.minCell();
    double north = cells * grid.cellHeight();
    int first = grid.tileRowAt(box.south() - north);
    long[] runs = new long[2 * (grid.tileRowAt(box.north() + north) + 1 - first)];
    for (int at = 0, row = first; at < runs.length; at += 2, row++) {
      double east = cells * grid.cellWidth(grid.tileInRow(row, box.west()));
      runs[at] = grid.region(grid.tileInRow(row, box.west() - east), 0, 0);
      runs[at + 1] = grid.region(grid.tileInRow(row, box.east() + east) + 1, 0, 0);
    }
    return runs;
  }

  private Map<Integer, Double> findSquares() {
    Rectangle around = shape.envelope();
    Map<Integer, Double> shares = new TreeMap<>();
    for (int row = grid.tileRowAt(around.south()); row <= grid.tileRowAt(around.north()); row++) {
      int last = grid.tileInRow(row, around.east());
      for (int tile = grid.tileInRow(row, around.west()); tile <= last; tile++) {
        shares.computeIfAbsent(
            grid.quarterPatch(tile),
            patch -> (double) Share.count(shape.share(grid.patchBox(patch))) / Share.WHOLE);
      }
    }
    shares.values().removeIf(share -> share == 0);
    return shares;
  }
}
