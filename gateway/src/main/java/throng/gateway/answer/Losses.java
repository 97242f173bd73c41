package throng.gateway.answer;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The worst of the losses that may still keep stays from being proved. It takes a measure of every
 * epoch in order of time, which is the lower the more was lost.
 */
final class Losses {
  /** A stay outlasts a loss of up to so many carries. */
  static final int HARMLESS_CARRIES = 4;

  private final long first;
  private final long settling;
  private final double whole;

  /** The last few carries' measures. */
  private final NavigableMap<Long, Double> recent = new TreeMap<>();

  /** The best in the carry that ended in an epoch. */
  private final NavigableMap<Long, Double> brief = new TreeMap<>();

  /** The same for a loss that a stay does not outlast. */
  private final RecentLow lasting;

  /** Before the {@code first} epoch, the measure is taken to have been {@code whole}. */
  Losses(long first, long settling, double whole) {
    this.first = first;
    this.settling = settling;
    this.whole = whole;
    lasting = new RecentLow(settling);
  }

  /** Takes the epochs of so many carries as are harmless. */
  void add(long epoch, double measure, long harmless) {
    recent.put(epoch, measure);
    recent.headMap(epoch - harmless).clear();
    lasting.add(epoch, bestSince(epoch - harmless));
    brief.put(epoch, bestSince(epoch - harmless / HARMLESS_CARRIES));
    brief.headMap(epoch - settling).clear();
  }

  /** A brief loss only delays those who came in it, so it counts only up to a {@code due} epoch. */
  double worst(long due) {
    return brief.headMap(due, true).values().stream().reduce(lasting.lowest(), Math::min);
  }

  private double bestSince(long epoch) {
    return epoch < first ? whole : Collections.max(recent.tailMap(epoch).values());
  }

  /** The lowest of the values of the last so many epochs. */
  static final class RecentLow {
    private final long epochs;
    private final NavigableMap<Long, Double> rising = new TreeMap<>();

    RecentLow(long epochs) {
      this.epochs = epochs;
    }

    void add(long epoch, double value) {
      while (!rising.isEmpty() && rising.lastEntry().getValue() >= value) {
        rising.pollLastEntry();
      }
      rising.put(epoch, value);
      rising.headMap(epoch - epochs).clear();
    }

    double lowest() {
      return rising.firstEntry().getValue();
    }
  }
}
