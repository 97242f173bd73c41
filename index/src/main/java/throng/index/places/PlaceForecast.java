package throng.index.places;

import static throng.index.prediction.Course.NOISE_PHONES;
import static throng.index.prediction.Course.belief;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import throng.index.counts.Approximation;
import throng.index.prediction.Course;
import throng.index.prediction.Forecast;
import throng.index.prediction.Gathering;
import throng.index.prediction.StraightLines;
import throng.model.Epochs;

/**
 * How many phones will be at a named place, from its stored numbers up to the newest epoch.
 *
 * <p>A place's counts are sharp enough to show within a minute that a crowd has begun to leave.
 * That is carried on if it stands clear of how rough the count has lately been; trains make it
 * rough. Otherwise the last five minutes' trend is, if it stands clear of chance and the last
 * minute agrees. Growth always needs those five minutes, since a train takes one to unload. Then
 * each earlier day has a say, as far as it looked like today. {@code journal/named-places.md} tells
 * how the constants were fitted.
 */
public final class PlaceForecast {
  /** A crowd that came and went within so long may come again. */
  private static final int MEMORY_MINUTES = 60;

  /** Roughness is a high quantile of how the change in one minute differs from the next. */
  private static final int ROUGH_MINUTES = 15;

  private static final double ROUGH_QUANTILE = 0.7;

  // In units of the roughness.
  private static final double CLEAR = 4.7;
  private static final double DISAGREES = 1.1;

  private static final double SLOW_CHANCE = 7.6;

  /** The highest and lowest of many counts are further apart by chance than two are. */
  private static final double SWING_CHANCE = 2;

  private static final double SLOW_GAIN = 0.9;
  private static final double GROWING_GAIN = 1.1;

  /** A growing crowd is taken to grow at most so many times as fast as in the last five minutes. */
  private static final double MOST_QUICKENING = 1.5;

  /** A rush hour may go on building, or ebbing, so many times as fast. */
  private static final double MOST_OF_TIDE = 2;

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

  /** Arrivals of so many times their range's reach are half believed. */
  private static final double ARRIVALS_CLEAR = 1.5;

  /** From {@code firstStep} on, it only widens the range. */
  private record Day(long epochsAgo, double likeness, double level, long firstStep) {}

  private final Epochs epochs;
  private final SettledHistory history;
  private final StraightLines straight;
  private final Course course;
  private final PlaceSample sample;
  private final long newest;
  private final long minute;
  private final Approximation present;
  private final double now;
  private final double roughness;
  private final double level;
  private final boolean hasTrend;

  /** Phones an epoch: as expected, and if the last minute's change were to go on. */
  private final double slope;

  private final double latestSlope;

  /** The same for the last quarter of an hour, which shows a slow tide under the trains. */
  private final double tide;

  /** What a fall stops at, if it only undoes a rise. */
  private final double floor;

  /** The range of the same as now, with what has lately come and gone at once. */
  private final Approximation swinging;

  private final Gathering gathering;
  private final List<Day> days = new ArrayList<>();

