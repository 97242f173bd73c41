package throng.index.places;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * How many phones will be at a named place, from its stored numbers up to the newest epoch.
 *
 * <p>A place's counts are sharp enough to show a trend within a minute. That trend is carried on if
 * it stands clear of how rough the count has lately been; trains make it rough. Otherwise the last
 * five minutes' trend is, if it stands clear of chance and the last minute agrees. Then each
 * earlier day has a say, as far as it looked like today. {@code journal/named-places.md} tells how
 * the constants were fitted.
 */
public final class PlaceForecast {
  private static final List<Integer> DAYS_BACK = List.of(1, 7);

  /** Roughness is a high quantile of how the change in one minute differs from the next. */
  private static final int ROUGH_MINUTES = 15;

  private static final double ROUGH_QUANTILE = 0.7;

  // In units of the roughness.
  private static final double CLEAR = 4.7;
  private static final double DISAGREES = 1.1;

  /** Chance moves a count of n about as it would n + this many, because of the holdback. */
  private static final double NOISE_PHONES = 500;

  private static final double SLOW_CHANCE = 7.6;
  private static final double SLOW_GAIN = 0.9;
  private static final double GROWING_GAIN = 1.1;

  /** Past this a trend has no more to say. */
  private static final double FURTHEST_MINUTES = 15;

  /** Two days whose counts differ by this share, beyond chance, are half alike. */
  private static final double LIKENESS_SHARE = 0.06;

  // The error's variance for each phone, and its deviation as shares of the change that is
  // expected, of the count for each minute ahead, and of the roughness after five minutes.
  private static final double ERROR_CHANCE = 0.8;
  private static final double ERROR_OF_CHANGE = 0.55;
  private static final double ERROR_A_MINUTE = 0.0035;
  private static final double ERROR_OF_ROUGHNESS = 1.4;

  /** Of the arrivals that are expected. */
  private static final double ERROR_OF_ARRIVALS = 0.25;

  private record Day(long epochsAgo, double likeness, double level) {}

  private final Epochs epochs;
  private final PlaceHistory history;
  private final long newest;
  private final long minute;
  private final double now;
  private final double roughness;
  private final double level;

  /** Phones an epoch. */
  private final double slope;

  private final List<Day> days = new ArrayList<>();

  public PlaceForecast(Epochs epochs, PlaceHistory history, long newest) {
    this.epochs = epochs;
    this.history = history;
    this.newest = newest;
    minute = minute(epochs);
    now = presentAt(newest);
    roughness = roughness();
    double before = presentAt(newest - epochs.perSlot());
    double fast = orZero(now - presentAt(newest - minute));
    double slow = orZero(now - before);
    double clear = belief(fast, square(CLEAR * roughness));
    double turned = belief(fast - slow * minute / epochs.perSlot(), square(DISAGREES * roughness));
    double steady = SLOW_GAIN * (1 - turned) * belief(slow, SLOW_CHANCE * (now + NOISE_PHONES));
    slope = clear * fast / minute + (1 - clear) * steady * slow / epochs.perSlot();
    // Without a clear trend, half of the last minute's wobble is taken to pass.
    double lately =
        LongStream.range(0, minute)
            .mapToDouble(ago -> orZero(presentAt(newest - ago) + slope * ago - now))
            .sum();
    level = now + (1 - clear) * lately / minute / 2;
    for (int back : DAYS_BACK) {
      long ago = back * day(epochs);
      double then = presentAt(newest - ago);
      double apart = now - then;
      double apartBefore = before - presentAt(newest - ago - epochs.perSlot());
      double distance = Math.sqrt((square(apart) + square(apartBefore)) / 2);
      if (!Double.isNaN(distance)) {
        double tolerance = 2 * (now + NOISE_PHONES) + square(LIKENESS_SHARE * now);
        days.add(new Day(ago, 1 - belief(distance, tolerance), then));
      }
    }
  }

