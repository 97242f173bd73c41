package throng.gateway.read;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.model.Block;
import throng.net.loop.Loop;
import throng.protocol.Slice;

/** The blocks of one span that {@link RecentCache} has. All but {@link #count} is for the loop. */
final class CachedSpan {
  /** A block that an index now has. */
  private record Added(int partition, int offset, int newObjects) {}

  private final long span;
  private final long firstEpoch;
  private final Map<Integer, LiveHistory> indexes = new ConcurrentHashMap<>();

  /** The epochs of each index, kept here so that the loop need not wait for an index's lock. */
  private final Map<Integer, BitSet> held = new HashMap<>();

  private long objects;

  CachedSpan(long span, int epochsPerSpan) {
    this.span = span;
    firstEpoch = span * epochsPerSpan;
  }

  long objects() {
    return objects;
  }

  /** Those of some epochs, counted from the span's first, that a partition lacks. */
  Slice missing(int partition, BitSet epochs) {
    return new Slice(partition, span, epochs).without(held(partition));
  }

  boolean holds(List<Integer> partitions, BitSet epochs) {
    return partitions.stream().allMatch(partition -> missing(partition, epochs).isEmpty());
  }

  /** Indexes blocks off the loop, reading each once. It is harmless to add one twice. */
  CompletableFuture<Void> add(Loop loop, ReferenceFrame frame, List<Block> blocks) {
    return loop.offload(() -> blocks.stream().map(block -> index(frame, block)).toList())
        .thenAccept(all -> all.forEach(this::note));
  }

  /** Whole only where this {@link #holds} every epoch that is not a gap. */
  Counts count(Area area, long from, long to) {
    Counts counts = new Counts(from, (int) (to - from));
    area.partitions()
        .forEach(partition -> requireNonNull(indexes.get(partition)).count(area, counts));
    return counts;
  }

  private Added index(ReferenceFrame frame, Block block) {
    boolean isNew =
        indexes
            .computeIfAbsent(
                block.partition(), partition -> new LiveHistory(frame, partition, span))
            .add(block);
    return new Added(
        block.partition(), (int) (block.epoch() - firstEpoch), isNew ? block.objects().size() : 0);
  }

  private BitSet held(int partition) {
    return held.computeIfAbsent(partition, none -> new BitSet());
  }

  private void note(Added added) {
    held(added.partition).set(added.offset);
    objects += added.newObjects;
  }
}
