package throng.index.history;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import throng.model.Digest;
import throng.model.PlaceBlock;

/**
 * The blocks of one partition of places in one span, turned into a {@link PlaceColumn} for each
 * place as they come. It takes at most about 3 MB with 10-second epochs. Thread-safe.
 */
public final class PlaceColumns {
  private static final int BYTES_PER_WRITER = 80;

  private final int partition;
  private final List<PlaceColumn.Writer> writers = new ArrayList<>();
  private List<PlaceColumn.Run> timeline = List.of();
  private int blocks;

  public PlaceColumns(int partition) {
    this.partition = partition;
  }

  /** The epoch after the last block's. Only blocks from there on can be added. */
  public synchronized long end() {
    return timeline.isEmpty() ? Long.MIN_VALUE : Iterables.getLast(timeline).end();
  }

  /** Whether it has the blocks of some epochs, which are counted from the span's {@code first}. */
  public synchronized boolean holdsAll(long first, BitSet epochs) {
    BitSet missing = (BitSet) epochs.clone();
    timeline.forEach(run -> missing.clear((int) (run.first() - first), (int) (run.end() - first)));
    return missing.isEmpty();
  }

  public synchronized void add(PlaceBlock block) {
    Preconditions.checkArgument(
        block.partition() == partition && block.epoch() >= end(), "a place block is out of order");
    int next = 0;
    for (PlaceBlock.Entry entry : block.entries()) {
      int index = entry.place() - PlaceBlock.firstPlace(partition);
      while (writers.size() <= index) {
        writers.add(new PlaceColumn.Writer(blocks));
      }
      while (next < index) {
        writers.get(next++).addAbsent(block.noted());
      }
      writers.get(next++).add(entry);
    }
    writers.subList(next, writers.size()).forEach(writer -> writer.addAbsent(block.noted()));
    extendTimeline(block);
    blocks++;
  }

  /** A place's column, as it stands. */
  public synchronized PlaceColumn column(int place) {
    int index = place - PlaceBlock.firstPlace(partition);
    return index < 0 || index >= writers.size()
        ? PlaceColumn.EMPTY
        : new PlaceColumn(timeline, writers.get(index).changes());
  }

  public synchronized int heapBytes() {
    return writers.stream().mapToInt(writer -> BYTES_PER_WRITER + writer.heapBytes()).sum();
  }

  /** The bytes of a {@link PlaceSegment} with these blocks. */
  public synchronized byte[] compact(long span, Digest lastManifest) {
    List<byte[]> columns = writers.stream().map(PlaceColumn.Writer::changes).toList();
    return PlaceSegment.write(partition, span, lastManifest, timeline, columns);
  }

  private void extendTimeline(PlaceBlock block) {
    List<PlaceColumn.Run> runs = new ArrayList<>(timeline);
    long first = block.epoch();
    if (first == end()) {
      PlaceColumn.Run last = Iterables.getLast(runs);
      if (last.since() == block.since() && last.rungs() == 0 && last.noted() == block.noted()) {
        first = runs.remove(runs.size() - 1).first();
      }
    }
    int rungs = block.entries().isEmpty() ? 0 : block.entries().get(0).visitors().length();
    runs.add(new PlaceColumn.Run(first, block.epoch() + 1, block.since(), rungs, block.noted()));
    timeline = List.copyOf(runs);
  }
}
