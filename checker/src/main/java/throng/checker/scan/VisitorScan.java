package throng.checker.scan;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import throng.checker.scan.PlaceSample.Kind;
import throng.model.Epochs;

/**
 * A named place's different visitors in a window of up to a day, as {@code
 * docs/reference/counts.md} defines them.
 */
final class VisitorScan {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** The fewest slots away in each band of returns. */
  private static final int[] YOUNGEST = {0, 1, 2, 4, 13, 61};

  private final Epochs epochs;
  private final NavigableMap<Long, PlaceSample> samples;

  /** The numbers of the window that ends with each epoch. */
  private final NavigableMap<Long, Numbers> growing = new TreeMap<>();

  // Of the window so far. The spent are those from its latest ladder on.
  private PlaceSample highest;
  private Optional<PlaceSample> latest = Optional.empty();
  private int uncounted;
  private int spent;

  private VisitorScan(Epochs epochs, NavigableMap<Long, PlaceSample> samples) {
    this.epochs = epochs;
    this.samples = samples;
    highest = samples.firstEntry().getValue();
    for (PlaceSample b : samples.values()) {
      boolean hasLadder = !b.entry().visitors().isEmpty();
      highest = b.entry().present() > highest.entry().present() ? b : highest;
      latest = hasLadder ? Optional.of(b) : latest;
      uncounted = Math.max(uncounted, b.uncounted());
      spent = Math.max(hasLadder ? 0 : spent, b.spent());
      growing.put(b.epoch(), through(b));
    }
  }

  /** The parts of a window, latest first. It is cut wherever the proxies lost their memory. */
  static List<VisitorScan> parts(Epochs epochs, NavigableMap<Long, PlaceSample> window) {
    List<VisitorScan> parts = new ArrayList<>();
    for (NavigableMap<Long, PlaceSample> left = new TreeMap<>(window); !left.isEmpty(); ) {
      long since = left.lastEntry().getValue().since();
      parts.add(new VisitorScan(epochs, new TreeMap<>(left.tailMap(since, true))));
      left = new TreeMap<>(left.headMap(since, false));
    }
    return parts;
  }

  /** The sum of the parts' counts, less the smaller peak at each cut. */
  static double count(Epochs epochs, NavigableMap<Long, PlaceSample> window) {
    double count = 0;
    int before = 0;
    for (VisitorScan part : Lists.reverse(parts(epochs, window))) {
      double added = 0;
      int peak = 0;
      for (PlaceSample b : part.samples.values()) {
        peak = Math.max(peak, b.entry().present());
        double fresh =
            part.growing.floorEntry(b.epoch()).getValue().count() - Math.min(before, peak);
        added = b.entry().notes() == null ? fresh : Math.max(added, fresh);
      }
      count += added;
      before = Math.max(before, peak);
    }
    return count;
  }

  Numbers visitors() {
    return growing.lastEntry().getValue();
  }

  /** All shorter windows are in {@link #growing} already. */
  private Numbers through(PlaceSample b) {
    PlaceSample a = samples.firstEntry().getValue();
    if (a.epoch() == b.epoch()) {
      return a.present();
    }
    int peak = highest.entry().present();
    Numbers seen = new Numbers(peak, peak, highest.top(Kind.PRESENT, peak));
    double byLadder = Double.POSITIVE_INFINITY;
    double count = latest.isPresent() ? 0 : a.entry().present() + came(a, b);
    if (latest.isPresent()) {
      PlaceSample l = latest.get();
      NavigableMap<Long, Integer> ladder = l.ladder(epochs);
      Map.Entry<Long, Integer> outer = ladder.floorEntry(a.epoch());
      Map.Entry<Long, Integer> inner =
          Objects.requireNonNullElse(
              ladder.ceilingEntry(a.epoch()), Map.entry(l.epoch(), l.entry().present()));
      long earlier = Math.max(0, outer.getValue() - inner.getValue());
      long between =
          earlier * (inner.getKey() - a.epoch()) / Math.max(1, inner.getKey() - outer.getKey());
      byLadder = l.top(Kind.VISITORS, outer.getValue()) + mayCome(l, b);
      if (inner.getValue() > seen.min()) {
        seen =
            new Numbers(inner.getValue(), inner.getValue(), l.top(Kind.VISITORS, inner.getValue()));
      }
      count = (double) (inner.getValue() + between + came(l, b));
    }
    boolean endsWithLadder = !b.entry().visitors().isEmpty();
    double max =
        Math.min(
                withWakers(a.top(Kind.PRESENT, a.entry().present()) + mayCome(a, b), seen),
                endsWithLadder ? byLadder : withWakers(byLadder, seen))
            + uncounted;
    max += endsWithLadder ? 0 : spent;
    Numbers shorter = growing.lastEntry().getValue();
    double min = Math.max(shorter.min(), seen.min());
    count = Math.max(min, Math.min(max, count));
    count = b.entry().notes() == null ? count : Math.max(count, shorter.count());
    return new Numbers(count, min, Math.max(max, count));
  }

  private static double withWakers(double bound, Numbers seen) {
    return bound < (seen.min() + seen.max()) / 2 ? bound + seen.max() : bound;
  }

  private long came(PlaceSample x, PlaceSample y) {
    long noise = y.entry().notes() == null ? 0 : Math.round(2 * y.holdback(Kind.VISITS).sd());
    return x.entry().visits() == 0 || day(x) != day(y)
        ? 0
        : Math.max(0, y.entry().visits() - x.entry().visits() - returned(x, y) - noise);
  }

  private long returned(PlaceSample x, PlaceSample y) {
    long[] bands = new long[YOUNGEST.length];
    long rose = Long.MIN_VALUE;
    PlaceSample p = x;
    for (PlaceSample q : samples.subMap(x.epoch(), false, y.epoch(), true).values()) {
      boolean sameSlot = epochs.slot(p.epoch()) == epochs.slot(q.epoch());
      for (int band = 0; band < bands.length; band++) {
        bands[band] += q.returns(band) - (sameSlot ? p.returns(band) : 0);
      }
      if (q.entry().notes() == null) {
        rose = q.admitted() > p.admitted() ? q.epoch() : rose;
        if (rose >= q.epoch() - 60_000 / epochs.lengthMillis() && p.entry().visits() > 0) {
          bands[0] += Math.max(0, q.entry().visits() - p.entry().visits());
        }
      }
      p = q;
    }
    long slots = epochs.slot(y.epoch()) - epochs.slot(samples.firstKey());
    return IntStream.range(0, bands.length)
        .filter(band -> YOUNGEST[band] <= slots)
        .mapToLong(band -> Math.max(0, bands[band]))
        .sum();
  }

  private int mayCome(PlaceSample x, PlaceSample y) {
    if (x.epoch() == y.epoch()) {
      return 0;
    }
    int top = y.top(Kind.VISITS, y.entry().visits());
    if (day(x) == day(y)) {
      return top - (y.entry().visits() == 0 ? 0 : x.entry().visits());
    }
    return top + mayCome(x, samples.lowerEntry(epochs.at(day(y) * DAY_MILLIS)).getValue());
  }

  private long day(PlaceSample sample) {
    return Math.floorDiv(epochs.startMillis(sample.epoch()), DAY_MILLIS);
  }
}
