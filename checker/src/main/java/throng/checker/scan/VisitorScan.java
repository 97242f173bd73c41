package throng.checker.scan;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import throng.checker.scan.PlaceSample.Kind;
import throng.model.Epochs;

/**
 * A named place's different visitors in a window of up to a day, as {@code docs/counts.md} defines
 * them.
 */
final class VisitorScan {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final Epochs epochs;
  private final NavigableMap<Long, PlaceSample> samples;

  /** By the epoch in which the admitted share rose. */
  private final NavigableMap<Long, Long> retaken = new TreeMap<>();

  private VisitorScan(Epochs epochs, NavigableMap<Long, PlaceSample> samples) {
    this.epochs = epochs;
    this.samples = samples;
    findRetaken();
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

  /** The sum of the parts' counts, less those who stayed through each cut. */
  static double count(Epochs epochs, NavigableMap<Long, PlaceSample> window, long minStayMillis) {
    long settling = minStayMillis == 0 ? 0 : 1 + (minStayMillis + 60_000) / epochs.lengthMillis();
    double count = 0;
    for (VisitorScan part : parts(epochs, window)) {
      Map.Entry<Long, PlaceSample> last = part.samples.lastEntry();
      Long after = window.higherKey(last.getKey());
      int again =
          after == null ? 0 : window.floorEntry(after + settling).getValue().entry().present();
      double stayed = Math.min(count, Math.min(last.getValue().entry().present(), again));
      count += part.visitors().count() - stayed;
    }
    return count;
  }

  Numbers visitors() {
    PlaceSample a = samples.firstEntry().getValue();
    PlaceSample b = samples.lastEntry().getValue();
    if (a.epoch() == b.epoch()) {
      return a.present();
    }
    double min = Math.max(a.entry().present(), b.entry().present());
    double max = a.present().max() + mayCome(a, b);
    double byLadder = Double.POSITIVE_INFINITY;
    Numbers seen =
        samples.values().stream()
            .map(PlaceSample::present)
            .reduce(a.present(), (first, later) -> later.min() > first.min() ? later : first);
    double count = a.entry().present() + came(a, b);
    Optional<PlaceSample> latest =
        samples.descendingMap().values().stream()
            .filter(s -> !s.entry().visitors().isEmpty())
            .findFirst();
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
      min = Math.max(min, inner.getValue());
      byLadder = l.top(Kind.VISITORS, outer.getValue()) + mayCome(l, b);
      if (inner.getValue() > seen.min()) {
        seen =
            new Numbers(inner.getValue(), inner.getValue(), l.top(Kind.VISITORS, inner.getValue()));
      }
      count = (double) (inner.getValue() + between + came(l, b));
    }
    boolean endsWithLadder = !b.entry().visitors().isEmpty();
    max = withWakers(max, seen);
    max = Math.min(max, endsWithLadder ? byLadder : withWakers(byLadder, seen));
    return new Numbers(Math.max(min, Math.min(max, count)), min, max);
  }

  private static double withWakers(double bound, Numbers seen) {
    return bound < (seen.min() + seen.max()) / 2 ? bound + seen.max() : bound;
  }

  private int came(PlaceSample x, PlaceSample y) {
    return x.entry().visits() == 0 || day(x) != day(y)
        ? 0
        : Math.max(0, y.entry().visits() - x.entry().visits() - retaken(x, y));
  }

  private int retaken(PlaceSample x, PlaceSample y) {
    return retaken.subMap(x.epoch(), false, y.epoch(), true).values().stream()
        .mapToInt(Long::intValue)
        .sum();
  }

  private void findRetaken() {
    for (PlaceSample q : samples.tailMap(samples.firstKey(), false).values()) {
      NavigableMap<Long, PlaceSample> earlier = samples.headMap(q.epoch(), false);
      PlaceSample p = earlier.lastEntry().getValue();
      if (q.admitted() > p.admitted()) {
        long most = earlier.values().stream().mapToInt(PlaceSample::admitted).max().orElseThrow();
        long rise = Math.min(most, q.admitted()) - p.admitted();
        int peak =
            samples
                .subMap(q.epoch(), q.epoch() + 60_000 / epochs.lengthMillis() + 1)
                .values()
                .stream()
                .mapToInt(sample -> sample.entry().present())
                .max()
                .orElseThrow();
        int had = p.entry().present();
        PlaceSample before =
            earlier.descendingMap().values().stream()
                .filter(sample -> sample.admitted() >= p.admitted() + rise)
                .findFirst()
                .orElseThrow();
        int stayed = had == 0 ? 0 : (had + p.top(Kind.PRESENT, had)) / 2 - came(before, p);
        retaken.put(q.epoch(), Math.max(0, Math.min(peak - had, stayed * rise / p.admitted())));
      }
    }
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