  /**
   * A forecast of the epochs before {@code until}.
   *
   * @param sample the newest epoch's
   * @param present the estimate for that epoch
   */
  public PlaceForecast(
      SettledHistory history,
      PlaceSample sample,
      Approximation present,
      StraightLines straight,
      long until) {
    this.history = history;
    this.sample = sample;
    this.present = present;
    this.straight = straight;
    epochs = straight.epochs();
    newest = sample.epoch();
    minute = minute(epochs);
    now = present.value();
    course = new Course(epochs, epoch -> epoch == newest ? now : history.present(epoch));
    roughness = roughness();
    long slot = epochs.perSlot();
    hasTrend = !Double.isNaN(course.at(newest - slot));
    double fast = course.trend(newest - minute, newest);
    double latest = orZero(now - course.at(newest - minute));
    double slow = course.trend(newest - slot, newest);
    double sharp = belief(fast, square(CLEAR * roughness));
    double turned = belief(latest - slow * minute / slot, square(DISAGREES * roughness));
    double lasting = belief(slow, SLOW_CHANCE * (now + NOISE_PHONES));
    double pace = Math.min(fast / minute, MOST_QUICKENING * lasting * Math.max(0, slow) / slot);
    slope = sharp * pace + (1 - sharp) * SLOW_GAIN * (1 - turned) * lasting * slow / slot;
    latestSlope = sharp * fast / minute;
    tide = course.trend(newest - ROUGH_MINUTES * minute, newest) / (ROUGH_MINUTES * minute);
    // Without a clear change, half of the last minute's wobble is taken to pass.
    double lately =
        LongStream.range(0, minute)
            .mapToDouble(ago -> orZero(course.at(newest - ago) + slope * ago - now))
            .sum();
    level = now + (1 - belief(latest, square(CLEAR * roughness))) * lately / minute / 2;
    double[] past =
        LongStream.rangeClosed(newest - MEMORY_MINUTES * minute, newest)
            .mapToDouble(course::at)
            .toArray();
    Swings swings = Swings.of(past, (int) (ROUGH_MINUTES * minute));
    double chance = SLOW_CHANCE * (now + NOISE_PHONES);
    floor = Math.min(now, swings.base()) * belief(swings.rise(), SWING_CHANCE * chance);
    double explained = Math.max(0, slope) * ROUGH_MINUTES * minute;
    double undone = Math.max(0, now - swings.base() - MOST_QUICKENING * explained);
    double spike = swings.spike() * belief(swings.spike(), SWING_CHANCE * chance);
    swinging =
        present
            .holding(now - undone * belief(undone, chance))
            .holding(Math.max(now, Math.min(now, swings.base()) + spike));
    double fewest =
        DoubleStream.concat(
                Arrays.stream(past),
                Gathering.earlierEpochs(epochs, newest).mapToDouble(course::at))
            .filter(Double::isFinite)
            .reduce(now, Math::min);
    gathering = Gathering.of(now, fewest, belief(Math.max(0, slope) * slot, chance));
    for (int back : Forecast.DAYS_BACK) {
      long ago = back * Forecast.dayEpochs(epochs);
      double then = course.at(newest - ago);
      double apartBefore = course.at(newest - slot) - course.at(newest - ago - slot);
      double distance = Math.sqrt((square(now - then) + square(apartBefore)) / 2);
      if (!Double.isNaN(distance)) {
        double tolerance = 2 * (now + NOISE_PHONES) + square(LIKENESS_SHARE * now);
        long firstStep = course.firstStep(newest - ago, until - ago) + ago;
        days.add(new Day(ago, 1 - belief(distance, tolerance), then, firstStep));
      }
    }
  }

  /** The epochs that forecasts of those before {@code until} read. Any may be missing. */
  public static RangeSet<Long> reads(Epochs epochs, long minStayMillis, long newest, long until) {
    long settling = throng.model.Place.settlingEpochs(epochs, minStayMillis);
    RangeSet<Long> reads = TreeRangeSet.create();
    reads.add(Range.closedOpen(newest - MEMORY_MINUTES * minute(epochs) - settling, newest + 1));
    Gathering.earlierEpochs(epochs, newest)
        .forEach(epoch -> reads.add(Range.closedOpen(epoch - settling, epoch + 1)));
    for (int back : Forecast.DAYS_BACK) {
      long then = newest - back * Forecast.dayEpochs(epochs);
      long end = Math.min(newest, then + Math.max(0, until - newest)) + 1;
      reads.add(Range.closedOpen(then - epochs.perSlot() - settling, end));
    }
    return reads;
  }

  /** Whether the epoch that the trend starts from was there. */
  public boolean hasTrend() {
    return hasTrend;
  }

  /** How many earlier days had data to compare with today's. */
  public int earlierDays() {
    return days.size();
  }

