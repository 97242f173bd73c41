package throng.index.prediction;

import java.util.function.LongToDoubleFunction;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * How a number of people went over some stored epochs. It tells a trend from a step: a train, a
 * feed that starts or stops, and the end of an outage all move a count at once, and then no more.
 *
 * @param people in an epoch, or NaN if that is not known
 */
public record Course(Epochs epochs, LongToDoubleFunction people) {
  /** A trend is looked at in so many parts. */
  public static final int PARTS = 3;

  /** A change is all trend if it is at most so many times as steep as its flattest part. */
  private static final double UNEVEN = 2.5;

  /** A step moves this share of the people within so long, and more than chance does. */
  private static final double STEP_SHARE = 0.15;

  private static final long STEP_MILLIS = 20_000;
  private static final double STEP_CHANCE = 4;

  /** Chance moves a count of n about as it would n + this many, because of the holdback. */
  public static final double NOISE_PHONES = 500;

  /** Growth has stopped if so long brought none, where more than chance was due. */
  private static final long STOP_MILLIS = 30_000;

  private static final double STOP_CHANCE = 4;

  public double at(long epoch) {
    return people.applyAsDouble(epoch);
  }

  /** The epoch that ends so many {@link #PARTS} of a stretch. */
  public static long part(long from, long to, int parts) {
    return from + (to - from) * parts / PARTS;
  }

  /**
   * The change from one epoch to another, as far as every part of the stretch had its share in it.
   * It is 0 if a part is not known.
   */
  public double trend(long from, long to) {
    double change = at(to) - at(from);
    double least = Math.abs(change);
    for (int part = 0; part < PARTS; part++) {
      long start = part(from, to, part);
      long end = part(from, to, part + 1);
      if (end > start) {
        double pace = Math.signum(change) * (at(end) - at(start)) * (to - from) / (end - start);
        least = Math.min(least, UNEVEN * Math.max(0, pace));
      }
    }
    return least > 0 ? least * least / change : 0;
  }

  /** The epoch from which {@link #stopped} looks. */
  public static long justBefore(Epochs epochs, long epoch) {
    return epoch - Math.max(1, STOP_MILLIS / epochs.lengthMillis());
  }

  /** From 0 to 1, how sure it is that growth of so many an epoch has just ended. */
  public double stopped(double pace, long epoch) {
    long from = justBefore(epochs, epoch);
    double missing = pace * (epoch - from) - 2 * Math.max(0, at(epoch) - at(from));
    return missing > 0 ? belief(missing, STOP_CHANCE * (at(epoch) + NOISE_PHONES)) : 0;
  }

  /** The first epoch after {@code from} that a step led to, or {@code until}. */
  public long firstStep(long from, long until) {
    long span = Math.max(1, STEP_MILLIS / epochs.lengthMillis());
    for (long epoch = from + 1; epoch < until; epoch++) {
      double before = at(Math.max(from, epoch - span));
      double after = at(epoch);
      double level = Math.max(at(from), Math.max(before, after));
      if (Math.abs(after - before)
          > STEP_SHARE * level + STEP_CHANCE * Math.sqrt(level + NOISE_PHONES)) {
        return epoch;
      }
    }
    return until;
  }

  /**
   * A number after an expected change, which may go further by a deviation of some share of itself,
   * or not come at all.
   */
  public static Approximation changed(Approximation same, double change, double errorShare) {
    double further = change * (1 + Approximation.REACH * errorShare);
    return same.holding(same.value() + further).at(same.value() + change);
  }

  /** From 0 for a change well within chance, to 1 for one far beyond it. */
  public static double belief(double change, double chanceSquared) {
    double squared = change * change;
    return squared * squared / (squared * squared + chanceSquared * chanceSquared + 1);
  }
}
