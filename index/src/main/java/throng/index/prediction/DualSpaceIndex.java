package throng.index.prediction;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.index.area.TileCover;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.OverlapTimes;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Block;
import throng.model.Grid;
import throng.model.Partitions;
import throng.model.Rest;

/**
 * The objects of one epoch, indexed by velocity and by position at the reference time.
 *
 * <p>Vectors come from a small table, so the velocity half of dual space is just the motion class.
 * Within a class nothing moves against anything else: instead of moving the objects, a question
 * slides its area back along the vector, over a spatial index that never changes.
 *
 * <p>It is immutable. It may hold any of the epoch's partitions, and the answers of several add up.
 * The rest object is in none of them.
 */
public final class DualSpaceIndex {
  /** Moving so many objects through a quarter of an hour takes a few milliseconds. */
  private static final int OBJECTS_PER_PART = 5000;

  private final ReferenceFrame frame;
  private final long epoch;
  private final ObjectBuckets buckets;

  /** Of the partitions held. */
  private final BitSet blankTiles;

  /** The motion classes held. */
  private final int[] motions;

  public DualSpaceIndex(ReferenceFrame frame, long epoch, Collection<Block> blocks) {
    this.frame = frame;
    this.epoch = epoch;
    buckets = new ObjectBuckets(frame, blocks);
    blankTiles = new BitSet();
    motions = IntStream.range(0, frame.motions().size()).toArray();
    Grid grid = frame.grid();
    BitSet partitions = new BitSet();
    for (Block block : blocks) {
      Preconditions.checkArgument(
          block.epoch() == epoch && !partitions.get(block.partition()),
          "an index takes different partitions of one epoch");
      partitions.set(block.partition());
    }
    for (int tile = 0; tile < grid.tiles(); tile++) {
      blankTiles.set(tile, partitions.get(Partitions.ofTile(grid, tile)));
    }
    for (Block block : blocks) {
      for (int i = 0; i < block.objects().size(); i++) {
        blankTiles.clear(grid.tile(block.objects().region(i)));
      }
    }
  }

  private DualSpaceIndex(DualSpaceIndex whole, int part, int parts) {
    frame = whole.frame;
    epoch = whole.epoch;
    buckets = whole.buckets;
    blankTiles = part == 0 ? whole.blankTiles : new BitSet();
    motions = Arrays.stream(whole.motions).filter(motion -> motion % parts == part).toArray();
  }

  /**
   * Indexes whose answers add up to this one's, so that threads can share a question: as many as
   * the objects that may pass an area in some epochs are worth, and at most {@code most}.
   */
  public List<DualSpaceIndex> split(Area area, long first, int length, int most) {
    int[] objects = {0};
    int from = step(first);
    for (int motion : motions) {
      buckets.forEach(
          motion,
          new OverlapTimes(frame, motion, area.shape().envelope(), from, from + length - 1),
          bucket -> objects[0] += buckets.end(bucket) - buckets.start(bucket));
    }
    int parts = length == 1 ? 1 : Math.min(most, 1 + objects[0] / OBJECTS_PER_PART);
    return parts == 1
        ? List.of(this)
        : IntStream.range(0, parts)
            .mapToObj(part -> new DualSpaceIndex(this, part, parts))
            .toList();
  }

  /**
   * Adds to each epoch of {@code into} the objects as moved to its reference time, and this epoch's
   * blank tiles. None may be before this epoch.
   */
  public void count(Area area, Counts into) {
    if (into.length() == 0) {
      return;
    }
    TrajectorySum sum = new TrajectorySum(area, step(into.first()), into.length());
    for (int motion : motions) {
      buckets.forEach(motion, sum.approach(motion), bucket -> addMoved(motion, bucket, sum));
    }
    sum.addTo(into);
    int blank = 0;
    for (int partition : area.partitions()) {
      for (TileCover tile : area.cover().tiles(partition)) {
        blank += tile.overlaps() && blankTiles.get(tile.tile()) ? 1 : 0;
      }
    }
    for (int i = 0; i < into.length(); i++) {
      into.addBlankTiles(into.first() + i, blank);
    }
  }

  private void addMoved(int motion, int bucket, TrajectorySum sum) {
    if (sum.aim(motion, buckets.box(bucket))) {
      sum.addInside(buckets.sum(bucket));
      return;
    }
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      sum.add(
          buckets.west[i], buckets.south[i], buckets.east[i], buckets.north[i], buckets.weight[i]);
    }
  }

  /**
   * Each object once, by the share of its region that meets the area at some time from the start of
   * the first epoch to the end of the last. A window of one epoch is the instant that {@link
   * #count} uses, and no window reaches back before this epoch's reference time.
   */
  public Total people(Area area, long first, int length) {
    Counts sum = new Counts(first, 1);
    if (length == 1) {
      count(area, sum);
      return sum.total(first);
    }
    double from = Math.max(0, step(first) - 0.5);
    double to = step(first) + length - 0.5;
    for (int motion : motions) {
      OverlapTimes overlap = new OverlapTimes(frame, motion, area.shape().envelope(), from, to);
      Supplier<Shape> swept = Suppliers.memoize(() -> area.swept(motion, from, to));
      buckets.forEach(motion, overlap, bucket -> addSwept(bucket, overlap, swept, sum));
    }
    return sum.total(first);
  }

  private void addSwept(int bucket, OverlapTimes overlap, Supplier<Shape> swept, Counts sum) {
    if (buckets.end(bucket) - buckets.start(bucket) > 1
        && swept.get().share(buckets.box(bucket)) == Share.WHOLE) {
      sum.addObject(sum.first(), buckets.sum(bucket), Share.WHOLE);
      return;
    }
    for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
      double w = buckets.west[i];
      double s = buckets.south[i];
      double e = buckets.east[i];
      double n = buckets.north[i];
      if (overlap.meets(w, s, e, n)) {
        sum.addObject(sum.first(), buckets.weight[i], swept.get().share(w, s, e, n));
      }
    }
  }

  /** The objects, moved to this or a later epoch, and the rest object, cell by cell. */
  public HeatMap heat(Raster raster, long at, @Nullable Rest rest) {
    HeatMap map = new HeatMap(raster);
    Rectangle view = raster.served(0, 0, raster.columns(), raster.rows());
    int step = step(at);
    for (int motion : motions) {
      double dx = frame.stepEast(motion) * step;
      double dy = frame.stepNorth(motion) * step;
      buckets.forEach(
          motion,
          new OverlapTimes(frame, motion, view, step, step),
          bucket -> {
            for (int i = buckets.start(bucket), end = buckets.end(bucket); i < end; i++) {
              map.addObject(
                  buckets.west[i] + dx,
                  buckets.south[i] + dy,
                  buckets.east[i] + dx,
                  buckets.north[i] + dy,
                  buckets.weight[i]);
            }
          });
    }
    map.addTiles(frame, blankTiles, rest);
    return map;
  }

  private int step(long later) {
    Preconditions.checkArgument(later >= epoch, "objects can't be moved into the past");
    return Math.toIntExact(later - epoch);
  }
}
