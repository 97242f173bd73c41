package throng.gateway.read;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.model.Block;
import throng.model.Partitions;
import throng.net.loop.Loop;
import throng.protocol.Slice;

/** The blocks of one span that {@link RecentCache} has. All but {@link #count} is for the loop. */
final class CachedSpan {
  /** A block that an index now has. */
  private record Added(int partition, int offset, int newObjects) {}

  private final long span;
  private final long firstEpoch;
  private final List<LiveHistory> indexes = new ArrayList<>();

  /** The epochs of each index, kept here so that the loop need not wait for an index's lock. */
  private final List<BitSet> held = new ArrayList<>();

  private long objects;

  CachedSpan(ReferenceFrame frame, long span) {
    this.span = span;
    firstEpoch = span * frame.epochsPerSpan();
    for (int partition = 0; partition < Partitions.COUNT; partition++) {
      indexes.add(new LiveHistory(frame, partition, span));
      held.add(new BitSet());
    }
  }

  long objects() {
    return objects;
  }

  /** Those of some epochs, counted from the span's first, that a partition lacks. */
  Slice missing(int partition, BitSet epochs) {
    return new Slice(partition, span, epochs).without(held.get(partition));
  }

  boolean holds(List<Integer> partitions, BitSet epochs) {
    return partitions.stream().allMatch(partition -> missing(partition, epochs).isEmpty());
  }

  /** Indexes blocks off the loop, reading each once. It is harmless to add one twice. */
  CompletableFuture<Void> add(Loop loop, List<Block> blocks) {
    return loop.offload(() -> blocks.stream().map(this::index).toList())
        .thenAccept(all -> all.forEach(this::note));
  }

  /** Whole only where this {@link #holds} every epoch that is not a gap. */
  Counts count(Area area, long from, long to) {
    Counts counts = new Counts(from, (int) (to - from));
    area.partitions().forEach(partition -> indexes.get(partition).count(area, counts));
    return counts;
  }

  private Added index(Block block) {
    boolean isNew = indexes.get(block.partition()).add(block);
    return new Added(
        block.partition(), (int) (block.epoch() - firstEpoch), isNew ? block.objects().size() : 0);
  }

  private void note(Added added) {
    held.get(added.partition).set(added.offset);
    objects += added.newObjects;
  }
}
