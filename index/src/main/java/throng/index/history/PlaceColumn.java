package throng.index.history;

import static throng.index.history.PlaceRows.DEPTH;
import static throng.index.history.PlaceRows.PRESENT;
import static throng.index.history.PlaceRows.VISITS;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.model.Place;
import throng.model.PlaceBlock;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;

/**
 * One place's entries in the blocks of one span. Only changes are written, so a busy place takes
 * about six bytes an epoch beside its ladders, and a blank one next to nothing.
 *
 * <pre>
 * change   twice the change of present, plus 1 if details follow
 * details  four times the blocks skipped, plus 2 if a depth follows and 1 if a ladder does
 * depth    0 while the place is not in force
 *          the change of visits; in a noted block twice that, plus 1 if notes follow
 * notes    their changes, if there are any
 * ladder   each number less the one before; left out if all are blank
 * </pre>
 *
 * @param timeline the blocks of the partition, which all its places share
 */
@SuppressWarnings("ArrayRecordComponent")
public record PlaceColumn(List<Run> timeline, byte[] changes) {
  public static final PlaceColumn EMPTY = new PlaceColumn(List.of(), new byte[0]);

  /** A span of the shortest epochs. */
  private static final int MAX_BLOCKS = 3600;

  private static final int BYTES_PER_RUN = 40;
  private static final int NEW_DEPTH = 2;
  private static final int LADDER = 1;
  private static final int FLAG_BITS = 2;

  /** It is added to the rungs of a run that is noted. */
  private static final int NOTED = 64;

  /**
   * The blocks of the epochs {@code [first, end)}, which have one {@link PlaceBlock#since}.
   *
   * @param rungs the length of the ladders in the last of them; the others have none
   * @param noted whether they are {@linkplain PlaceBlock#noted noted}
   */
  public record Run(long first, long end, long since, int rungs, boolean noted) {
    int rungsIn(long epoch) {
      return epoch == end - 1 ? rungs : 0;
    }
  }

  public int heapBytes() {
    return changes.length + BYTES_PER_RUN * (timeline.size() + 2);
  }

  public void write(Output out) {
    writeTimeline(timeline, out);
    out.bytes(changes);
  }

  public static PlaceColumn read(Input in) {
    return new PlaceColumn(readTimeline(in), in.bytes());
  }

  static void writeTimeline(List<Run> timeline, Output out) {
    out.unsigned(timeline.size());
    long end = 0;
    long since = 0;
    for (Run run : timeline) {
      out.signed(run.first - end).unsigned(run.end - run.first);
      out.signed(run.since - since).unsigned(run.rungs + (run.noted ? NOTED : 0));
      end = run.end;
      since = run.since;
    }
  }

  static List<Run> readTimeline(Input in) {
    List<Run> timeline = new ArrayList<>();
    long end = 0;
    long since = 0;
    int room = MAX_BLOCKS;
    for (int left = in.upTo(MAX_BLOCKS); left > 0; left--) {
      long first = end + in.signed();
      if (first < end && !timeline.isEmpty()) {
        throw FormatException.corrupt("a place's epochs are out of order");
      }
      int length = in.upTo(room);
      room -= length;
      end = first + length;
      since += in.signed();
      int rungs = in.upTo(NOTED + VisitorLadder.MAX_STARTS);
      if (rungs % NOTED > VisitorLadder.MAX_STARTS) {
        throw FormatException.corrupt("a place's ladder is too long");
      }
      timeline.add(new Run(first, end, since, rungs % NOTED, rungs >= NOTED));
    }
    return List.copyOf(timeline);
  }

  /** Takes a place's entry in each block, in order. */
  static final class Writer {
    private final Output out = new Output();
    private int unchanged;
    private int depth;
    private int present;
    private int visits;
    private PlaceNotes notes = PlaceNotes.USUAL;

    /** For a place that is in none of so many earlier blocks. */
    Writer(int blocks) {
      unchanged = blocks;
    }

    void addAbsent(boolean noted) {
      add(0, present, visits, ImmutableIntArray.of(), noted ? notes : null);
    }

    void add(PlaceBlock.Entry entry) {
      add(entry.depth(), entry.present(), entry.visits(), entry.visitors(), entry.notes());
    }

