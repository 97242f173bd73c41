package throng.kafka;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Tells which offsets may be committed. Rows are numbered as they are read, from 1, and their
 * verdicts come in any order. A checkpoint is safe once every row before it has one. Any thread may
 * call {@link #answered}; the rest is for the reader's.
 */
final class Checkpoints {
  /** So many rows may follow one that lacks its verdict. At 400,000 a second, that is 80 s. */
  private static final int MAX_ROWS = 1 << 25;

  /** With room for a poll that starts just under the limit. */
  private static final int WORDS = 2 * MAX_ROWS / Long.SIZE;

  /** A ring with a bit for each row, set by its verdict. */
  private final AtomicLongArray answered = new AtomicLongArray(WORDS);

  private final Deque<Checkpoint> waiting = new ArrayDeque<>();
  private final Map<TopicPartition, OffsetAndMetadata> safe = new HashMap<>();
  private Map<TopicPartition, OffsetAndMetadata> moved = new HashMap<>();
  private final AtomicLong lastLost = new AtomicLong();
  private long rows;

  /** All rows up to this one have their verdicts. */
  private long settled;

  private record Checkpoint(long rows, Map<TopicPartition, OffsetAndMetadata> offsets) {}

  long nextRow() {
    return ++rows;
  }

  void answered(long row) {
    answered.accumulateAndGet(word(row - 1), 1L << (row - 1), (bits, bit) -> bits | bit);
  }

  /** Says, before it is {@link #answered}, that a row may not have reached the tables. */
  void lost(long row) {
    lastLost.accumulateAndGet(row, Math::max);
  }

  /** The last row that was {@link #lost}; 0 if none was. */
  long lastLost() {
    return lastLost.get();
  }

  /** How many have been numbered. */
  long rows() {
    return rows;
  }

  /** Whether all rows up to one had their verdicts, as of the last checkpoint. */
  boolean areAnswered(long row) {
    return row <= settled;
  }

  /** Notes that all of a partition before an offset has been numbered, or passed over. */
  void reached(TopicPartition partition, OffsetAndMetadata next) {
    moved.put(partition, next);
  }

  /** Makes a checkpoint, and gives the newest safe offset of each partition that has one. */
  Map<TopicPartition, OffsetAndMetadata> safe() {
    if (!moved.isEmpty()) {
      waiting.add(new Checkpoint(rows, moved));
      moved = new HashMap<>();
    }
    settle();
    while (!waiting.isEmpty() && waiting.getFirst().rows <= settled) {
      safe.putAll(waiting.removeFirst().offsets);
    }
    return Map.copyOf(safe);
  }

  /** Stops giving a partition's offset, unless a newer one is or becomes safe. */
  void drop(TopicPartition partition, OffsetAndMetadata offset) {
    safe.remove(partition, offset);
  }

  /** Drops some partitions' offsets, safe or not yet. */
  void forget(Collection<TopicPartition> partitions) {
    for (TopicPartition partition : partitions) {
      safe.remove(partition);
      moved.remove(partition);
      waiting.forEach(checkpoint -> checkpoint.offsets.remove(partition));
    }
  }

  /** Drops every offset, since other members may have committed far later ones. */
  void clear() {
    safe.clear();
    moved.clear();
    waiting.clear();
  }

  /** The first row that lacks its verdict, as of the last checkpoint; 0 if none does. */
  long awaited() {
    return settled < rows ? settled + 1 : 0;
  }

  boolean hasRoom() {
    return rows - settled < MAX_ROWS;
  }

  private void settle() {
    long bits = answered.get(word(settled));
    for (; bits == -1; bits = answered.get(word(settled))) {
      answered.set(word(settled), 0);
      settled += Long.SIZE - settled % Long.SIZE;
    }
    settled += Long.numberOfTrailingZeros(~bits) - settled % Long.SIZE;
  }

  private static int word(long index) {
    return (int) (index / Long.SIZE % WORDS);
  }
}
