package throng.index.forecast;

import static throng.index.forecast.Rows.orZero;
import static throng.index.forecast.Rows.square;

import java.util.Arrays;

/** The earlier moments that were most like one moment, and what they say of the hour after it. */
final class Analogues {
  /** The signals of a change: the analogues' own, two trends, and two for each of two profiles. */
  static final int SIGNALS = 7;

  // It takes the nearest so many, and fewer while there are only a few days.
  private static final int MOST = SmallMedian.MOST;
  private static final int PER_DAY = 3;

  /** Being so many slots earlier or later in the day is as unlike as a difference of 1 in roots. */
  private static final double SLOTS_APART = 2;

  /** An analogue is at most so many times as far as the nearest, and so much more. */
  private static final double FURTHER = 4;

  private static final double NEAR_ENOUGH = 50;

  /** What being another weekday adds to a distance, which is in squared roots. */
  private static final double OTHER_WEEKDAY = 4;

  private static final int WEEKS_IN_PROFILE = 4;
  private static final int DAYS_IN_PROFILE = 7;

  /** Among fewer, two are likely to be of one day. */
  private static final int FEWEST_TO_REPEAT = 10;

  private static final double LEAST_SPREAD = 0.3;
  private static final double SPREAD_OF_MISMATCH = 0.2;

  /**
   * The days that one day is compared with. Events are all of a kind, so their weekdays have no
   * say.
   *
   * @param window how many slots earlier or later in its day an analogue may be
   * @param unlike what each day adds to a distance; NaN for the day itself
   * @param weekly the mean of the nearest on the same weekday
   * @param daily the mean of the nearest
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Others(
      int ago, Days days, int week, int window, double[] unlike, double[] weekly, double[] daily) {
    static Others of(int ago, Days days, int week, int window) {
      double[] unlike = new double[days.size()];
      for (int day = 0; day < unlike.length; day++) {
        int apart = days.ago(day) - ago;
        unlike[day] = apart == 0 ? Double.NaN : apart % week == 0 ? 0 : OTHER_WEEKDAY;
      }
      return new Others(
          ago,
          days,
          week,
          window,
          unlike,
          mean(days, nearest(days, ago, week, WEEKS_IN_PROFILE)),
          mean(days, nearest(days, ago, 1, DAYS_IN_PROFILE)));
    }

    /** The same days, as one of them is compared with. */
    Others than(int itsAgo) {
      return of(itsAgo, days, week, window);
    }

    /** The nearest of the days that are a whole number of steps away. Of two, the later is. */
    private static int[] nearest(Days days, int ago, int step, int most) {
      int earlier = 0;
      while (earlier < days.size() && days.ago(earlier) <= ago) {
        earlier++;
      }
      int later = earlier - 1;
      int[] nearest = new int[most];
      int found = 0;
      while (found < most && (later >= 0 || earlier < days.size())) {
        boolean isLater =
            earlier == days.size()
                || (later >= 0 && ago - days.ago(later) <= days.ago(earlier) - ago);
        int day = isLater ? later-- : earlier++;
        if (days.ago(day) != ago && (days.ago(day) - ago) % step == 0) {
          nearest[found++] = day;
        }
      }
      return Arrays.copyOf(nearest, found);
    }

