package throng.index.forecast;

import java.util.function.LongToDoubleFunction;

/**
 * How a number of people went over some stored epochs. It tells a trend from a step: a train, a
 * feed that starts or stops, and the end of an outage all move a count at once, and then no more.
 *
 * @param people in an epoch, or NaN if that is not known
 */
public record Course(LongToDoubleFunction people) {
  /** A trend is looked at in so many parts. */
  public static final int PARTS = 3;

  /** A change is all trend if it is at most so many times as steep as its flattest part. */
  private static final double UNEVEN = 2.5;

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
    return trend(from, to, 0);
  }

  /** The same, if chance may have hidden so much of each part's change. */
  double trend(long from, long to, double chance) {
    double least = even(from, to, chance);
    return least > 0 ? least * least / (at(to) - at(from)) : 0;
  }

  /**
   * As {@link #trend}. But if every part rose by more than chance, a step on top of that growth
   * takes nothing away from it.
   */
  double growth(long from, long to, double chance) {
    boolean clear = at(to) > at(from) && even(from, to, -chance) > 0;
    return clear ? even(from, to, 0) : trend(from, to);
  }

  /** The size of the change, or as much of it as its flattest part allows. */
  private double even(long from, long to, double chance) {
    double change = at(to) - at(from);
    double least = Math.abs(change);
    for (int part = 0; part < PARTS; part++) {
      long start = part(from, to, part);
      long end = part(from, to, part + 1);
      if (end > start) {
        double most = Math.signum(change) * (at(end) - at(start)) + chance;
        double pace = most * (to - from) / (end - start);
        least = Math.min(least, UNEVEN * Math.max(0, pace));
      }
    }
    return least;
  }

  /** The higher of the lowest numbers on the two sides of an epoch, itself included; or NaN. */
  double floor(long from, long epoch, long to) {
    return Math.max(lowest(from, epoch, at(epoch)), lowest(epoch, to, at(epoch)));
  }

  private double lowest(long from, long to, double atMost) {
    double least = atMost;
    for (long epoch = from; epoch <= to; epoch++) {
      double then = at(epoch);
      least = then < least ? then : least;
    }
    return least;
  }

  /** From 0 for a change well within chance, to 1 for one far beyond it. */
  public static double belief(double change, double chance) {
    double fourth = Rows.square(change * change);
    return fourth == 0 ? 0 : fourth / (fourth + Rows.square(chance * chance));
  }
}
