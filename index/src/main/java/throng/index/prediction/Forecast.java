package throng.index.prediction;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongToDoubleFunction;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * An estimate of how many people will be in an area, from its stored epochs alone. Straight lines
 * can't know that people stop, turn or have yet to set out; this does, roughly.
 *
 * <p>It starts from the newest estimate. A trend that stands clear of chance is carried on: a crowd
 * that grows keeps its trend, and one that shrinks mostly follows its vectors out. Then each
 * earlier day has a say, as far as it looked like today. {@code docs/accuracy.md} has the errors,
 * and {@code journal/forecast.md} how the constants were fitted.
 */
public final class Forecast {
  /** Yesterday, and the same day last week. */
  public static final List<Integer> DAYS_BACK = List.of(1, 7);

  /** A larger loss of reports may have fallen far more on some areas than on others. */
  public static final double LEAST_REACHED = 0.875;

  private static final long TREND_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** The far horizon, in lengths of the trend. Past it the trend has no more to say. */
  public static final int FAR = 3;

  private static final Weights GROWING_NEAR = new Weights(1.1, 0.2);
  private static final Weights GROWING_FAR = new Weights(3, 0.45);
  private static final Weights SHRINKING_NEAR = new Weights(0.75, 0.25);
  private static final Weights SHRINKING_FAR = new Weights(3, 0.8);

  // Chance moves a count of n by about the root of n, so squares are compared with multiples of n.
  private static final double TREND_CHANCE = 44;
  private static final double DAY_CHANCE = 5;
  private static final double LIKENESS_CHANCE = 2;

  /** Two days whose counts differ by this share, beyond chance, are half alike. */
  private static final double LIKENESS_SHARE = 0.06;

  /**
   * Straight lines empty any busy area a little. More than this share is a crowd on its way out.
   */
  private static final double USUAL_OUTFLOW = 0.17;

  private static final double EXODUS_EVIDENCE = 10;

  // In ordinary traffic, vectors take out up to this share of those who come, and so many more.
  private static final double USUAL_IMBALANCE = 0.45;
  private static final double FEW_LEAVING = 40;

  /** For each who is seen to leave so many may, since some keep no vector and more will set out. */
  private static final double FOLLOWERS = 3.5;

  // What the error grows by: a variance for each person, once people have had time to come and go;
  // a share of the change foreseen; and a share of the crowd, by the root of the trends ahead.
  private static final double CHURN = 1;
  private static final double CHANGE_ERROR = 1.35;
  private static final double DRIFT_ERROR = 0.012;

  /**
   * The change to expect for each person of the recent trend, and of the straight lines' change.
   */
  private record Weights(double trend, double flow) {
    double change(double recent, double straight) {
      return trend * recent + flow * straight;
    }
  }

  /**
   * An earlier day.
   *
   * @param likeness from 0 to 1
   * @param level what its later counts are compared with: half of a difference between two days is
   *     taken to last, and half to be chance
   * @param firstStep from this epoch of today on, it only widens the range
   */
  private record Day(long epochsAgo, double likeness, double level, long firstStep) {}

  /** The changes expected by the two horizons. */
  private record Changes(double near, double far) {
    double after(double trends) {
      double ahead = Math.min(FAR, trends);
      return ahead <= 1 ? ahead * near : near + (far - near) * (ahead - 1) / (FAR - 1);
    }
  }

  private final long newest;
  private final long near;
  private final Course stored;
  private final StraightLines straight;
  private final Approximation present;
  private final double now;
  private final boolean hasTrend;
  private final Changes expected;

  /** How sure it is that the growth which those carry on has just ended. */
  private final double stopped;

  private final Gathering gathering;

  /** If what looks like a step was the start of a trend. */
  private final Changes possible;

  /** What came and went at once may do so again. */
  private final double swing;

  /** Those whom vectors take out in a trend's length, if hardly anybody comes the other way. */
  private final double leaving;

  private final List<Day> days = new ArrayList<>();

