package throng.gateway.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.gateway.memory.HeapAccount;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Grid;
import throng.model.Partitions;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.protocol.ReplicaReader;
import throng.protocol.Slice;

/**
 * The last hour, in the index that storage uses, so that a busy gateway answers most questions with
 * no call at all. Of a country it keeps the partitions that are asked about most. It is only a
 * cache: whatever it lacks is asked of storage. {@code journal/newest-epoch.md} has the
 * measurements.
 */
final class RecentCache {
  /** The last hour lies in two spans, so four million phones take up to 50 MB. */
  static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Fetching an hour is not worth it for fewer questions about it than this. */
  static final int QUESTIONS_TO_START = 100;

  /** After this long with no such question, the gateway stops fetching and frees what it holds. */
  static final long IDLE_MILLIS = 600_000;

  /** Hours are fetched and weighed one partition at a time, so many may wait their turn. */
  private static final int MAX_UNWEIGHED = 64;

  private static final long BACKFILL_RETRY_MILLIS = 5000;
  private static final ReplicaReader.Timeouts BACKFILL = new ReplicaReader.Timeouts(3000, 30_000);

  private final Loop loop;
  private final int epochsPerSpan;
  private final ManifestFollower follower;
  private final SummaryCache summaries;
  private final SnapshotCache snapshots;
  private final NewestEpoch newestEpoch;
  private final ResidentPartitions residents;
  private final HeapAccount.Share share;
  private final NavigableMap<Long, CachedSpan> spans = new TreeMap<>();

  final SlidingCounts sliding = new SlidingCounts();
  private long questions;
  private long askedAt;
  private boolean backfilling;

  RecentCache(
      Loop loop,
      ManifestFollower follower,
      SummaryCache summaries,
      SnapshotCache snapshots,
      NewestEpoch newestEpoch,
      long maxBytes) {
    this.loop = loop;
    this.epochsPerSpan = follower.frames().epochsPerSpan();
    this.follower = follower;
    this.summaries = summaries;
    this.snapshots = snapshots;
    this.newestEpoch = newestEpoch;
    residents = new ResidentPartitions(maxBytes, MAX_UNWEIGHED);
    share = follower.heap().share(maxBytes, this::shrink);
    follower.onManifest(manifest -> advance(manifest.previous()));
    follower.onNewHistory(spans::clear);
  }

  /** Takes note of a question about epochs before {@code end}. */
  void asked(long end) {
    if (end > oldestWanted()) {
      questions++;
      askedAt = loop.elapsedMillis();
    }
  }

  /**
   * A way to count some epochs of one span, from {@code from} on, on any thread, if they are all
   * here.
   *
   * @param present those of them that are not gaps, counted from the span's first
   */
  Optional<Supplier<Counts>> counter(Area area, long from, BitSet present) {
    CachedSpan span = spans.get(spanOf(from));
    Optional<Supplier<Counts>> here =
        span == null ? Optional.empty() : span.counter(area, present, sliding);
    if (from >= oldestWanted()) {
      residents.asked(area.partitions());
      if (here.isEmpty()) {
        offerCity(area.frame().grid());
      }
      if (here.isEmpty()
          && isBusy()
          && !backfilling
          && !newestEpoch.isFetching()
          && area.partitions().stream().allMatch(residents::contains)) {
        backfilling = true;
        backfill();
      }
    }
    return here;
  }

  long bytes() {
    return residents.list().stream().mapToLong(this::bytes).sum();
  }

  long objects() {
    return spans.values().stream().mapToLong(CachedSpan::objects).sum();
  }

  /** A city's partitions are few, and the next question may be about any of them. */
  private void offerCity(Grid grid) {
    List<Integer> all = Partitions.cells(grid);
    if (all.size() <= SnapshotCache.BATCH) {
      residents.asked(all);
    }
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
    weigh(residents.list().stream().filter(partition -> bytes(partition) > 0).toList());
    residents.limit(share.room());
    residents.tick();
    dropStrangers();
    long newest = follower.range().newest();
    if (isBusy() && !newestEpoch.isFetching()) {
      newestEpoch.fetch(
          previous,
          () ->
              snapshots
                  .find(newest)
                  .thenCompose(
                      found -> found.map(this::prefetch).orElseGet(() -> completedFuture(null))));
    }
  }

  /** Fetches the partitions that are resident here or for predictions. */
  private CompletableFuture<Void> prefetch(EpochSnapshot epoch) {
    List<Integer> wanted =
        Partitions.cells(epoch.frame().grid()).stream()
            .filter(
                partition ->
                    residents.contains(partition) || snapshots.residents().contains(partition))
            .toList();
    return CompletableFuture.allOf(
        Lists.partition(wanted, SnapshotCache.BATCH).stream()
            .map(
                batch ->
                    follower
                        .inOneHistory(() -> snapshots.read(epoch, batch))
                        .thenCompose(some -> keep(batch, some)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> keep(List<Integer> partitions, EpochSnapshot snapshot) {
    Map<Integer, List<Block>> blocks = new TreeMap<>();
    for (int i = 0; i < partitions.size(); i++) {
      blocks.put(partitions.get(i), snapshot.blocks().subList(i, i + 1));
    }
    return add(span(spanOf(snapshot.summary().epoch())), snapshot.frame(), blocks);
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
    for (long number = spanOf(to - 1); number >= spanOf(from); number--) {
      CachedSpan span = span(number);
      for (RulesRun run : runs) {
        BitSet wanted = run.offsetsIn(number);
        for (int partition : residents.list()) {
          Slice missing = span.missing(partition, wanted);
          if (!missing.isEmpty() && Partitions.isOf(run.frame().grid(), partition)) {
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
        .thenCompose(
            encoded ->
                add(
                    span,
                    frame,
                    Map.of(slice.partition(), Lists.transform(encoded, Block::decode))));
  }

  private CompletableFuture<Void> add(
      CachedSpan span, ReferenceFrame frame, Map<Integer, List<Block>> blocks) {
    Map<Integer, List<Block>> wanted = new TreeMap<>(Maps.filterKeys(blocks, residents::contains));
    return span.add(loop, frame, wanted).thenRun(() -> weigh(wanted.keySet()));
  }

  /** A partition that has been let go keeps the size that it had, so it is not taken in at once. */
  private void weigh(Collection<Integer> partitions) {
    for (int partition : partitions) {
      if (residents.contains(partition)) {
        residents.weigh(partition, bytes(partition));
      }
    }
    dropStrangers();
  }

  private void shrink(long most) {
    residents.limit(most);
    dropStrangers();
  }

  private void dropStrangers() {
    spans.values().forEach(span -> span.retain(residents::contains));
    share.set(residents.bytes());
  }

  private long bytes(int partition) {
    return spans.values().stream().mapToLong(span -> span.bytes(partition)).sum();
  }

  private CachedSpan span(long number) {
    return spans.computeIfAbsent(number, key -> new CachedSpan(key, epochsPerSpan));
  }
}
