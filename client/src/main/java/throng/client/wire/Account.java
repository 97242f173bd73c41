package throng.client.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import com.google.common.math.LongMath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a feed received for one part of its source, during one epoch. A run declares one
 * for each part that it holds, even if no row came. Under the feed clock, a row is received at its
 * recorded time, or when the open epoch starts if that is later.
 *
 * @param part its index; 0 if the run {@linkplain Origin#parts names none}
 * @param received all rows, but for those that are outside the service area, excluded or shed
 * @param refused those of them that were not sent: invalid, late, future, or with no fix
 * @param skipped those that the feed's caller passed over, such as a backlog
 * @param delayed those that were sent, but were older than the source's {@code max-delay}
 * @param arrivals when the first and last row came, shed ones included; null if none did
 * @param times the oldest and newest of those rows' own times, but for future and invalid ones
 * @param holeMillis the most by which a row was newer than all that this run had for the part
 * @param squares where the refused rows were, if they said
 */
public record Account(
    long epoch,
    int part,
    long received,
    long refused,
    long skipped,
    long delayed,
    @Nullable Span arrivals,
    @Nullable Span times,
    long holeMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Square> squares) {

  /** From one time to another, both included, in Unix milliseconds. */
  public record Span(long first, long last) {
    public Span {
      Preconditions.checkArgument(first <= last, "a span ends before it starts");
    }

    static @Nullable Span around(@Nullable Span one, @Nullable Span other) {
      if (one == null || other == null) {
        return one == null ? other : one;
      }
      return new Span(Math.min(one.first, other.first), Math.max(one.last, other.last));
    }
  }

  /** Refused rows in the square of 4 by 4 tiles that holds a position, in 1e-7 degree. */
  public record Square(int latitude, int longitude, long rows) {
    public Square {
      Preconditions.checkArgument(rows >= 0, "a square has a negative number of rows");
    }
  }

  public Account {
    Preconditions.checkArgument(
        (part | received | refused | skipped | delayed | holeMillis) >= 0,
        "an account has a negative number");
    squares = List.copyOf(squares);
  }

  /** The rows that were refused, skipped or delayed. */
  public long unsound() {
    return LongMath.saturatedAdd(refused, LongMath.saturatedAdd(skipped, delayed));
  }

  /** The part's account, when another run has held it in the same epoch. */
  public Account plus(Account other) {
    return new Account(
        epoch,
        part,
        LongMath.saturatedAdd(received, other.received),
        LongMath.saturatedAdd(refused, other.refused),
        LongMath.saturatedAdd(skipped, other.skipped),
        LongMath.saturatedAdd(delayed, other.delayed),
        Span.around(arrivals, other.arrivals),
        Span.around(times, other.times),
        Math.max(holeMillis, other.holeMillis),
        ImmutableList.<Square>builder().addAll(squares).addAll(other.squares).build());
  }
}
