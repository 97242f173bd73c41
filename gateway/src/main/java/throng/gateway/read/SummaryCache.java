package throng.gateway.read;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.memory.LruCache;
import throng.model.Manifest;
import throng.model.Placement;
import throng.net.rpc.Network;
import throng.protocol.AnchoredRead;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;

/**
 * What the manifests say of each epoch, but for {@link PlaceCounts}, cached by span. The newest
 * span grows with each manifest that the {@link ManifestFollower} sees, so questions about the
 * recent past make no call for it.
 */
public final class SummaryCache {
  /** Over a month of 10-second epochs, if few have missing phones. */
  private static final long MAX_CACHED_BYTES = 80 << 20;

  private static final int BYTES_PER_EPOCH = 260;

  private static final int BYTES_PER_DISTRICT = 60;

  /** For each span of a call. Asking a second server too soon would only double the work. */
  private static final long HEDGE_MILLIS = 40;

  private static final long DEADLINE_MILLIS = 5000;

  /** The summaries of a span's epochs before {@code end}, or the call for them. */
  private record Known(long end, CompletableFuture<List<EpochSummary>> summaries) {
    /** Until they have come, it is taken to have so many epochs. */
    int heapBytes(int epochs) {
      return summaries.isDone() && !summaries.isCompletedExceptionally()
          ? summaries.join().stream()
                  .mapToInt(each -> BYTES_PER_EPOCH + BYTES_PER_DISTRICT * each.listed())
                  .sum()
              + BYTES_PER_EPOCH
          : BYTES_PER_EPOCH * epochs;
    }
  }

  private final Network network;
  private final ManifestFollower follower;
  private final Placement spans;
  private final LruCache<Long, Known> cache;

  SummaryCache(Network network, ManifestFollower follower) {
    this.network = network;
    this.follower = follower;
    spans = follower.replicas().placement();
    cache =
        follower
            .heap()
            .cache(MAX_CACHED_BYTES, (span, known) -> known.heapBytes((int) spans.firstEpoch(1)));
    follower.onManifest(this::append);
    follower.onNewHistory(cache::invalidateAll);
  }

  /** The summaries of the published epochs {@code [from, to)}; an epoch with none is a gap. */
  public CompletableFuture<List<EpochSummary>> read(long from, long to) {
    long firstSpan = spans.span(from);
    long lastSpan = spans.span(to - 1);
    List<CompletableFuture<List<EpochSummary>>> parts = new ArrayList<>();
    for (long span = firstSpan; span <= lastSpan; span++) {
      Known known = usable(span, to);
      if (known == null) {
        known = fetch(span, lastSpan, to);
      }
      parts.add(known.summaries);
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              List<EpochSummary> all = new ArrayList<>();
              parts.forEach(part -> all.addAll(within(part.join(), from, to)));
              return all;
            });
  }

  /** Those of some summaries, which are in order, whose epochs are in {@code [from, to)}. */
  static List<EpochSummary> within(List<EpochSummary> summaries, long from, long to) {
    return summaries.subList(firstFrom(summaries, from), firstFrom(summaries, to));
  }

  private static int firstFrom(List<EpochSummary> summaries, long epoch) {
    int found =
        Collections.binarySearch(
            Lists.transform(summaries, EpochSummary::epoch), epoch, Comparator.naturalOrder());
    return found < 0 ? -found - 1 : found;
  }

  private @Nullable Known usable(long span, long to) {
    Known known = cache.getIfPresent(span);
    return known != null
            && known.end >= Math.min(to, spans.firstEpoch(span + 1))
            && !known.summaries.isCompletedExceptionally()
        ? known
        : null;
  }

  /** Fetches a span, and in the same call the missing ones that follow it. */
  private Known fetch(long firstSpan, long lastSpan, long to) {
    long most = ReadProtocol.summariesAtOnce(follower.frame(), ReadProtocol.MAX_SUMMARIES);
    long endSpan = firstSpan + 1;
    while (endSpan <= lastSpan
        && spans.firstEpoch(endSpan + 1 - firstSpan) <= most
        && usable(endSpan, to) == null) {
      endSpan++;
    }
    // A finished span is read whole. Of the newest, only what is needed: fewer servers have more.
    long end =
        spans.firstEpoch(endSpan) < follower.range().newest() ? spans.firstEpoch(endSpan) : to;
    // Expired epochs are read too. Left out, they would pass for gaps in a question under way.
    ReadProtocol.Range range =
        new ReadProtocol.Range(
            spans.firstEpoch(firstSpan), Math.min(end, spans.firstEpoch(endSpan)));
    ReplicaReader.Timeouts timeouts =
        new ReplicaReader.Timeouts(HEDGE_MILLIS * (endSpan - firstSpan), DEADLINE_MILLIS);
    CompletableFuture<List<EpochSummary>> call =
        follower.outsideGaps(range.from(), range.to(), run -> ask(run, timeouts));
    for (long span = firstSpan + 1; span < endSpan; span++) {
      keep(span, range, call);
    }
    return keep(firstSpan, range, call);
  }

  private CompletableFuture<List<EpochSummary>> ask(
      ReadProtocol.Range range, ReplicaReader.Timeouts timeouts) {
    long cut = range.from() + ReadProtocol.summariesACall(follower.frame());
    if (cut < range.to()) {
      return ask(new ReadProtocol.Range(range.from(), cut), timeouts)
          .thenCompose(
              first ->
                  ask(new ReadProtocol.Range(cut, range.to()), timeouts)
                      .thenApply(rest -> ImmutableList.copyOf(Iterables.concat(first, rest))));
    }
    AnchoredRead<ReadProtocol.Range> asked = follower.anchored(range.to(), range);
    return follower
        .replicas()
        .any(
            timeouts,
            server -> network.call(server, ReadProtocol.SUMMARIES, asked, DEADLINE_MILLIS));
  }

  private Known keep(
      long span, ReadProtocol.Range range, CompletableFuture<List<EpochSummary>> call) {
    long first = spans.firstEpoch(span);
    long end = Math.min(range.to(), spans.firstEpoch(span + 1));
    Known known = new Known(end, call.thenApply(all -> List.copyOf(within(all, first, end))));
    cache.put(span, known);
    // Weighs it again, once there is something to weigh.
    known.summaries.thenRun(() -> cache.reweigh(span));
    return known;
  }

  private void append(Manifest manifest) {
    if (follower.isDeclaredGap(manifest.epoch())) {
      return;
    }
    long span = spans.span(manifest.epoch());
    EpochSummary summary = EpochSummary.of(manifest).withPlaces(id -> false);
    CompletableFuture<List<EpochSummary>> before;
    if (manifest.previous() < spans.firstEpoch(span)) {
      before = CompletableFuture.completedFuture(List.of());
    } else {
      Known known = usable(span, manifest.previous() + 1);
      if (known == null) {
        return;
      }
      before = known.summaries;
    }
    cache.put(
        span,
        new Known(
            manifest.epoch() + 1,
            before.thenApply(
                earlier ->
                    ImmutableList.<EpochSummary>builder().addAll(earlier).add(summary).build())));
  }
}