  /**
   * A forecast from the newest epoch, of those before {@code until}.
   *
   * @param present the area's estimate in the newest epoch
   * @param earlier its estimate in an earlier one, or NaN. It is asked about the last {@link
   *     #trendEpochs}, and about those and the forecast epochs on each of the {@link #DAYS_BACK}.
   * @param fewest the lowest of its estimates now and in the {@link Gathering#earlierEpochs}
   * @param entering how many have lately come in a trend's length
   */
  public Forecast(
      Approximation present,
      LongToDoubleFunction earlier,
      double fewest,
      double entering,
      StraightLines straight,
      long until) {
    Epochs epochs = straight.epochs();
    this.present = present;
    this.straight = straight;
    newest = straight.newest();
    near = trendEpochs(epochs);
    now = present.value();
    stored = new Course(epochs, epoch -> epoch == newest ? now : earlier.applyAsDouble(epoch));
    double before = stored.at(newest - near);
    double trend = stored.trend(newest - near, newest);
    hasTrend = !Double.isNaN(before);
    expected = changes(trend);
    stopped = stored.stopped(trend / near, newest);
    double growing = Course.belief(Math.max(0, trend), TREND_CHANCE * now) * (1 - stopped);
    gathering = Gathering.of(now, fewest, growing);
    double latest = now - stored.at(Course.part(newest - near, newest, Course.PARTS - 1));
    possible = Double.isNaN(latest) ? expected : changes(latest * Course.PARTS);
    double outflow = Math.max(0, -straight.change(newest + near));
    leaving = outflow * Course.belief(outflow, square(USUAL_IMBALANCE * entering + FEW_LEAVING));
    double step = hasTrend ? now - before - trend : 0;
    swing = step * Course.belief(step, TREND_CHANCE * now);

    double tolerance = LIKENESS_CHANCE * now + square(LIKENESS_SHARE * now) + 1;
    for (int back : DAYS_BACK) {
      long ago = back * dayEpochs(epochs);
      double then = stored.at(newest - ago);
      double thenBefore = stored.at(newest - ago - near);
      double distance = (square(now - then) + square(before - thenBefore)) / 2;
      if (!Double.isNaN(distance)) {
        days.add(
            new Day(
                ago,
                share(square(tolerance), square(distance)),
                (now + then) / 2,
                stored.firstStep(newest - ago, until - ago) + ago));
      }
    }
  }

  private Changes changes(double trend) {
    double flow = straight.change(newest + near);
    double farFlow = straight.change(newest + FAR * near);
    double exodus = trend > 0 ? 0 : Math.max(0, -farFlow - USUAL_OUTFLOW * now);
    double evidence = Math.sqrt(square(trend) + EXODUS_EVIDENCE * square(exodus));
    double belief = Course.belief(evidence, TREND_CHANCE * now);
    return new Changes(
        belief * (trend > 0 ? GROWING_NEAR : SHRINKING_NEAR).change(trend, flow),
        belief * (trend > 0 ? GROWING_FAR : SHRINKING_FAR).change(trend, farFlow));
  }

  /** Whether the epoch that the trend starts from was there. Without it only vectors have a say. */
  public boolean hasTrend() {
    return hasTrend;
  }

  /** Whether an epoch that reached this share of an area's phones may be compared with others. */
  public static boolean isWhole(double reached) {
    return reached >= LEAST_REACHED;
  }

  /** The length of the trend. */
  public static long trendEpochs(Epochs epochs) {
    return TREND_MILLIS / epochs.lengthMillis();
  }

  public static long dayEpochs(Epochs epochs) {
    return DAY_MILLIS / epochs.lengthMillis();
  }

  /** How many of the {@link #DAYS_BACK} had data to compare with today's. */
  public int earlierDays() {
    return days.size();
  }

  /**
   * The people expected in an epoch after the newest. The range grows with time and with the change
   * foreseen, and always holds that of the same as now.
   */
  public Approximation estimate(long epoch) {
    double ahead = (double) (epoch - newest) / near;
    Approximation same =
        present.blurred(
            Math.sqrt(Math.min(ahead, 1) * CHURN * now + ahead * square(DRIFT_ERROR * now)));
    Approximation range =
        same.holding(Math.min(straight.total(), now + possible.after(ahead))).holding(now - swing);
    range = range.holding(now - FOLLOWERS * leaving * Math.min(FAR, ahead));
    range = gathering.mayLeave(range, (epoch - newest) * straight.epochs().lengthMillis());
    double sum = 0;
    double weight = 0;
    for (Day day : days) {
      double change = stored.at(epoch - day.epochsAgo) - day.level;
      if (!Double.isNaN(change)) {
        change *= share(square(change), DAY_CHANCE * now + 1);
        range = range.holding(now + day.likeness * change);
        if (epoch < day.firstStep) {
          sum += day.likeness * change;
          weight += day.likeness;
        }
      }
    }
    double byTrend = Math.max(0, 1 - weight) * expected.after(ahead);
    double change = Math.max(-now, sum / Math.max(1, weight) + byTrend);
    // Growth that has stopped may only have paused.
    double value = Math.max(0, now + change - stopped * Math.max(0, byTrend));
    return straight.applyTo(Course.changed(range, change, CHANGE_ERROR).at(value), epoch);
  }

  private static double share(double part, double other) {
    return part / (part + other);
  }

  private static double square(double value) {
    return value * value;
  }
}
