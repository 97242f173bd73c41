package throng.ledger.gate;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.Objects;
import java.util.Set;
import throng.ledger.log.LogPosition;
import throng.ledger.log.MemberConfiguration;

/**
 * What a member tells another about itself. One of a later release may tell more.
 *
 * @param term the highest term that it has seen or promised
 * @param last the end of its log, or its gate's floor if that is higher
 * @param roster the members as of {@code last}
 * @param givenUp the members that an operator has told it to recover without
 * @param carried the last entry of its log from before the latest recovery, if it still has that
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record MemberStatus(
    String name,
    State state,
    long term,
    LogPosition last,
    MemberConfiguration roster,
    Set<String> givenUp,
    LogPosition carried) {
  /** Release 0.5.0 tells neither of the last two. */
  public MemberStatus {
    givenUp = Objects.requireNonNullElse(givenUp, Set.of());
    carried = Objects.requireNonNullElse(carried, LogPosition.NONE);
  }

  public MemberStatus(
      String name, State state, long term, LogPosition last, MemberConfiguration roster) {
    this(name, state, term, last, roster, Set.of(), LogPosition.NONE);
  }

  public enum State {
    /** At the gate, with no history on its disk. */
    BLANK,
    /** At the gate, with no history on its disk because it set a damaged one aside. */
    DAMAGED,
    /** At the gate, with an operator's word that a majority of the disks is lost. */
    MARKED,
    /** At the gate, with a disk that may be old. */
    GATED,
    /** Through the gate, but without a leader or behind it. */
    OPEN,
    FOLLOWING,
    LEADING;

    boolean remembers() {
      return compareTo(GATED) >= 0;
    }

    public boolean open() {
      return compareTo(OPEN) >= 0;
    }

    public boolean current() {
      return compareTo(FOLLOWING) >= 0;
    }
  }
}
