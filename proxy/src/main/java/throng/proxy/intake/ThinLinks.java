package throng.proxy.intake;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.math.Quantiles;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import throng.net.loop.Loop;

/**
 * The holders whose links carry their share of this proxy's copies, but could not carry what
 * another proxy's loss would add. The copies themselves are timed, and only {@code status} goes by
 * the result.
 */
final class ThinLinks {
  /** In each such time, the largest copy that had its link to itself is the link's sample. */
  private static final long SAMPLE_MILLIS = 1000;

  /** A busy machine can only make a sample slower, so the best of so many counts. */
  private static final int SAMPLES = 8;

  /**
   * A link is thin if all of this proxy's copies would keep it busy for this share of the time. The
   * loss of one proxy in three overloads it from a quarter on.
   */
  private static final double BUSY = 0.2;

  /** A copy that is quicker than this and so many round trips may only have been ramping up. */
  private static final long NOISE_MILLIS = 10;

  private static final int NOISE_ROUND_TRIPS = 5;

  /** When all are slow the cause is load, and no link is to blame. */
  private static final int TIMES_SLOWER = 3;

  private final Loop loop;
  private final Map<String, Link> links = new HashMap<>();
  private final Queue<Long> sentBytes = EvictingQueue.create(SAMPLES);
  private long bytesNow;

  private record Sample(long bytes, long millis, long emptyMillis) {
    static final Sample NONE = new Sample(0, 0, 0);

    double millisAByte(long empty) {
      return (double) (millis - empty) / bytes;
    }
  }

  private static final class Link {
    final Queue<Sample> samples = EvictingQueue.create(SAMPLES);
    Sample largest = Sample.NONE;
    int underWay;

    /**
     * For each byte, at best; 0 unless every large sample was clearly slower than an empty call.
     */
    double leastMillis() {
      long empty = emptyMillis();
      double tooSmall = median(Sample::bytes) / 2;
      return samples.stream()
          .filter(each -> each.bytes > tooSmall)
          .mapToDouble(
              each ->
                  each.millis < NOISE_MILLIS + NOISE_ROUND_TRIPS * empty
                      ? 0
                      : each.millisAByte(empty))
          .min()
          .orElse(0);
    }

    double usualMillis() {
      long empty = emptyMillis();
      return median(each -> each.millisAByte(empty));
    }

    private long emptyMillis() {
      return samples.stream().mapToLong(Sample::emptyMillis).min().orElseThrow();
    }

    boolean known() {
      return samples.size() == SAMPLES;
    }

    private double median(ToDoubleFunction<Sample> value) {
      return Quantiles.median().compute(samples.stream().mapToDouble(value).toArray());
    }
  }

  ThinLinks(Loop loop) {
    this.loop = loop;
    loop.repeat(SAMPLE_MILLIS, this::tick);
  }

  /** Times a copy that has just been sent, beside the time that an empty call takes. */
  void time(String holder, long bytes, long emptyMillis, CompletableFuture<?> call) {
    Link link = links.computeIfAbsent(holder, unused -> new Link());
    boolean alone = link.underWay++ == 0;
    long sentAt = loop.elapsedMillis();
    bytesNow += bytes;
    loop.when(
        call,
        answer -> {
          link.underWay--;
          if (alone && bytes > link.largest.bytes) {
            link.largest = new Sample(bytes, loop.elapsedMillis() - sentAt, emptyMillis);
          }
        },
        failure -> link.underWay--);
  }

  /** The thin ones among some proxies. */
  Set<String> among(Set<String> holders) {
    double bytesAMilli =
        sentBytes.stream().mapToDouble(Long::doubleValue).sum() / (SAMPLES * SAMPLE_MILLIS);
    Map<String, Link> known = new HashMap<>(links);
    known.keySet().retainAll(holders);
    known.values().removeIf(link -> !link.known());
    double best = known.values().stream().mapToDouble(Link::usualMillis).min().orElse(0);
    known
        .values()
        .removeIf(
            link ->
                link.leastMillis() * bytesAMilli < BUSY
                    || link.leastMillis() <= TIMES_SLOWER * best);
    return ImmutableSortedSet.copyOf(known.keySet());
  }

  private void tick() {
    sentBytes.add(bytesNow);
    bytesNow = 0;
    for (Link link : links.values()) {
      if (link.largest.bytes > 0) {
        link.samples.add(link.largest);
      }
      link.largest = Sample.NONE;
    }
  }
}
