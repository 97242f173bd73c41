package throng.client.wire;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.ALWAYS;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Preconditions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a feed received for one part of its source, during one epoch. A run declares one
 * for each part that it holds, even if no row came. Under the feed clock, a row is received at its
 * recorded time, or when the open epoch starts if that is later. Its size is bounded, since marks
 * say where rows were lost.
 *
 * @param part its index; 0 if the run {@linkplain Origin#parts names none}
 * @param received all rows, shed ones too, but for those that are outside or excluded
 * @param refused those of them that are invalid or future, or are late and no backlog
 * @param skipped those that the feed's caller passed over
 * @param delayed those sent or shed though older than the source's {@code max-delay}, and the
 *     <i>backlog</i>: late rows that are within {@code max-delay} of the part's newest so far
 * @param nameless those that were dropped with no mark, the skipped ones too unless they are a
 *     log's
 * @param leftOut the rows that are outside or excluded
 * @param arrivals when the first and last row of any kind came; null if none did
 * @param stretches how the newest time of the part's good rows rose, split at its longest jumps. A
 *     time that is later than its arrival counts as its arrival. Feeds of 0.6.0 give only {@code
 *     times}.
 * @param gap over 1% of its rows may have been lost on their way to the feed, or skipped in its log
 * @param awaited the part is not just empty: a feed was started for it alone, or records wait in it
 * @param scattered the source's rows go to any of its parts, whichever phone they are of
 * @param used its log has had records for the part, perhaps long ago
 * @param times the oldest and newest of the rows' own times. This and the next two are what a
 *     sealer of 0.6.0 finds pauses by, until the cluster is upgraded.
 * @param holeMillis the most by which a row was newer than all before it
 * @param silenceMillis the longest time between two arrivals
 * @param reread what was sent again of the part's log, and has been tallied; mostly null
 */
@JsonInclude(NON_DEFAULT)
public record Account(
    long epoch,
    int part,
    long received,
    long refused,
    long skipped,
    long delayed,
    long nameless,
    long leftOut,
    @Nullable Span arrivals,
    @JsonInclude(ALWAYS) List<Span> stretches,
    boolean gap,
    boolean awaited,
    boolean scattered,
    boolean used,
    @Nullable Span times,
    long holeMillis,
    long silenceMillis,
    @Nullable Reread reread) {
  public static final int MAX_STRETCHES = 9;

  /** From one time to another, both included, in Unix milliseconds. */
  public record Span(long first, long last) {
    public Span {
      Preconditions.checkArgument(first <= last, "a span ends before it starts");
    }
  }

  /**
   * Every row of a log's part between two times was sent again, after the tables were lost.
   *
   * @param loss as {@link FeedProtocol.View#lostTables} gave it before the first was sent
   * @param pauseMillis the most by which a row was newer than all before it
   */
  public record Reread(long loss, Span times, long rows, long pauseMillis) {}

  public Account {
    Preconditions.checkArgument(
        (part | received | refused | skipped | delayed | nameless | leftOut) >= 0
            && (holeMillis | silenceMillis) >= 0,
        "an account has a negative number");
    stretches = stretches == null ? Stream.ofNullable(times).toList() : List.copyOf(stretches);
    Preconditions.checkArgument(
        stretches.size() <= MAX_STRETCHES, "an account has too many stretches");
  }

  /** The same, of another part. */
  Account ofPart(int other) {
    return other == part
        ? this
        : new Account(
            epoch,
            other,
            received,
            refused,
            skipped,
            delayed,
            nameless,
            leftOut,
            arrivals,
            stretches,
            gap,
            awaited,
            scattered,
            used,
            times,
            holeMillis,
            silenceMillis,
            reread);
  }
}
