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
 * <p>It starts from the newest estimate. A change that stands clear of chance is carried on: a
 * crowd that grows keeps its trend, and one that shrinks mostly follows its vectors out. Then each
 * earlier day has a say, as far as it looked like today. {@code docs/accuracy.md} has the errors,
 * and {@code journal/forecast.md} how the constants were fitted.
 */
public final class Forecast {
  /** Yesterday, and the same day last week. */
  public static final List<Integer> DAYS_BACK = List.of(1, 7);

  private static final long TREND_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** The far horizon, in lengths of the trend. Past it the trend has no more to say. */
  public static final int FAR = 3;

  private static final Weights GROWING_NEAR = new Weights(1.2, 0.2);
  private static final Weights GROWING_FAR = new Weights(3.2, 0.45);
  private static final Weights SHRINKING_NEAR = new Weights(0.75, 0.25);
  private static final Weights SHRINKING_FAR = new Weights(3, 0.9);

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

  // What the error grows by: a variance for each person, once people have had time to come and go;
  // a share of the change foreseen; and a share of the crowd, by the root of the trends ahead.
  private static final double CHURN = 1;
  private static final double CHANGE_ERROR = 1;
  private static final double DRIFT_ERROR = 0.018;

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
   */
  private record Day(long epochsAgo, double likeness, double level) {}

  private final long newest;
  private final long near;
  private final LongToDoubleFunction stored;
  private final double now;
  private final double nowSd;
  private final boolean hasTrend;
  private final double nearChange;
  private final double farChange;
  private final List<Day> days = new ArrayList<>();

  /**
   * A forecast from the newest epoch.
   *
   * @param present the area's estimate in that epoch
   * @param stored its estimate in an earlier one, or NaN. It is asked about the epoch {@link
   *     #trendEpochs} before the newest, and about that, the newest and the forecast epochs on each
   *     of the {@link #DAYS_BACK}.
   * @param straight how much straight lines change its count by a later epoch
   */
  public Forecast(
      Epochs epochs,
      long newest,
      Approximation present,
      LongToDoubleFunction stored,
      LongToDoubleFunction straight) {
    this.newest = newest;
    this.stored = stored;
    near = trendEpochs(epochs);
    now = present.value();
    nowSd = present.sd();
    double before = stored.applyAsDouble(newest - near);
    hasTrend = !Double.isNaN(before);
    double trend = hasTrend ? now - before : 0;
    double flow = straight.applyAsDouble(newest + near);
    double farFlow = straight.applyAsDouble(newest + FAR * near);
    double exodus = trend > 0 ? 0 : Math.max(0, -farFlow - USUAL_OUTFLOW * now);
    double evidence = square(trend) + EXODUS_EVIDENCE * square(exodus);
    double belief = share(square(evidence), square(TREND_CHANCE * now + 1));
    nearChange = belief * (trend > 0 ? GROWING_NEAR : SHRINKING_NEAR).change(trend, flow);
    farChange = belief * (trend > 0 ? GROWING_FAR : SHRINKING_FAR).change(trend, farFlow);

    double tolerance = LIKENESS_CHANCE * now + square(LIKENESS_SHARE * now) + 1;
    for (int back : DAYS_BACK) {
      long ago = back * dayEpochs(epochs);
      double then = stored.applyAsDouble(newest - ago);
      double thenBefore = stored.applyAsDouble(newest - ago - near);
      double distance = (square(now - then) + square(before - thenBefore)) / 2;
      if (!Double.isNaN(distance)) {
        days.add(new Day(ago, share(square(tolerance), square(distance)), (now + then) / 2));
      }
    }
  }

  /** Whether the epoch that the trend starts from was there. Without it only vectors have a say. */
  public boolean hasTrend() {
    return hasTrend;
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

  /** The people expected in an epoch after the newest. */
  public double count(long epoch) {
    double sum = 0;
    double weight = 0;
    for (Day day : days) {
      double change = stored.applyAsDouble(epoch - day.epochsAgo) - day.level;
      if (!Double.isNaN(change)) {
        sum += day.likeness * (now + change * share(square(change), DAY_CHANCE * now + 1));
        weight += day.likeness;
      }
    }
    return Math.max(0, weight >= 1 ? sum / weight : sum + (1 - weight) * byTrend(epoch));
  }

  /** As {@link #count}, with an error that grows with time and with the change foreseen. */
  public Approximation estimate(long epoch) {
    double count = count(epoch);
    double ahead = (double) (epoch - newest) / near;
    double variance =
        square(nowSd)
            + Math.min(ahead, 1) * CHURN * now
            + square(CHANGE_ERROR * (count - now))
            + ahead * square(DRIFT_ERROR * now);
    return new Approximation(count, Math.sqrt(variance));
  }

  private double byTrend(long epoch) {
    double ahead = Math.min(FAR, (double) (epoch - newest) / near);
    double change =
        ahead <= 1
            ? ahead * nearChange
            : nearChange + (farChange - nearChange) * (ahead - 1) / (FAR - 1);
    return Math.max(0, now + change);
  }

  private static double share(double part, double other) {
    return part / (part + other);
  }

  private static double square(double value) {
    return value * value;
  }
}
