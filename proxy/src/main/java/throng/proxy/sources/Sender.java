package throng.proxy.sources;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account.Span;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Declarations.Accounts;

/**
 * One run of a feed, one partition of a log, or one JSON part, as of one epoch. Each phone is
 * charged to the last sender that brought it.
 *
 * @param startMillis when its first good row came
 * @param throughMillis its phones that ran out by then have switched off
 * @param closed its run has said that it is done
 * @param loyalty about the percentage of its reporting phones that it had before
 * @param passedOn its phones that have lately gone to other senders, less those that it took
 * @param walkedOut since it died, its phones that went to neighbours less those that went to heirs
 * @param switchedOff so many of its phones would usually have run out while it did not vouch
 * @param fillingSince it began with mostly new phones, and has had all their rows since this time;
 *     0 once that is a carry
 * @param fresh it began so, and has yet to stand in for another
 * @param blindMillis when tables with its phones were lost; 0 if it has made up for that
 * @param backlog null unless it is filling, and began with old rows
 * @param handover null unless it has stopped, and its phones come through others
 * @param usual what its own {@link Fall} is measured from; null unless its source has others
 */
@JsonInclude(NON_DEFAULT)
public record Sender(
    int id,
    Name name,
    long startMillis,
    Rhythm rhythm,
    long throughMillis,
    boolean closed,
    Group group,
    Peak peak,
    int loyalty,
    long passedOn,
    long walkedOut,
    double switchedOff,
    long fillingSince,
    boolean fresh,
    long blindMillis,
    @Nullable Backlog backlog,
    @Nullable Handover handover,
    Fall.@Nullable Usual usual) {

  /** Before the first of its good rows, whose times are given. */
  static Sender born(int id, Accounts accounts, List<Span> stretches) {
    long oldest = stretches.stream().mapToLong(Span::first).min().orElseThrow();
    long start = accounts.arrivals().mapToLong(Span::first).min().orElse(oldest);
    return new Sender(
        id,
        Name.NONE,
        start,
        Rhythm.startingAt(oldest),
        Long.MAX_VALUE,
        false,
        Group.RUNNING,
        new Peak(0, 0, 0, 0, true, false),
        0,
        0,
        0,
        0,
        0,
        false,
        0,
        null,
        null,
        null);
  }

  /**
   * What a successor has in common with it.
   *
   * @param log 0 unless it is a partition
   * @param part its index, or {@link Failure#WHOLE} if it names none
   * @param requests it is a JSON client's
   * @param keyless its producers write to any partition
   */
  @JsonInclude(NON_DEFAULT)
  public record Name(int log, int part, boolean requests, boolean keyless) {
    static final Name NONE = new Name(0, Failure.WHOLE, false, false);

    boolean named() {
      return part != Failure.WHOLE && !keyless;
    }

    /** Equal for the senders that may take each other's place. */
    long key() {
      return named() ? (long) log << Integer.SIZE | part : Failure.WHOLE;
    }
  }

  /**
   * How things stood at its last row. The numbers are held back.
   *
   * @param phones its own, with those that it had passed on
   * @param ofSource all its source's
   * @param lately those of its source's that had been heard lately
   * @param falling the share by which those had been falling in an epoch
   * @param alone no other sender of its name was running
   * @param surge its source had far more phones than usual
   */
  public record Peak(
      long phones, long ofSource, long lately, double falling, boolean alone, boolean surge) {}

  /**
   * How far others have taken a stopped sender's place.
   *
   * @param pauseMillis from its last row until they began to
   * @param replacedMillis when they had most of its phones; 0 until then
   * @param whole under a long carry, its source had its number once they had begun
   * @param forgottenMillis since then it is kept only while some tables name it; 0 until then
   */
  public record Handover(
      long pauseMillis, long replacedMillis, boolean whole, long forgottenMillis) {}

  /** With which others of its source the next scan sums its phones by tile. */
  public enum Group {
    /** Only the missing ones are summed. */
    RUNNING,
    /** Something is said of all its source's ground, or it has paused. */
    WATCHED,
    /** It is silent, or about to be. */
    QUIET,
    /** So it is, but its phones are going to another. */
    TAKEN,
    /** Most of them have gone. */
    REPLACED,
    /** It is forgotten, and the phones of its last minutes are running out under a long carry. */
    FORMER;

    /** Whether its standing phones are summed too. */
    boolean locates() {
      return this != RUNNING && this != FORMER;
    }
  }

  boolean forgotten() {
    return handover != null && handover.forgottenMillis > 0;
  }

  Sender asClosed() {
    return new Sender(
        id,
        name,
        startMillis,
        rhythm,
        throughMillis,
        true,
        group,
        peak,
        loyalty,
        passedOn,
        walkedOut,
        switchedOff,
        fillingSince,
        fresh,
        blindMillis,
        backlog,
        handover,
        usual);
  }
}
