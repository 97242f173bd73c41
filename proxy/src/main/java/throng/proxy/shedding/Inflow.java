package throng.proxy.shedding;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How fast an epoch's reports or phones have lately come. A feed sends twice a second, so the rate
 * is taken from one arrival to another, and not between any two moments.
 */
final class Inflow {
  private static final long REMEMBERED_MILLIS = 2000;

  /** Arrivals that are closer may be parts of one send. */
  private static final long TELLING_MILLIS = 400;

  /** With none for so long, they were a burst. */
  private static final long ENDED_MILLIS = 1000;

  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private double total;

  private record Arrival(long ageMillis, double size) {}

  /** Takes how many have come by some age of the epoch. */
  void note(long ageMillis, double soFar) {
    if (soFar > total) {
      arrivals.add(new Arrival(ageMillis, soFar - total));
    }
    total = soFar;
    if (!arrivals.isEmpty() && arrivals.getLast().ageMillis < ageMillis - ENDED_MILLIS) {
      arrivals.clear();
    }
    arrivals.removeIf(arrival -> arrival.ageMillis < ageMillis - REMEMBERED_MILLIS);
  }

  /** How many will have come by a later age, if that rate holds. */
  double by(long ageMillis) {
    return arrivals.isEmpty()
        ? total
        : total + aMilli() * (double) Math.max(0, ageMillis - arrivals.getLast().ageMillis);
  }

  /** Or 0, if it can't be told. */
  double aMilli() {
    long span =
        arrivals.isEmpty() ? 0 : arrivals.getLast().ageMillis - arrivals.getFirst().ageMillis;
    if (span < TELLING_MILLIS) {
      return 0;
    }
    // One large arrival is no rate, so it counts as the next largest.
    double[] sizes = arrivals.stream().mapToDouble(Arrival::size).sorted().toArray();
    double most = sizes[sizes.length - 2];
    return arrivals.stream().skip(1).mapToDouble(each -> Math.min(most, each.size)).sum()
        / (double) span;
  }
}
