package throng.index.forecast;

import static throng.index.forecast.Rows.square;

import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/** What an area's last hours show: its trend, how rough it is, and how few it has had. */
public final class Today {
  /** It reads the first epoch of so many slots before the newest's, which is five hours. */
  public static final int SLOTS = 60;

  /** Roughness is judged by the last two hours. Of the marks before, only the lowest matters. */
  public static final int ROUGH_SLOTS = 24;

  /** Growth has stopped if so long brought none, where more than chance was due. */
  private static final long STOP_MILLIS = 30_000;

  /** Or than so many times the median jitter, if that is less. */
  private static final double JITTERS = 4;

  /** A fall is followed once it has lasted so long. Growth takes longer, since trains unload. */
  private static final long FALL_MILLIS = 60_000;

  /** Chance moves a count of n about as it would n + this many, because of the holdback. */
  private static final double NOISE_PHONES = 500;

  /** A change of so much in roots, beside its largest step, is half believed to last. */
  private static final double LASTING = 1.5;

  private final Epochs epochs;
  private final long newest;
  private final Approximation present;
  private final Course course;

  /** The roots, latest first. */
  private final double[] row = new double[SLOTS + 1];

  private final double jitter;

  /** The last five minutes' steady change. */
  private final double steady;

  private final double trend;

  /**
   * Reads the past.
   *
   * @param present the estimate in the newest epoch
   * @param earlier that in an earlier one, or NaN. It is asked about every epoch of the last five
   *     minutes, and the first of each of the last {@link #SLOTS}. While a train is due, it is also
   *     asked about every epoch from {@link Experience#watchedFrom}.
   */
  public Today(Epochs epochs, long newest, Approximation present, LongToDoubleFunction earlier) {
    this.epochs = epochs;
    this.newest = newest;
    this.present = present;
    course = new Course(epoch -> epoch == newest ? present.value() : earlier.applyAsDouble(epoch));
    Arrays.setAll(row, ago -> Math.sqrt(course.at((epochs.slot(newest) - ago) * epochs.perSlot())));
    jitter = jitter(epochsOf(STOP_MILLIS));
    long from = newest - epochs.perSlot();
    steady = course.trend(from, newest);
    double falling = withNewFall();
    trend = falling == steady ? course.growth(from, newest, chance(course.at(from))) : falling;
  }

  /** The epochs that it needs most, for a reader to whom each is dear. */
  public static List<Long> fewestEpochs(Epochs epochs, long newest) {
    List<Long> needed = new ArrayList<>();
    for (int part = 0; part <= Course.PARTS; part++) {
      needed.add(Course.part(newest - epochs.perSlot(), newest, part));
    }
    needed.add((epochs.slot(newest) - SLOTS) * epochs.perSlot());
    return needed;
  }

  /** Whether the epoch that the trend starts from was there. */
  public boolean hasTrend() {
    return !Double.isNaN(course.at(newest - epochs.perSlot()));
  }

  Approximation present() {
    return present;
  }

  double slotsTo(long epoch) {
    return (double) (epoch - newest) / epochs.perSlot();
  }

  Expectation expectedBy(Experience experience) {
    double level = withoutTrain(experience, newest);
    double intoSlot = (double) Math.floorMod(newest, epochs.perSlot()) / epochs.perSlot();
    return experience.after(
        epochs.startMillis(newest),
        level,
        level - withoutTrain(experience, newest - epochs.perSlot()),
        level - Rows.at(row, 3 - intoSlot),
        level - Rows.at(row, 12 - intoSlot));
  }

  /** An epoch's root as the marks around it would show it, which is all that earlier rows have. */
  private double withoutTrain(Experience experience, long epoch) {
    return Math.max(0, Math.sqrt(course.at(epoch)) - experience.timetable().height(epoch));
  }

  /**
   * Those of one day's trains, which are in order, that have yet to be. A train has been once half
   * its riders have come and gone. Each such crowd stands for one train, the earliest that it can.
   */
  List<Train> awaited(List<Train> trains) {
    List<Train> awaited = new ArrayList<>();
    long free = Long.MIN_VALUE;
    for (Train train : trains) {
      OptionalLong gone =
          train.isDue(newest, epochs.perSlot())
              ? goneBy(Math.max(free, train.first() - epochs.perSlot()), train.riders() / 2)
              : OptionalLong.empty();
      if (gone.isEmpty()) {
        awaited.add(train);
      }
      free = gone.orElse(free);
    }
    return awaited;
  }

  /** The first epoch by which so many have come since another, and gone again. */
  private OptionalLong goneBy(long from, double crowd) {
    double fewest = Double.POSITIVE_INFINITY;
    double most = Double.NEGATIVE_INFINITY;
    for (long epoch = from; epoch <= newest; epoch++) {
      double people = course.at(epoch);
      if (most - people > crowd) {
        return OptionalLong.of(epoch);
      }
      fewest = people < fewest ? people : fewest;
      most = people - fewest > crowd ? Math.max(most, people) : most;
    }
    return OptionalLong.empty();
  }

  /** The change in five minutes at the present pace. */
  double trend() {
    return trend;
  }

  /** The people now, if only the trend had moved them in the last five minutes. */
  double onTrend() {
    return course.at(newest - epochs.perSlot()) + trend;
  }

