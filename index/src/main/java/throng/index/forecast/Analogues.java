package throng.index.forecast;

import static throng.index.forecast.Rows.orZero;

import java.util.Arrays;

/** The earlier moments that were most like one moment, and what they say of the hour after it. */
final class Analogues {
  /** The signals of a change: the analogues' own, two trends, and two for each of two profiles. */
  static final int SIGNALS = 7;

  // It takes the nearest so many, and fewer while there are only a few days.
  private static final int MOST = SmallMedian.MOST;
  private static final int PER_DAY = 3;

  /** An analogue is at most so many times as far as the nearest, and so much more. */
  private static final double FURTHER = 4;

  private static final double NEAR_ENOUGH = 50;

  /** What being another weekday adds to a distance, which is in squared roots. */
  private static final float OTHER_WEEKDAY = 4;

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
      int ago, Days days, int week, int window, float[] unlike, double[] weekly, double[] daily) {
    static Others of(int ago, Days days, int week, int window) {
      float[] unlike = new float[days.size()];
      for (int day = 0; day < unlike.length; day++) {
        int apart = days.ago(day) - ago;
        unlike[day] = apart == 0 ? Float.NaN : apart % week == 0 ? 0 : OTHER_WEEKDAY;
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
        double sum = 0;
        int known = 0;
        for (int day : some) {
          sum += orZero(days.root(slot, day));
          known += Float.isNaN(days.root(slot, day)) ? 0 : 1;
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

  private final Nearest nearest;
  private final int found;
  private final double[] levels;
  private final double[] scratch;
  private final SmallMedian medians = new SmallMedian();
  private final double mismatch;

  Analogues(Others others, Moment moment) {
    this.others = others;
    this.moment = moment;
    int wanted = Math.min(MOST, PER_DAY * (others.days.size() - (others.ago == 0 ? 0 : 1)));
    Days days = others.days.later(moment.position() - Math.floor(moment.position()));
    nearest = new Nearest(days, others.unlike, moment, others.window, wanted);
    // On a steep slope only a few moments are alike, and the others would outvote them.
    nearest.keepWithin(FURTHER, NEAR_ENOUGH);
    found = nearest.size();
    levels = new double[found];
    for (int i = 0; i < found; i++) {
      levels[i] = nearest.root(i, 0);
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
  double riseLeftIfAhead(double reach) {
    double lead = moment.level() - medians.of(levels, found);
    if (!(lead > 0)) {
      return 0;
    }
    int known = changesBy((int) Math.ceil(Math.min(Vectors.FAR, reach)));
    return Math.max(0, orZero(medians.of(scratch, known)) - lead);
  }

  /** The most slots ahead that any of them has a count for, up to an hour. */
  double reach() {
    for (int slots = Experience.HORIZONS; slots > 0; slots--) {
      if (changes(slots) > 0) {
        return slots;
      }
      if (changesBy(slots) > 0) {
        return slots - (moment.position() - Math.floor(moment.position()));
      }
    }
    return 0;
  }

  /** For so many slots ahead, or for the last mark before then if the rows end there. */
  Outlook outlook(int slots) {
    int known = changesBy(slots);
    double median = medians.of(scratch, known);
    double disagreement = 0;
    double greatest = Double.NEGATIVE_INFINITY;
    double second = Double.NEGATIVE_INFINITY;
    for (int i = 0; i < known; i++) {
      second = Math.max(second, Math.min(greatest, scratch[i]));
      greatest = Math.max(greatest, scratch[i]);
      disagreement += Math.abs(scratch[i] - median);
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
            : LEAST_SPREAD
                + disagreement / known
                + SPREAD_OF_MISMATCH * Math.sqrt(slots / 3.0) * mismatch,
        known < FEWEST_TO_REPEAT ? Double.NEGATIVE_INFINITY : second);
  }

  /** Puts in {@link #scratch} the change of each that reaches so far, and gives how many do. */
  private int changes(int slots) {
    int known = 0;
    for (int i = 0; i < found; i++) {
      scratch[known] = nearest.root(i, slots) - levels[i];
      known += Double.isNaN(scratch[known]) ? 0 : 1;
    }
    return known;
  }

  /** The same, but up to the last mark before then if none reaches so far. */
  private int changesBy(int slots) {
    int known = changes(slots);
    if (known > 0) {
      return known;
    }
    for (int i = 0; i < found; i++) {
      scratch[known] = nearest.rootIn(others.days, i, slots) - levels[i];
      known += Double.isNaN(scratch[known]) ? 0 : 1;
    }
    return known;
  }
}
