package throng.index.prediction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.MotionZone;
import throng.index.geometry.OverlapTimes;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Partitions;

/**
 * Which tiles and motion classes of one {@link MotionZone} may come to a target between two times,
 * in epochs after the reference time. It serves one question, on one thread.
 */
final class Approach {
  private final Grid grid;
  private final MotionZone zone;
  private final Rectangle target;
  private final Rectangle reach;
  private final double from;
  private final double to;
  private final int firstRow;
  private final int lastRow;
  private final @Nullable OverlapTimes[] overlaps;

  // Sets of motion classes, a bit each.
  private long eastbound;
  private long westbound;
  private long northbound;
  private long southbound;

  private Approach(
      ReferenceFrame frame, MotionZone zone, Rectangle target, double from, double to) {
    grid = frame.grid();
    this.zone = zone;
    this.target = target;
    this.from = from;
    this.to = to;
    reach = zone.reach(target, to);
    firstRow = Math.max(zone.firstRow(), grid.tileRowAt(reach.south()));
    lastRow = Math.min(zone.lastRow(), grid.tileRowAt(reach.north()));
    overlaps = new OverlapTimes[frame.motions().size()];
    for (int motion = 0; motion < overlaps.length; motion++) {
      eastbound |= zone.stepEast(motion) > 0 ? 1L << motion : 0;
      westbound |= zone.stepEast(motion) < 0 ? 1L << motion : 0;
      northbound |= zone.stepNorth(motion) > 0 ? 1L << motion : 0;
      southbound |= zone.stepNorth(motion) < 0 ? 1L << motion : 0;
    }
  }

  /** One for each zone that is near enough. */
  static List<Approach> all(ReferenceFrame frame, Rectangle target, double from, double to) {
    List<Approach> near = new ArrayList<>();
    for (MotionZone zone : frame.zones()) {
      if (zone.meets(zone.reach(target, to))) {
        near.add(new Approach(frame, zone, target, from, to));
      }
    }
    return near;
  }

  MotionZone zone() {
    return zone;
  }

  /** No tile before this one is near enough. */
  int firstTile() {
    return grid.tileInRow(firstRow, reach.west());
  }

  /** No tile after this one is near enough. */
  int lastTile() {
    return grid.tileInRow(lastRow, reach.east());
  }

  void addPartitions(BitSet partitions) {
    for (int row = firstRow; row <= lastRow; row++) {
      Partitions.count(
          grid,
          grid.tileInRow(row, reach.west()),
          grid.tileInRow(row, reach.east()) + 1,
          (partition, tiles) -> partitions.set(partition));
    }
  }

  /** The classes that head from a tile towards the target, a bit each; none if it is too far. */
  long headings(Box tile) {
    if (tile.east() < reach.west() || tile.west() > reach.east()) {
      return 0;
    }
    return (tile.east() < target.west() - 1 ? eastbound : -1)
        & (tile.west() > target.east() + 1 ? westbound : -1)
        & (tile.north() < target.south() - 1 ? northbound : -1)
        & (tile.south() > target.north() + 1 ? southbound : -1);
  }

  OverlapTimes overlap(int motion) {
    OverlapTimes overlap = overlaps[motion];
    if (overlap == null) {
      overlap = new OverlapTimes(zone, motion, target, from, to);
      overlaps[motion] = overlap;
    }
    return overlap;
  }
}
