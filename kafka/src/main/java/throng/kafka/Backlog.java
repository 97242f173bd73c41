package throng.kafka;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Tells when the reader of one partition is too far behind, and how far it may skip. The reports'
 * own times decide the first. Kafka can only search by its records' timestamps, which come from
 * another clock, so those are used for the second alone.
 */
final class Backlog {
  /**
   * A few wrong clocks never outnumber the useful reports by so many. A shorter backlog is read.
   */
  private static final int TELLING_ROWS = 100;

  /** A search holds its partition up for about as long as so many records take to read. */
  private static final int WORTH_A_SEARCH = 100_000;

  private static final long NEVER = Long.MAX_VALUE;

  private int lead;

  /** The most by which a record of the backlog was stamped before its report was made. */
  private long slowMillis;

  private long firstSkipMillis = NEVER;
  private long readsUpTo;

  void useful() {
    lead = Math.max(0, lead - 1);
  }

  /** Notes a report that is too old to count, and its record's timestamp. */
  void useless(long timeMillis, long stampMillis) {
    slowMillis = Math.max(lead == 0 ? 0 : slowMillis, timeMillis - stampMillis);
    lead = Math.min(2 * TELLING_ROWS, lead + 1);
  }

  void caughtUp() {
    readsUpTo = 0;
    firstSkipMillis = NEVER;
  }

  boolean isFound() {
    return lead >= TELLING_ROWS;
  }

  /**
   * Gives the timestamp to skip to, and starts to watch anew. A reader that is still behind a carry
   * after it first skipped is too slow for its partition. It goes to the present, or it would only
   * ever read reports that are about to run out.
   */
  long search(long oldestUsefulMillis, long usefulForMillis) {
    lead = 0;
    boolean tooSlow = isTooSlow(oldestUsefulMillis, usefulForMillis);
    return Math.max(0, oldestUsefulMillis + (tooSlow ? usefulForMillis : 0) - slowMillis);
  }

  boolean isTooSlow(long oldestUsefulMillis, long usefulForMillis) {
    return firstSkipMillis < oldestUsefulMillis - usefulForMillis;
  }

  /** Notes where a scan from one offset met a record that may count. */
  void scanned(long from, long met) {
    readsUpTo = met - from < WORTH_A_SEARCH ? met + WORTH_A_SEARCH : 0;
  }

  /** Whether old and new records lie so close together here that it is quicker to read them all. */
  boolean isMixedAt(long position) {
    return position < readsUpTo;
  }

  void skipped(long oldestUsefulMillis) {
    firstSkipMillis = Math.min(firstSkipMillis, oldestUsefulMillis);
  }

  /**
   * A broker that meets a damaged batch fails the whole search, which is then left to the probe.
   */
  static Map<TopicPartition, OffsetAndTimestamp> firstStamped(
      Consumer<?, ?> consumer, Map<TopicPartition, Long> targets, Duration timeout) {
    try {
      return consumer.offsetsForTimes(targets, timeout);
    } catch (RetriableException e) {
      return Maps.transformValues(targets, time -> new OffsetAndTimestamp(0, time));
    }
  }
}
