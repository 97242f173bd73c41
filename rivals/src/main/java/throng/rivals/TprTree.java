package throng.rivals;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.MotionZone;
import throng.index.geometry.OverlapTimes;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.index.prediction.TrajectorySum;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;

/**
 * A time-parameterized R-tree (Šaltenis and others, 2000) with a sum of weights in each node: the
 * rival of {@link throng.index.prediction.DualSpaceIndex}.
 *
 * <p>A node's box grows with time, each side at the speed of its fastest member that way. An epoch
 * is never updated, so the tree is packed once, from the top: each cut halves the objects along
 * whichever of position and velocity spreads a node most over the horizon. Both indexes measure
 * objects with the same code, so what differs is only how they find them.
 */
public final class TprTree {
  private static final int LEAF_SIZE = 16;
  private static final int CUTS_PER_LEVEL = 2;

  /** In units of the grid; far more than rounding can move a box. */
  private static final double MARGIN = 1e-3;

  private record Entry(
      Box box, MotionZone zone, int motion, int weight, double east, double north) {}

  /** {@code pace} holds the speed of each side of {@code box}, in units an epoch. */
  private record Node(Box box, Rectangle pace, int sum, List<Node> children, List<Entry> entries) {}

  private final ReferenceFrame frame;
  private final long epoch;
  private final List<ToDoubleFunction<Entry>> axes;
  private final List<Node> roots = new ArrayList<>();

