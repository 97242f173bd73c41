package throng.ledger.log;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * A place in the log, ordered as Raft compares logs.
 *
 * <p>The high half of a term is its <em>generation</em>. Elections count up the low half; only a
 * recovery from a lost majority starts a new generation, which so outranks every term that the lost
 * members could have reached.
 */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition NONE = new LogPosition(0, -1);

  /** Terms follow the clock for 68 years from this, and then only count elections. */
  private static final Instant ORIGIN = Instant.parse("2020-01-01T00:00:00Z");

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  /** Ratis gives the end of an empty log as null, or as term 0 with an index of 0 or -1. */
  public static LogPosition of(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() == 0
        ? NONE
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  public static long generationOf(long term) {
    return term >>> Integer.SIZE;
  }

  public static long firstTermOf(long generation) {
    return generation << Integer.SIZE;
  }

  /**
   * A term of the same generation that counts the seconds since {@link #ORIGIN}. A cold start may
   * be from empty or restored disks, so it moves on to this, and repeats no term of the history
   * that they lost.
   */
  public static long termAt(long term, Instant now) {
    return firstTermOf(generationOf(term))
        + Longs.constrainToRange(Duration.between(ORIGIN, now).toSeconds(), 0, Integer.MAX_VALUE);
  }

  public long generation() {
    return generationOf(term);
  }

  /**
   * The place for an entry that no leader wrote. Two such entries have the same place only if they
   * follow the same log, and are in the order of their logs.
   */
  public LogPosition nextInNewGeneration() {
    return new LogPosition(term + firstTermOf(1), index + 1);
  }

  public boolean before(LogPosition other) {
    return compareTo(other) < 0;
  }

  public TermIndex toRatis() {
    return TermIndex.valueOf(term, index);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
