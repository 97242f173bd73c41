package throng.index.prediction;

import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.OutlineBand;
import throng.index.geometry.OverlapTimes;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Box;

/**
 * Sums moving objects for a run of future epochs at once. An index hands it each object that may
 * come near the area, once, and it measures the object only at the steps when it is on the outline.
 * Steps are epochs after the objects' own.
 */
public final class TrajectorySum {
  /** An object that is near the area for no more steps than this is measured at each. */
  private static final int SHORT_RUN = 3;

  private final Shape shape;
  private final int first;
  private final int last;

  private final OutlineCrossings crossings;

  /** By step from {@code first}: what the objects that are measured add. */
  private final long[] count;

  private final int[] min;
  private final int[] max;

  /** By step from {@code first}: the change in weight that is known to be wholly inside. */
  private final int[] whole;

  private final Counts still = new Counts(0, 1);

  /** How far the class that is aimed at goes at each step. */
  private double east;

  private double north;

  public TrajectorySum(Area area, int first, int steps) {

    shape = area.shape();
    this.first = first;
    last = first + steps - 1;

    crossings = new OutlineCrossings(steps == 1 ? new OutlineBand[0] : area.bands(), first, last);
    count = new long[steps];
    min = new int[steps];
    max = new int[steps];
    whole = new int[steps + 1];
  }

  /**
   * Gets ready for objects of one motion class that lie within a box.
   *
   * @param overlap of that class with the area's envelope, over this sum's steps
   * @return whether they are sure to stay wholly inside
   */
  public boolean aim(OverlapTimes overlap, Box around) {
    east = overlap.stepEast();
    north = overlap.stepNorth();
    return (isStill() || first == last || !crossings.aim(around, east, north))
        && shareAt(first, around.west(), around.south(), around.east(), around.north())
            == Share.WHOLE;
  }

  /** Adds an object of those {@linkplain #aim aimed} at, given its region at the reference time. */
  public void add(OverlapTimes overlap, double w, double s, double e, double n, int weight) {
    if (!overlap.meets(w, s, e, n)) {
      return;
    }
    int from = overlap.firstStep();
    int to = overlap.lastStep();
    if (isStill()) {
      still.addObject(0, weight, shape.share(w, s, e, n));
    } else if (to - from < SHORT_RUN) {
      measure(w, s, e, n, weight, from, to);
    } else {
      addPath(w, s, e, n, weight, from, to);
    }
  }

  /** Adds weight that is wholly inside at every step. */
  public void addInside(int weight) {
    addWhole(weight, first, last);
  }

  /** Adds the first step's sum to the first epoch of the counts, and so on. */
  public void addTo(Counts into) {
    long inside = 0;
    for (int i = 0; i < count.length; i++) {
      inside += whole[i];
      into.add(
          into.first() + i,
          still.fixedCount(0) + count[i] + inside * Share.WHOLE,
          still.min(0) + min[i] + inside,
          still.max(0) + max[i] + inside);
    }
  }

  private boolean isStill() {
    return east == 0 && north == 0;
  }

  /**
   * Measures an object only while it crosses the outline. Between crossings it is wholly inside or
   * wholly outside, and one step tells which. It is outside before {@code from} and after {@code
   * to}.
   */
  private void addPath(double w, double s, double e, double n, int weight, int from, int to) {
    int found = crossings.find(w, s, e, n);
    int step = from;
    for (int i = 0; i < found; i++) {
      int meets = crossings.firstStep(i);
      if (meets > step && (i > 0 || from == first) && shareAt(step, w, s, e, n) == Share.WHOLE) {
        addWhole(weight, step, meets - 1);
      }
      step = Math.max(step, meets);
      measure(w, s, e, n, weight, step, crossings.lastStep(i));
      step = Math.max(step, crossings.lastStep(i) + 1);
    }
    if (step <= to && to == last && shareAt(step, w, s, e, n) == Share.WHOLE) {
      addWhole(weight, step, last);
    }
  }

  private void measure(double w, double s, double e, double n, int weight, int from, int to) {
    for (int step = from; step <= to; step++) {
      long share = shareAt(step, w, s, e, n);
      count[step - first] += weight * Share.count(share);
      min[step - first] += weight * Share.min(share);
      max[step - first] += weight * Share.max(share);
    }
  }

  private long shareAt(int step, double w, double s, double e, double n) {
    double dx = east * step;
    double dy = north * step;
    return shape.share(w + dx, s + dy, e + dx, n + dy);
  }

  private void addWhole(int weight, int from, int to) {
    whole[from - first] += weight;
    whole[to - first + 1] -= weight;
  }
}