  /** The horizon is the number of epochs ahead that the tree is packed for. */
  public TprTree(ReferenceFrame frame, long epoch, Collection<Block> blocks, int horizon) {
    this.frame = frame;
    this.epoch = epoch;
    axes =
        List.of(
            entry -> entry.box.west(),
            entry -> entry.box.south(),
            entry -> entry.east * horizon / 2,
            entry -> entry.north * horizon / 2);
    List<Entry> entries = new ArrayList<>();
    for (Block block : blocks) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        int motion = objects.motion(i);
        Box box = frame.grid().servedBox(objects.region(i));
        MotionZone zone = frame.zone(frame.grid().tile(objects.region(i)));
        entries.add(
            new Entry(
                box,
                zone,
                motion,
                objects.weight(i),
                zone.stepEast(motion),
                zone.stepNorth(motion)));
      }
    }
    if (!entries.isEmpty()) {
      roots.add(pack(entries));
    }
  }

  /** As {@link throng.index.prediction.DualSpaceIndex#count}, without blank tiles. */
  public void count(Area area, Counts into) {
    int first = (int) (into.first() - epoch);
    TrajectorySum sum = new TrajectorySum(area, first, into.length());
    int last = first + into.length() - 1;
    Map<MotionZone, OverlapTimes[]> overlaps = new HashMap<>();
    new Search(area.shape(), first, last)
        .visit(
            roots,
            inside -> sum.addInside(inside.sum),
            entry -> {
              Box box = entry.box;
              OverlapTimes[] inZone =
                  overlaps.computeIfAbsent(
                      entry.zone, zone -> new OverlapTimes[frame.motions().size()]);
              if (inZone[entry.motion] == null) {
                inZone[entry.motion] =
                    new OverlapTimes(
                        entry.zone, entry.motion, area.shape().envelope(), first, last);
              }
              sum.aim(inZone[entry.motion], box);
              sum.add(
                  inZone[entry.motion],
                  box.west(),
                  box.south(),
                  box.east(),
                  box.north(),
                  entry.weight);
            });
    sum.addTo(into);
  }

  /**
   * As {@link throng.index.prediction.DualSpaceIndex#people}, for a window of several future
   * epochs.
   */
  public Total people(Area area, long first, int length) {
    double from = first - epoch - 0.5;
    double to = from + length;
    Map<MotionZone, Shape[]> sweeps = new HashMap<>();
    Counts sum = new Counts(0, 1);
    new Search(area.shape(), from, to)
        .visit(
            roots,
            inside -> sum.addObject(0, inside.sum, Share.WHOLE),
            entry -> {
              Shape[] swept =
                  sweeps.computeIfAbsent(entry.zone, zone -> new Shape[frame.motions().size()]);
              if (swept[entry.motion] == null) {
                swept[entry.motion] = area.swept(entry.zone, entry.motion, from, to);
              }
              sum.addObject(0, entry.weight, swept[entry.motion].share(entry.box));
            });
    return sum.total(0);
  }

  private Node pack(List<Entry> entries) {
    Box box = entries.stream().map(Entry::box).reduce(Box::union).orElseThrow();
    var east = entries.stream().mapToDouble(Entry::east).summaryStatistics();
    var north = entries.stream().mapToDouble(Entry::north).summaryStatistics();
    Rectangle pace = new Rectangle(east.getMin(), north.getMin(), east.getMax(), north.getMax());
    int sum = entries.stream().mapToInt(Entry::weight).sum();
    return entries.size() <= LEAF_SIZE
        ? new Node(box, pace, sum, List.of(), List.copyOf(entries))
        : new Node(
            box, pace, sum, cut(entries, CUTS_PER_LEVEL).map(this::pack).toList(), List.of());
  }

  private Stream<List<Entry>> cut(List<Entry> entries, int cuts) {
    if (cuts == 0 || entries.size() <= LEAF_SIZE) {
      return Stream.of(entries);
    }
    ToDoubleFunction<Entry> widest =
        axes.stream().max(Comparator.comparingDouble(axis -> spread(entries, axis))).orElseThrow();
    entries.sort(Comparator.comparingDouble(widest));
    int middle = entries.size() / 2;
    return Stream.concat(
        cut(entries.subList(0, middle), cuts - 1),
        cut(entries.subList(middle, entries.size()), cuts - 1));
  }

  private static double spread(List<Entry> entries, ToDoubleFunction<Entry> axis) {
    var values = entries.stream().mapToDouble(axis).summaryStatistics();
    return values.getMax() - values.getMin();
  }

  /** One question's walk down the tree. */
  private static final class Search {
    private final Shape shape;
    private final double from;
    private final double to;
    private double enters;
    private double leaves;

    Search(Shape shape, double from, double to) {
      this.shape = shape;
      this.from = from;
      this.to = to;
    }

    void visit(List<Node> nodes, Consumer<Node> inside, Consumer<Entry> near) {
      for (Node node : nodes) {
        if (!meets(node.box, node.pace)) {
          continue;
        }
        if (staysInside(node.box, node.pace)) {
          inside.accept(node);
        } else {
          node.entries.forEach(near);
          visit(node.children, inside, near);
        }
      }
    }

    /** Each side of the growing box is past the target's far side for a half-line of time. */
    private boolean meets(Box box, Rectangle pace) {
      Rectangle target = shape.envelope();
      enters = from;
      leaves = to;
      keepWhile(box.west() - target.east(), pace.west());
      keepWhile(box.south() - target.north(), pace.south());
      keepWhile(target.west() - box.east(), -pace.east());
      keepWhile(target.south() - box.north(), -pace.north());
      return enters <= leaves;
    }

    /** Keeps the times at which {@code gap + growth * time} is not positive. */
    private void keepWhile(double gap, double growth) {
      if (growth > 0) {
        leaves = Math.min(leaves, (MARGIN - gap) / growth);
      } else if (growth < 0) {
        enters = Math.max(enters, (MARGIN - gap) / growth);
      } else if (gap > MARGIN) {
        leaves = Double.NEGATIVE_INFINITY;
      }
    }

    private boolean staysInside(Box box, Rectangle pace) {
      return enters == from
          && leaves == to
          && shape.share(
                  box.west() + Math.min(pace.west() * from, pace.west() * to),
                  box.south() + Math.min(pace.south() * from, pace.south() * to),
                  box.east() + Math.max(pace.east() * from, pace.east() * to),
                  box.north() + Math.max(pace.north() * from, pace.north() * to))
              == Share.WHOLE;
    }
  }
}