  /** The phones present in an epoch after the newest. */
  public Approximation estimate(long epoch) {
    double minutes = (epoch - newest) * epochs.lengthMillis() / 60_000.0;
    double ahead = (epoch - newest) * Math.min(1, FURTHEST_MINUTES / minutes);
    double byTrend = Math.max(floor, level + slope * ahead * (slope > 0 ? GROWING_GAIN : 1));
    double variance =
        ERROR_CHANCE * now
            + square(ERROR_A_MINUTE * minutes * now)
            + square(ERROR_OF_ROUGHNESS * roughness) * Math.sqrt(minutes / 5);
    Approximation range =
        present
            .blurred(Math.sqrt(variance))
            .holding(swinging)
            .holding(Math.min(straight.total(), now + latestSlope * ahead))
            .holding(Math.min(straight.total(), now + MOST_OF_TIDE * tide * ahead));
    range = gathering.mayLeave(range, (epoch - newest) * epochs.lengthMillis());
    double sum = 0;
    double weight = 0;
    for (Day day : days) {
      double change = course.at(epoch - day.epochsAgo) - day.level;
      if (!Double.isNaN(change)) {
        change *= belief(change, SLOW_CHANCE * (now + NOISE_PHONES));
        range = range.holding(now + day.likeness * change);
        if (epoch < day.firstStep) {
          sum += day.likeness * (level + change);
          weight += day.likeness;
        }
      }
    }
    double value = Math.max(0, weight >= 1 ? sum / weight : sum + (1 - weight) * byTrend);
    Approximation expected = Course.changed(range, value - now, ERROR_OF_CHANGE);
    // Vectors show who will come, but not who will stay.
    return history.hasMinStay()
        ? straight.widen(expected, epoch)
        : straight.applyTo(expected, epoch);
  }

  /**
   * Those who will come in so many epochs. The last quarter of an hour, or as much of it as is
   * unbroken, is taken in parts: they come at the middle one's rate, and may come at any's.
   */
  public Approximation arrivals(long ahead) {
    PlaceSample first = sample;
    while (first.epoch() > newest - ROUGH_MINUTES * minute) {
      PlaceSample before = history.last(first.epoch() - minute, first.epoch());
      if (before == null || !first.follows(before)) {
        break;
      }
      first = before;
    }
    if (newest - first.epoch() < Course.PARTS) {
      return Approximation.between(0, 0, ahead == 0 ? 0 : straight.total());
    }
    VisitFlow flow = new VisitFlow(epochs, history);
    List<Approximation> rates = new ArrayList<>();
    PlaceSample from = first;
    for (int part = 1; part <= Course.PARTS; part++) {
      long end = Course.part(first.epoch(), newest, part);
      PlaceSample to = Objects.requireNonNullElse(history.first(end, newest), sample);
      Approximation came = flow.arrivals(from, to).max(Approximation.NOBODY);
      double clear = belief(came.value(), square(came.above() * ARRIVALS_CLEAR));
      long length = Math.max(1, to.epoch() - from.epoch());
      rates.add(came.at(clear * came.value()).times(ahead / sample.admitted() / length));
      from = to;
    }
    rates.sort(Comparator.comparingDouble(Approximation::value));
    Approximation middle = rates.get(Course.PARTS / 2);
    return rates.stream()
        .reduce(middle.blurred(ERROR_OF_ARRIVALS * middle.value()), Approximation::holding);
  }

  /** With too little history to tell, it is what chance would make it. */
  private double roughness() {
    double[] turns =
        IntStream.range(0, ROUGH_MINUTES)
            .mapToLong(ago -> newest - (ago + 1) * minute)
            .mapToDouble(at -> course.at(at - minute) - 2 * course.at(at) + course.at(at + minute))
            .filter(Double::isFinite)
            .map(Math::abs)
            .sorted()
            .toArray();
    return turns.length < ROUGH_MINUTES / 2
        ? Math.sqrt(now + NOISE_PHONES) / 2
        : turns[(int) (ROUGH_QUANTILE * turns.length)];
  }

  private static long minute(Epochs epochs) {
    return Math.max(1, 60_000 / epochs.lengthMillis());
  }

  private static double orZero(double value) {
    return Double.isNaN(value) ? 0 : value;
  }

  private static double square(double value) {
    return value * value;
  }
}
