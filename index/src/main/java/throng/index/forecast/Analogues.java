package throng.index.forecast;

import static throng.index.forecast.Rows.orZero;
import static throng.index.forecast.Rows.square;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/** The earlier moments that were most like one moment, and what they say of the hour after it. */
final class Analogues {
  /** The signals of a change: the analogues' own, two trends, and two for each of two profiles. */
  static final int SIGNALS = 7;

  // It takes the nearest so many, and fewer while there are only a few days.
  private static final int MOST = 20;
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

  private static final double LEAST_SPREAD = 0.3;
  private static final double SPREAD_OF_MISMATCH = 0.2;

  /**
   * One precedent's row.
   *
   * @param ago in days, or in events
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Day(int ago, double[] row) {}

  /**
   * The days that one day is compared with. Events are all of a kind, so their weekdays have no
   * say.
   *
   * @param window how many slots earlier or later in its day an analogue may be
   * @param weekly the mean of the nearest on the same weekday
   * @param daily the mean of the nearest
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Others(int ago, List<Day> days, int week, int window, double[] weekly, double[] daily) {
    static Others of(int ago, List<Day> all, int week, int window) {
      List<Day> days =
          all.stream()
              .filter(day -> day.ago != ago)
              .sorted(Comparator.comparingInt(day -> Math.abs(day.ago - ago)))
              .toList();
      return new Others(
          ago,
          days,
          week,
          window,
          mean(days.stream().filter(day -> (day.ago - ago) % week == 0).limit(WEEKS_IN_PROFILE)),
          mean(days.stream().limit(DAYS_IN_PROFILE)));
    }

    private static double[] mean(Stream<Day> days) {
      double[] sums = new double[Experience.ROW_LENGTH];
      int[] counts = new int[sums.length];
      days.forEachOrdered(
          day -> {
            for (int i = 0; i < sums.length; i++) {
              sums[i] += orZero(day.row[i]);
              counts[i] += Double.isNaN(day.row[i]) ? 0 : 1;
            }
          });
      Arrays.setAll(sums, i -> sums[i] / counts[i]);
      return sums;
    }
  }

  /**
   * What they say of one horizon.
   *
   * @param spread the size of error to expect, up to a factor that past errors give; NaN if no
   *     analogue reaches that far
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  record Outlook(double[] signals, double spread) {}

  private final Others others;
  private final Moment moment;

  // The nearest so far, in order. Of two that are as near, the one found first stays.
  private final double[] distances;
  private final double[][] rows;
  private final double[] positions;
  private int found;

  private final double mismatch;

  Analogues(Others others, Moment moment) {
    this.others = others;
    this.moment = moment;
    int wanted = Math.min(MOST, PER_DAY * others.days.size());
    distances = new double[wanted];
    rows = new double[wanted][];
    positions = new double[wanted];
    for (Day day : others.days) {
      search(day.row, (day.ago - others.ago) % others.week == 0 ? 0 : OTHER_WEEKDAY);
    }
    // On a steep slope only a few moments are alike, and the others would outvote them.
    while (found > 1 && distances[found - 1] > FURTHER * distances[0] + NEAR_ENOUGH) {
      found--;
    }
    mismatch =
        found == 0
            ? Double.NaN
            : Math.abs(moment.level() - median(i -> at(i, 0)))
                + orZero(Math.abs(moment.in15() - median(i -> at(i, 0) - at(i, -3))))
                + orZero(Math.abs(moment.in60() - median(i -> at(i, 0) - at(i, -12))));
  }

  /** How unlike the moment they are, in roots; NaN if there are none. */
  double mismatch() {
    return mismatch;
  }

  /** For so many slots ahead. */
  Outlook outlook(int slots) {
    double[] changes = new double[found];
    int known = known(i -> at(i, slots) - at(i, 0), changes);
    double median = Rows.median(changes, known);
    double disagreement = 0;
    for (int i = 0; i < known; i++) {
      disagreement += Math.abs(changes[i] - median) / known;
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
    Arrays.setAll(signals, i -> orZero(signals[i]));
    return new Outlook(
        signals,
        known == 0
            ? Double.NaN
            : LEAST_SPREAD + disagreement + SPREAD_OF_MISMATCH * Math.sqrt(slots / 3.0) * mismatch);
  }

  private void search(double[] row, double unlike) {
    for (int offset = -others.window; offset <= others.window; offset++) {
      double distance = unlike + square(offset / SLOTS_APART);
      if (isTooFar(distance)) {
        continue;
      }
      double position = moment.position() + offset;
      double level = Rows.at(row, position);
      distance += square(moment.level() - level);
      if (Double.isNaN(distance) || isTooFar(distance)) {
        continue;
      }
      distance +=
          orZero(square(moment.in15() - level + Rows.at(row, position - 3)))
              + orZero(square(moment.in60() - level + Rows.at(row, position - 12)));
      if (!isTooFar(distance)) {
        add(distance, row, position);
      }
    }
  }

  private boolean isTooFar(double distance) {
    return found == distances.length && distance >= distances[found - 1];
  }

  private void add(double distance, double[] row, double position) {
    found = Math.min(distances.length, found + 1);
    int at = found - 1;
    for (; at > 0 && distances[at - 1] > distance; at--) {
      distances[at] = distances[at - 1];
      rows[at] = rows[at - 1];
      positions[at] = positions[at - 1];
    }
    distances[at] = distance;
    rows[at] = row;
    positions[at] = position;
  }

  /** An analogue's root, so many slots after it. */
  private double at(int analogue, int slots) {
    return Rows.at(rows[analogue], positions[analogue] + slots);
  }

  private double median(IntToDoubleFunction ofAnalogue) {
    double[] values = new double[found];
    return Rows.median(values, known(ofAnalogue, values));
  }

  /** Fills in a number for each analogue that has one, and gives how many do. */
  private int known(IntToDoubleFunction ofAnalogue, double[] into) {
    int known = 0;
    for (int i = 0; i < found; i++) {
      double value = ofAnalogue.applyAsDouble(i);
      if (!Double.isNaN(value)) {
        into[known++] = value;
      }
    }
    return known;
  }
}