  /** What the trend may be, if only chance made the last five minutes uneven. */
  double possibleTrend() {
    double possible = course.trend(newest - epochs.perSlot(), newest, Rows.orZero(jitter));
    return Math.abs(possible) > Math.abs(trend) ? possible : trend;
  }

  /** The steady change, or the pace of the last minute's fall where that is clearly faster. */
  private double withNewFall() {
    long minute = epochsOf(FALL_MILLIS);
    double fall = course.trend(newest - minute, newest);
    // A train's riders leave steadily too, but the count only goes back to where it was.
    for (long ago = minute; ago <= epochs.perSlot(); ago++) {
      fall = Math.max(fall, Rows.orZero(present.value() - course.at(newest - ago)));
    }
    double faster = Math.min(0, steady) * minute / epochs.perSlot() - fall;
    // Too few epochs can't tell a fall from a step.
    return faster <= 0 || minute < Course.PARTS
        ? steady
        : Rows.between(
            steady,
            fall * epochs.perSlot() / minute,
            Course.belief(fall, chance(present.value()) / 2)
                * Course.belief(faster, JITTERS * jitter));
  }

  private long epochsOf(long millis) {
    return Math.max(1, millis / epochs.lengthMillis());
  }

  /** The last quarter of an hour's steady change in roots, if the trend goes the same way. */
  double tide() {
    double tide = new Course(slot -> row[(int) -slot]).trend(-Vectors.FAR, 0);
    return tide * trend > 0 ? Math.abs(tide) : 0;
  }

  /**
   * The last quarter of an hour's change in roots, as far as the last half hour bears it out. It
   * may be uneven, but a single step counts for nothing.
   */
  double lastingChange() {
    double intoSlot = (double) Math.floorMod(newest, epochs.perSlot()) / epochs.perSlot();
    double level = Math.sqrt(present.value());
    double change = Rows.orZero(level - Rows.at(row, Vectors.FAR - intoSlot));
    double way = Math.signum(change);
    double all = 0;
    double largest = 0;
    for (int ago = 0; ago < 2 * Vectors.FAR; ago++) {
      double step = Rows.orZero(way * ((ago == 0 ? level : row[ago - 1]) - row[ago]));
      all += step;
      largest = Math.max(largest, step);
    }
    return change
        * Course.belief(Doubles.constrainToRange(all - largest, 0, way * change), LASTING);
  }

  /** From 0 to 1, how sure it is that the trend was growth, and has just ended. */
  double stopped() {
    long lately = epochsOf(STOP_MILLIS);
    double grown = Math.max(0, present.value() - course.at(newest - lately));
    double missing = trend * lately / epochs.perSlot() - 2 * grown;
    double chance =
        JITTERS * jitter < chance(present.value()) ? JITTERS * jitter : chance(present.value());
    return missing > 0 ? Course.belief(missing, chance) : 0;
  }

  /** The last five minutes' median turn from one change over a few epochs to the next, or NaN. */
  private double jitter(long apart) {
    double[] turns = new double[epochs.perSlot()];
    int known = 0;
    for (long at = newest - epochs.perSlot() + apart; at <= newest - apart; at++) {
      turns[known] = Math.abs(course.at(at - apart) - 2 * course.at(at) + course.at(at + apart));
      known += Double.isNaN(turns[known]) ? 0 : 1;
    }
    return Rows.median(turns, known);
  }

  /** Two deviations of a count by chance. */
  private static double chance(double people) {
    return 2 * Math.sqrt(people + NOISE_PHONES);
  }

  /**
   * How far the last five minutes strayed from their trend, around 0. What came and went at once,
   * like a train, may do so again.
   */
  Approximation swings() {
    Approximation swings = Approximation.NOBODY;
    for (int ago = 1; ago <= epochs.perSlot(); ago++) {
      double onTrend = present.value() - steady * ago / epochs.perSlot();
      double off = Rows.orZero(course.at(newest - ago) - onTrend);
      swings = swings.holding(off * Course.belief(off, chance(present.value())));
    }
    return swings;
  }

  /**
   * The mean turn from one slot's change to the next's, in roots. One that is not known counts as
   * none, or a young area would be judged by the start of its first trend alone.
   */
  double roughness() {
    return turns().sum() / (ROUGH_SLOTS - 1);
  }

  /** The median such turn, which a crowd's coming does not raise. */
  double noise() {
    return Rows.medianOfKnown(turns());
  }

  private DoubleStream turns() {
    return IntStream.range(1, ROUGH_SLOTS)
        .mapToDouble(ago -> Rows.orZero(Math.abs(row[ago - 1] - 2 * row[ago] + row[ago + 1])));
  }

  /** The root mean square of the changes over so many slots, in roots; 0 if none is known. */
  double usualChange(int slots) {
    double sum = 0;
    int known = 0;
    for (int ago = 0; ago + slots <= ROUGH_SLOTS; ago++) {
      double change = row[ago] - row[ago + slots];
      sum += Rows.orZero(square(change));
      known += Double.isNaN(change) ? 0 : 1;
    }
    return Math.sqrt(sum / Math.max(1, known));
  }

  /** The fewest people that it has had, now included. */
  double fewest() {
    double least = Math.sqrt(present.value());
    for (double root : row) {
      least = root < least ? root : least;
    }
    return square(least);
  }
}