    private static double[] mean(Days days, int[] some) {
      double[] means = new double[Experience.ROW_LENGTH];
      for (int slot = 0; slot < means.length; slot++) {
        float[] roots = days.column(slot);
        double sum = 0;
        int known = 0;
        for (int day : some) {
          sum += orZero(roots[day]);
          known += Float.isNaN(roots[day]) ? 0 : 1;
        }
        means[slot] = sum / known;
      }
      return means;
    }
  }

  /**
   * What they say of one horizon.
   *
   * @param spread the size of error to expect, up to a factor that past errors give; NaN if no
   *     analogue reaches that far
   * @param repeated the greatest change that two of them reached; minus infinity if they are few
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Outlook(double[] signals, double spread, double repeated) {}

  private final Others others;
  private final Moment moment;

  // The moment is so far into this slot.
  private final int slot;
  private final double share;

  // The nearest so far, in order. Of two that are as near, the one found first stays.
  private final double[] distances;

  /** Each is its slot in the high half, and its day in the low. */
  private final int[] moments;

  private int found;

  /** An analogue has to be nearer than this to get in. */
  private double furthest = Double.POSITIVE_INFINITY;

  private final double[] levels;
  private final double[] scratch;
  private final SmallMedian medians = new SmallMedian();
  private final double mismatch;

  Analogues(Others others, Moment moment) {
    this.others = others;
    this.moment = moment;
    slot = (int) Math.floor(moment.position());
    share = moment.position() - slot;
    int wanted = Math.min(MOST, PER_DAY * (others.days.size() - (others.ago == 0 ? 0 : 1)));
    distances = new double[wanted];
    moments = new int[wanted];
    search(0);
    for (int apart = 1; apart <= others.window && square(apart / SLOTS_APART) < furthest; apart++) {
      search(-apart);
      search(apart);
    }
    // On a steep slope only a few moments are alike, and the others would outvote them.
    while (found > 1 && distances[found - 1] > FURTHER * distances[0] + NEAR_ENOUGH) {
      found--;
    }
    levels = new double[found];
    for (int i = 0; i < found; i++) {
      levels[i] = at(i, 0);
    }
    scratch = new double[found];
    mismatch =
        Math.abs(moment.level() - medians.of(levels, found))
            + orZero(Math.abs(moment.in15() + medians.of(scratch, changes(-3))))
            + orZero(Math.abs(moment.in60() + medians.of(scratch, changes(-12))));
  }

  /** How unlike the moment they are, in roots; NaN if there are none. */
  double mismatch() {
    return mismatch;
  }

  /** From 0 to 1, and a half if the mismatch is so large. */
  double likeness(double tolerance) {
    return Double.isNaN(mismatch) ? 0 : 1 - Course.belief(mismatch, tolerance);
  }

  /** If the moment has more people than they had, how far they soon rose beyond it, in roots. */
  double riseLeftIfAhead() {
    double lead = moment.level() - medians.of(levels, found);
    return lead > 0 ? Math.max(0, orZero(medians.of(scratch, changes(Vectors.FAR))) - lead) : 0;
  }

  /** For so many slots ahead. */
  Outlook outlook(int slots) {
    int known = changes(slots);
    double median = medians.of(scratch, known);
    double disagreement = 0;
    double greatest = Double.NEGATIVE_INFINITY;
    double second = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < known; i++) {
      second = Math.max(second, Math.min(greatest, scratch[i]));
      greatest = Math.max(greatest, scratch[i]);
      disagreement += Math.abs(scratch[i] - median) / known;
    }
    double weekly = Rows.at(others.weekly, moment.position());
    double daily = Rows.at(others.daily, moment.position());
    double[] signals = {
      median,
      moment.in5(),
      moment.in15(),
      Rows.at(others.weekly, moment.position() + slots) - weekly,
      weekly - moment.level(),
      Rows.at(others.daily, moment.position() + slots) - daily,
      daily - moment.level()
    };
    for (int i = 0; i < signals.length; i++) {
      signals[i] = orZero(signals[i]);
    }
    return new Outlook(
        signals,
        known == 0
            ? Double.NaN
            : LEAST_SPREAD + disagreement + SPREAD_OF_MISMATCH * Math.sqrt(slots / 3.0) * mismatch,
        known < FEWEST_TO_REPEAT ? Double.NEGATIVE_INFINITY : second);
  }

  /**
   * Looks at every day, so many slots later than the moment. A fit spends most of its time here.
   */
  private void search(int offset) {
    int at = slot + offset;
    float[] roots = column(at);
    float[] before15 = column(at - 3);
    float[] before60 = column(at - 12);
    double[] unlike = others.unlike;
    double apart = square(offset / SLOTS_APART);
    for (int day = 0; day < roots.length; day++) {
      double level = roots[day];
      double distance =
          unlike[day]
              + apart
              + square(moment.level() - level)
              + orZero(square(moment.in15() - level + before15[day]))
              + orZero(square(moment.in60() - level + before60[day]));
      if (distance < furthest) {
        add(distance, (at << Short.SIZE) | day);
      }
    }
  }

  /** Each day's root, as far into a slot as the moment is. */
  private float[] column(int at) {
    float[] first = others.days.column(at);
    if (share == 0) {
      return first;
    }
    float[] second = others.days.column(at + 1);
    float[] between = new float[first.length];
    for (int day = 0; day < between.length; day++) {
      between[day] = first[day] + (float) share * (second[day] - first[day]);
    }
    return between;
  }

  private void add(double distance, int itsMoment) {
    found = Math.min(distances.length, found + 1);
    int at = found - 1;
    for (; at > 0 && distances[at - 1] > distance; at--) {
      distances[at] = distances[at - 1];
      moments[at] = moments[at - 1];
    }
    distances[at] = distance;
    moments[at] = itsMoment;
    furthest = found == distances.length ? distances[found - 1] : furthest;
  }

  /** An analogue's root, so many slots after it. */
  private double at(int analogue, int slots) {
    int at = (moments[analogue] >> Short.SIZE) + slots;
    int day = (short) moments[analogue];
    return Rows.between(others.days.column(at)[day], others.days.column(at + 1)[day], share);
  }

  /** Puts in {@link #scratch} the change of each that reaches so far, and gives how many do. */
  private int changes(int slots) {
    int known = 0;
    for (int i = 0; i < found; i++) {
      scratch[known] = at(i, slots) - levels[i];
      known += Double.isNaN(scratch[known]) ? 0 : 1;
    }
    return known;
  }
}