  /** The epochs that forecasts of those before {@code until} read. Any may be missing. */
  public static RangeSet<Long> reads(Epochs epochs, long newest, long until) {
    long minute = minute(epochs);
    RangeSet<Long> reads = TreeRangeSet.create();
    reads.add(Range.closedOpen(newest - (ROUGH_MINUTES + 2) * minute, newest + 1));
    for (int back : DAYS_BACK) {
      long then = newest - back * day(epochs);
      long end = Math.min(newest, then + Math.max(0, until - newest)) + 1;
      reads.add(Range.closedOpen(then - epochs.perSlot() - minute, end));
    }
    return reads;
  }

  /** How many earlier days had data to compare with today's. */
  public int earlierDays() {
    return days.size();
  }

  /** The phones present in the newest epoch or a later one; null if that epoch's count is blank. */
  public @Nullable Approximation present(long epoch) {
    PlaceSample sample = history.last(newest, newest + 1);
    Approximation known = sample == null ? null : PlaceAnswers.present(sample).estimate();
    if (sample == null || known == null || epoch <= newest) {
      return known;
    }
    double minutes = (epoch - newest) * epochs.lengthMillis() / 60_000.0;
    double change = slope * (epoch - newest) * Math.min(1, FURTHEST_MINUTES / minutes);
    double byTrend = Math.max(0, level + change * (change > 0 ? GROWING_GAIN : 1));
    double sum = 0;
    double weight = 0;
    for (Day day : days) {
      double then = presentAt(epoch - day.epochsAgo) - day.level;
      if (!Double.isNaN(then)) {
        sum += day.likeness * (level + then * belief(then, SLOW_CHANCE * (now + NOISE_PHONES)));
        weight += day.likeness;
      }
    }
    double value = Math.max(0, weight >= 1 ? sum / weight : sum + (1 - weight) * byTrend);
    double variance =
        square(sample.present().spec().sd())
            + ERROR_CHANCE * now
            + square(ERROR_OF_CHANGE * (value - now))
            + square(ERROR_A_MINUTE * minutes * now)
            + square(ERROR_OF_ROUGHNESS * roughness) * Math.sqrt(minutes / 5);
    return new Approximation(value, Math.sqrt(variance));
  }

  /**
   * The different phones in the epochs {@code [from, to)}, none of them before the newest: those
   * who will be there at first, and arrivals at the last five minutes' rate.
   */
  public @Nullable Approximation visitors(long from, long to) {
    Approximation first = present(from);
    PlaceSample last = history.last(newest, newest + 1);
    PlaceSample before = history.first(newest - epochs.perSlot(), newest);
    if (first == null || last == null || before == null) {
      return first;
    }
    double came = new VisitFlow(epochs, history).arrivals(before, last) / last.admitted();
    double arrivals = Math.max(0, came) * (to - 1 - from) / (newest - before.epoch());
    return first.plus(new Approximation(arrivals, ERROR_OF_ARRIVALS * arrivals));
  }

  /** With too little history to tell, it is what chance would make it. */
  private double roughness() {
    double[] turns =
        IntStream.range(0, ROUGH_MINUTES)
            .mapToLong(ago -> newest - (ago + 1) * minute)
            .mapToDouble(at -> presentAt(at - minute) - 2 * presentAt(at) + presentAt(at + minute))
            .filter(Double::isFinite)
            .map(Math::abs)
            .sorted()
            .toArray();
    return turns.length < ROUGH_MINUTES / 2
        ? Math.sqrt(now + NOISE_PHONES) / 2
        : turns[(int) (ROUGH_QUANTILE * turns.length)];
  }

  /** By the newest sample of the minute up to an epoch, or NaN. */
  private double presentAt(long epoch) {
    PlaceSample sample = history.last(epoch - minute + 1, Math.min(epoch, newest) + 1);
    return sample == null ? Double.NaN : sample.present().expected() / sample.admitted();
  }

  /** From 0 for a change well within chance, to 1 for one far beyond it. */
  private static double belief(double change, double chanceSquared) {
    return square(square(change)) / (square(square(change)) + square(chanceSquared) + 1);
  }

  private static long minute(Epochs epochs) {
    return Math.max(1, 60_000 / epochs.lengthMillis());
  }

  private static long day(Epochs epochs) {
    return (long) Epochs.SLOTS_PER_DAY * epochs.perSlot();
  }

  private static double orZero(double value) {
    return Double.isNaN(value) ? 0 : value;
  }

  private static double square(double value) {
    return value * value;
  }
}
