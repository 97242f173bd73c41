package throng.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** How far one partition has been read. */
final class Partition {
  static final long UNKNOWN = -1;

  private static final int MAX_ENDS = 600;

  /** A record may wait so long for a fetch or a rebalance. */
  private static final long USUAL_LAG_MILLIS = 5000;

  final TopicPartition id;
  final Backlog backlog = new Backlog();

  /** The offset of the next record. */
  long position = UNKNOWN;

  /** Names the last record that was read, for {@link Bookmarks}; empty after a skip. */
  String bookmark = "";

  /** Whether the consumer is about to give that record again. */
  boolean atBookmark;

  /** The offset after its last record that no transaction holds back, a moment ago. */
  long readableEnd;

  /** Whether its next record waits for a transaction to end. */
  boolean blocked;

  /** Whether its last record had a key; null before the first. */
  @Nullable Boolean keyed;

  private boolean leaderless;

  /** Where the partition ended at some moments, oldest first, as far as that is still ahead. */
  private final Deque<End> ahead = new ArrayDeque<>();

  private record End(long offset, long atMillis) {}

  Partition(TopicPartition id) {
    this.id = id;
  }

  void follow(TopicWatch.Ends ends) {
    long end = ends.written().getOrDefault(id, 0L);
    leaderless = ends.offsets().containsKey(id) && !ends.written().containsKey(id);
    readableEnd = ends.offsets().getOrDefault(id, 0L);
    blocked = end > position && position >= readableEnd;
    // A log gets shorter if its topic is made again.
    ahead.removeIf(each -> ends.written().containsKey(id) && each.offset > end);
    if (position != UNKNOWN && (ahead.isEmpty() || end > ahead.getLast().offset)) {
      if (ahead.size() == MAX_ENDS) {
        ahead.removeLast();
      }
      ahead.add(new End(end, ends.askedMillis()));
    }
    ahead.removeIf(each -> each.offset <= position);
    if (ahead.isEmpty()) {
      backlog.caughtUp();
    }
  }

  /** Whether it may have records that can't be read now. */
  boolean behind(long nowMillis) {
    return leaderless || lagMillis(nowMillis) > USUAL_LAG_MILLIS;
  }

  /** The records before this offset have waited too long to count, whatever their stamps say. */
  long expiredUpTo(long nowMillis, Sink sink) {
    long writtenBy = nowMillis - sink.usefulForMillis() - 2 * sink.epochMillis();
    return ahead.stream()
        .filter(each -> each.atMillis < writtenBy)
        .mapToLong(each -> Math.min(each.offset, readableEnd))
        .max()
        .orElse(position);
  }

  long lagRecords() {
    return ahead.isEmpty() ? 0 : ahead.getLast().offset - position;
  }

  /** For how long the next record is known to have waited. No other machine's clock bears on it. */
  long lagMillis(long nowMillis) {
    return ahead.isEmpty() ? 0 : nowMillis - ahead.getFirst().atMillis;
  }
}