    private void add(
        int newDepth,
        int newPresent,
        int newVisits,
        ImmutableIntArray ladder,
        @Nullable PlaceNotes newNotes) {
      boolean sameNotes = newNotes == null || newNotes.equals(notes);
      boolean blank = ladder.isEmpty() || ladder.stream().allMatch(visitors -> visitors == 0);
      int flags = (newDepth == depth ? 0 : NEW_DEPTH) | (blank ? 0 : LADDER);
      if (flags == 0 && newPresent == present && newVisits == visits && sameNotes) {
        unchanged++;
        return;
      }
      int details = unchanged << FLAG_BITS | flags;
      out.signed(2L * (newPresent - present) + (details == 0 ? 0 : 1));
      if (details != 0) {
        out.unsigned(details);
      }
      if (newDepth != depth) {
        out.unsigned(newDepth);
      }
      long more = (long) newVisits - visits;
      out.signed(newNotes == null ? more : 2 * more + (sameNotes ? 0 : 1));
      if (newNotes != null && !sameNotes) {
        newNotes.write(out, notes);
        notes = newNotes;
      }
      for (int rung = 0; !blank && rung < ladder.length(); rung++) {
        out.signed(ladder.get(rung) - (rung == 0 ? 0 : ladder.get(rung - 1)));
      }
      unchanged = 0;
      depth = newDepth;
      present = newPresent;
      visits = newVisits;
    }

    byte[] changes() {
      return out.toByteArray();
    }

    int heapBytes() {
      return out.capacity();
    }
  }

  /** Gives back what a {@link Writer} took. */
  static final class Reader {
    private static final ImmutableIntArray BLANKS =
        ImmutableIntArray.copyOf(new int[VisitorLadder.MAX_STARTS]);

    /** The numbers of the last block, as in {@link PlaceRows}. */
    final int[] row = new int[PlaceRows.WIDTH];

    private final int place;
    private final Input in;

    // The start of the next change.
    private long change;
    private int flags;
    private int unchanged;

    Reader(int place, byte[] changes) {
      this.place = place;
      in = new Input(changes);
      readAhead();
    }

    /** The entry in the next block, which is that of this epoch; null if it has none. */
    PlaceBlock.@Nullable Entry next(Run run, long epoch) {
      ImmutableIntArray ladder = advance(run, epoch);
      return row[DEPTH] == 0 ? null : PlaceRows.entry(place, row, 0, ladder, run.noted);
    }

    /** Moves on to that block, and gives its ladder. */
    ImmutableIntArray advance(Run run, long epoch) {
      int rungs = run.rungsIn(epoch);
      ImmutableIntArray ladder = BLANKS.subArray(0, rungs);
      if (unchanged-- == 0) {
        row[DEPTH] = (flags & NEW_DEPTH) == 0 ? row[DEPTH] : in.upTo(Place.MAX_DEPTH);
        row[PRESENT] = count(row[PRESENT] + (change >> 1));
        long more = in.signed();
        row[VISITS] = count(row[VISITS] + (run.noted ? more >> 1 : more));
        if (run.noted && (more & 1) == 1) {
          PlaceNotes.readChanges(in, row);
        }
        ladder = (flags & LADDER) == 0 ? ladder : readLadder(rungs);
        readAhead();
      }
      return ladder;
    }

    private ImmutableIntArray readLadder(int rungs) {
      int[] ladder = new int[rungs];
      int visitors = 0;
      for (int rung = 0; rung < rungs; rung++) {
        visitors = count(visitors + in.signed());
        ladder[rung] = visitors;
      }
      return ImmutableIntArray.copyOf(ladder);
    }

    private void readAhead() {
      if (in.remaining() == 0) {
        unchanged = Integer.MAX_VALUE;
        return;
      }
      change = in.signed();
      int details = (change & 1) == 0 ? 0 : in.upTo(MAX_BLOCKS << FLAG_BITS);
      flags = details & (NEW_DEPTH | LADDER);
      unchanged = details >> FLAG_BITS;
    }

    private static int count(long value) {
      if (value < 0 || value > Integer.MAX_VALUE) {
        throw FormatException.corrupt("a place's count is out of range");
      }
      return (int) value;
    }
  }
}
