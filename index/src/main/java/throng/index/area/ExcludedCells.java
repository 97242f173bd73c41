package throng.index.area;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.simplify.DouglasPeuckerSimplifier;
import throng.index.geometry.Outline;
import throng.index.geometry.Polygons;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.CellSet;
import throng.model.Grid;

/**
 * The cells of one grid in which nobody is counted. They are whole, so any region that still has a
 * user has a whole cell left, which is the minimum area. Threads may share it.
 */
public final class ExcludedCells {
  private final Grid grid;
  private final BitSet tiles = new BitSet();

  private final CellSet cells;

  /** Takes regions of any level, which may overlap. */
  ExcludedCells(Grid grid, LongStream regions) {
    this.grid = grid;
    RangeSet<Long> runs = TreeRangeSet.create();
    regions.forEach(
        region -> {
          tiles.set(grid.tile(region));
          runs.add(Range.closedOpen(firstCell(region), firstCell(region) + size(region)));
        });
    cells =
        new CellSet(
            runs.asRanges().stream()
                .flatMapToLong(run -> LongStream.of(run.lowerEndpoint(), run.upperEndpoint()))
                .toArray());
  }

  public CellSet cells() {
    return cells;
  }

  /** The regions that make up the cells which a shape in degrees overlaps. */
  static long[] regionsOf(Grid grid, Geometry lonLat) {
    List<Coordinate[]> rings = Polygons.rings(Polygons.map(lonLat, grid::x, grid::y));
    LongStream.Builder regions = LongStream.builder();
    if (!rings.isEmpty()) {
      Shape shape = new Outline(rings);
      forEachTile(
          grid,
          shape.envelope(),
          tile -> cover(grid, shape, grid.region(tile, grid.topLevel(), 0), regions));
    }
    return regions.build().toArray();
  }

  /** A shape in degrees, with all of each cell that it overlaps. */
  public static Geometry widen(Grid grid, Geometry lonLat) {
    List<Geometry> parts = new ArrayList<>(List.of(Polygons.map(lonLat, grid::x, grid::y)));
    for (long region : regionsOf(grid, lonLat)) {
      Box box = grid.servedBox(region);
      parts.add(
          Polygons.FACTORY.toGeometry(
              new Envelope(box.west(), box.east(), box.south(), box.north())));
    }
    Geometry cells = DouglasPeuckerSimplifier.simplify(OverlayNGRobust.union(parts), 0);
    return Polygons.map(cells, grid::longitude, grid::latitude);
  }

  private static void cover(Grid grid, Shape shape, long region, LongStream.Builder regions) {
    long share = shareOf(shape, grid.servedBox(region));
    if (share == Share.WHOLE || (share != Share.OUTSIDE && grid.level(region) == 0)) {
      regions.add(region);
    } else if (share != Share.OUTSIDE) {
      quarters(grid, region).forEach(quarter -> cover(grid, shape, quarter, regions));
    }
  }

  public boolean isEmpty() {
    return cells.edges().length == 0;
  }

  /** Takes a cell as {@link Grid#cellAt} numbers it. */
  public boolean contains(long cell) {
    return tiles.get(grid.tileOfCell(cell)) && cells.contains(cell);
  }

  /**
   * The share of a shape's served ground that is excluded. It is 0 only if the shape overlaps no
   * excluded cell, and 1 only if it overlaps no other.
   */
  public double shareOf(Shape shape) {
    Split split = new Split(shape);
    forEachTile(grid, shape.envelope(), tile -> split.add(grid.region(tile, grid.topLevel(), 0)));
    if (split.excluded == 0 || split.open == 0) {
      return Math.signum(split.excluded);
    }
    return Math.min(Math.nextDown(1.0), split.excluded / (split.excluded + split.open));
  }

  private static long shareOf(Shape shape, Box box) {
    return box.isEmpty() ? Share.OUTSIDE : shape.share(box);
  }

  /** A shape's excluded and other ground. */
  private final class Split {
    private final Shape shape;
    double excluded;
    double open;

    Split(Shape shape) {
      this.shape = shape;
    }

    void add(long region) {
      Box box = grid.servedBox(region);
      long share = shareOf(shape, box);
      if (share == Share.OUTSIDE) {
        return;
      }
      // A sliver's share may be 0, and it still overlaps.
      double ground =
          (double) Math.max(1, share) * (box.east() - box.west()) * (box.north() - box.south());
      if (!cells.allOrNone(firstCell(region), firstCell(region) + size(region) - 1)) {
        quarters(grid, region).forEach(this::add);
      } else if (cells.contains(firstCell(region))) {
        excluded += ground;
      } else {
        open += ground;
      }
    }
  }

  private long firstCell(long region) {
    return (long) grid.tile(region) * grid.regionsPerTile(0) + grid.index(region) * size(region);
  }

  /** In cells. */
  private long size(long region) {
    return 1L << (2 * grid.level(region));
  }

  private static LongStream quarters(Grid grid, long region) {
    long first = grid.region(grid.tile(region), grid.level(region) - 1, 4 * grid.index(region));
    return LongStream.range(first, first + 4);
  }

  private static void forEachTile(Grid grid, Rectangle around, IntConsumer action) {
    for (int row = grid.tileRowAt(around.south()); row <= grid.tileRowAt(around.north()); row++) {
      int last = grid.tileInRow(row, around.east());
      for (int tile = grid.tileInRow(row, around.west()); tile <= last; tile++) {
        action.accept(tile);
      }
    }
  }
}
