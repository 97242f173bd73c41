package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * The last hour, in the index that storage uses, so that a busy gateway answers most questions with
 * no call at all. It is only a cache: whatever it lacks is asked of storage. {@code
 * journal/newest-epoch.md} has the measurements.
 */
final class RecentCache {
  /** At two or three bytes each. An hour of four million phones is 36 million. */
  static final long MAX_OBJECTS = 80_000_000;

  /** Fetching an hour is not worth it for fewer questions about it than this. */
  static final int QUESTIONS_TO_START = 100;

  /** After this long with no such question, the gateway stops fetching and frees what it holds. */
  static final long IDLE_MILLIS = 600_000;

  private static final long BACKFILL_RETRY_MILLIS = 5000;
  private static final ReplicaReader.Timeouts BACKFILL = new ReplicaReader.Timeouts(3000, 30_000);

  private final Loop loop;
  private final int epochsPerSpan;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final SnapshotCache snapshots;
  private final NewestEpoch newestEpoch;
  private final long maxObjects;
  private final NavigableMap<Long, CachedSpan> spans = new TreeMap<>();

  /** Earlier spans were let go to make room. */
  private long firstSpan = Long.MIN_VALUE;

  private long questions;
  private long askedAt;
  private boolean backfilling;

  RecentCache(
      Loop loop,
      ManifestFollower follower,
      SummaryCache summaries,
      SnapshotCache snapshots,
      NewestEpoch newestEpoch,
      long maxObjects) {
    this.loop = loop;
    this.epochsPerSpan = follower.frames().epochsPerSpan();
    this.follower = follower;
    this.summaries = summaries;
    this.snapshots = snapshots;
    this.newestEpoch = newestEpoch;
    this.maxObjects = maxObjects;
    follower.onManifest(manifest -> advance(manifest.previous()));
    follower.onNewHistory(this::clear);
  }

  /** Takes note of a question about epochs before {@code end}. */
  void asked(long end) {
    if (end > oldestWanted()) {
      questions++;
      askedAt = loop.elapsedMillis();
    }
  }

  /**
   * A way to count the epochs {@code [from, to)} of one span on any thread, if they are all here.
   *
   * @param present those of them that are not gaps, counted from the span's first
   */
  Optional<Supplier<Counts>> counter(Area area, long from, long to, BitSet present) {
    CachedSpan span = spans.get(spanOf(from));
    if (span != null && span.holds(area.partitions(), present)) {
      return Optional.of(() -> span.count(area, from, to));
    }
    if (from >= oldestWanted() && isBusy() && !backfilling && !newestEpoch.isFetching()) {
      backfilling = true;
      backfill();
    }
    return Optional.empty();
  }

  long objects() {
    return spans.values().stream().mapToLong(CachedSpan::objects).sum();
  }

  private void clear() {
    spans.clear();
    firstSpan = Long.MIN_VALUE;
  }

  private boolean isBusy() {
    return questions >= QUESTIONS_TO_START;
  }

  /** An hour before {@code now}. */
  private long oldestWanted() {
    StoredRange range = follower.range();
    return Math.max(range.expiredBefore(), range.newest() + 1 - epochsPerSpan);
  }

  private long spanOf(long epoch) {
    return Math.floorDiv(epoch, epochsPerSpan);
  }

  /** Lets go of what is no longer wanted, and fetches the newest epoch. */
  private void advance(long previous) {
    spans.headMap(spanOf(oldestWanted())).clear();
    if (loop.elapsedMillis() - askedAt > IDLE_MILLIS) {
      questions = 0;
      spans.clear();
    }
    long newest = follower.range().newest();
    if (isBusy() && !newestEpoch.isFetching()) {
      newestEpoch.fetch(
          previous,
          () ->
              follower
                  .inOneHistory(() -> snapshots.read(newest))
                  .thenCompose(snapshot -> keep(spanOf(newest), snapshot)));
    }
  }

  private CompletableFuture<Void> keep(long span, Optional<EpochSnapshot> snapshot) {
    return snapshot.isPresent() && hasRoom(span)
        ? span(span).add(loop, snapshot.get().frame(), snapshot.get().blocks())
        : completedFuture(null);
  }

  /** Fetches what is missing, newest span first and one partition at a time. */
  private void backfill() {
    long from = oldestWanted();
    long to = follower.range().newest() + 1;
    loop.when(
        summaries.read(from, to).thenCompose(found -> fetchSome(found, from, to)),
        more -> {
          if (more) {
            backfill();
          } else {
            backfilling = false;
          }
        },
        failure -> loop.schedule(BACKFILL_RETRY_MILLIS, () -> backfilling = false));
  }

  /** Says whether it found anything to fetch. */
  private CompletableFuture<Boolean> fetchSome(List<EpochSummary> found, long from, long to) {
    List<RulesRun> runs = Lists.reverse(RulesRun.split(follower.frames(), found));
    for (long number = spanOf(to - 1); number >= spanOf(from) && hasRoom(number); number--) {
      CachedSpan span = span(number);
      for (RulesRun run : runs) {
        BitSet wanted = run.offsetsIn(number);
        for (int partition : run.present().get(0).cellPartitions()) {
          Slice missing = span.missing(partition, wanted);
          if (!missing.isEmpty()) {
            return fetch(span, run.frame(), missing).thenApply(added -> true);
          }
        }
      }
    }
    return completedFuture(false);
  }

  private CompletableFuture<Void> fetch(CachedSpan span, ReferenceFrame frame, Slice slice) {
    return snapshots
        .blocks(List.of(slice), BACKFILL)
        .thenCompose(encoded -> span.add(loop, frame, Lists.transform(encoded, Block::decode)));
  }

  /** Whether a span may grow, once any older one has made way for it. */
  private boolean hasRoom(long span) {
    if (objects() >= maxObjects && spans.firstKey() < span) {
      firstSpan = span;
      spans.headMap(span).clear();
    }
    return span >= firstSpan && objects() < maxObjects;
  }

  private CachedSpan span(long number) {
    return spans.computeIfAbsent(number, key -> new CachedSpan(key, epochsPerSpan));
  }
}
