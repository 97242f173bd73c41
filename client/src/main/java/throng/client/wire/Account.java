package throng.client.wire;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.base.Preconditions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a feed received for one part of its source, during one epoch. A run declares one
 * for each part that it holds, even if no row came. Under the feed clock, a row is received at its
 * recorded time, or when the open epoch starts if that is later.
 *
 * @param part its index; 0 if the run {@linkplain Origin#parts names none}
 * @param received all rows, shed ones too, but for those that are outside or excluded
 * @param refused those of them that are invalid or future, or are late and no backlog
 * @param skipped those that the feed's caller passed over
 * @param delayed those sent or shed though older than the source's {@code max-delay}, and the
 *     <i>backlog</i>: late rows that are within {@code max-delay} of the part's newest so far
 * @param arrivals when the first and last row of any kind came; null if none did
 * @param silenceMillis the longest time between two of those arrivals
 * @param times the oldest and newest of their own times, but for future and unreadable ones. A time
 *     that is later than its arrival counts as its arrival.
 * @param holeMillis the most by which a row was newer than all that this run had for the part, in
 *     earlier epochs too
 * @param tiles where the refused rows and the backlog were, as far as they say and the list has
 *     room
 * @param leftOut the rows that are outside or excluded
 * @param awaited the part is not just empty: a feed was started for it alone, or records wait in it
 * @param scattered the source's rows go to any of its parts, whichever phone they are of
 * @param refusedPhones where the run's phones are whose last report of the last carry was late or
 *     future. Only one of its parts has them.
 * @param used its log has had records for the part, perhaps long ago
 */
public record Account(
    long epoch,
    int part,
    long received,
    long refused,
    long skipped,
    long delayed,
    @Nullable Span arrivals,
    long silenceMillis,
    @Nullable Span times,
    long holeMillis,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Tile> tiles,
    long leftOut,
    boolean awaited,
    boolean scattered,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Crowd> refusedPhones,
    boolean used) {
  public static final int MAX_TILES = 4096;

  /** From one time to another, both included, in Unix milliseconds. */
  public record Span(long first, long last) {
    public Span {
      Preconditions.checkArgument(first <= last, "a span ends before it starts");
    }
  }

  /**
   * Rows that were not sent, in the tile that holds a position, in 1e-7 degree. Those from excluded
   * ground have {@link Rows#NO_POSITION}, and are in no other number of their account.
   */
  public record Tile(int latitude, int longitude, long refused, long backlog) {
    public Tile {
      Preconditions.checkArgument((refused | backlog) >= 0, "a tile has a negative number");
    }
  }

  /** Some phones, in the tile that holds a position. */
  public record Crowd(int latitude, int longitude, int phones) {
    public Crowd {
      Preconditions.checkArgument(phones >= 0, "a tile has a negative number");
    }
  }

  public Account {
    Preconditions.checkArgument(
        (part | received | refused | skipped | delayed | silenceMillis | holeMillis | leftOut) >= 0,
        "an account has a negative number");
    Preconditions.checkArgument(
        Math.max(tiles.size(), refusedPhones.size()) <= MAX_TILES, "an account has too many tiles");
    tiles = List.copyOf(tiles);
    refusedPhones = List.copyOf(refusedPhones);
  }

  public List<Span> stretches() {
    return times == null ? List.of() : List.of(times);
  }

  public long nameless() {
    return skipped;
  }

  public boolean gap() {
    return false;
  }
}
