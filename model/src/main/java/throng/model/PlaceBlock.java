package throng.model;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one epoch releases about the named places of one partition. Equal blocks have equal bytes.
 *
 * <p>The body is the epoch, the partition, the epochs after {@code since}, the length of a ladder
 * and the number of places. Then, for each place: the step from the last id times four, plus its
 * depth; present; visits; its ladder; and, in version 2, its {@link PlaceNotes}.
 *
 * @param since the first epoch from which the proxies remember every visit. Numbers that reach
 *     further back may be short.
 * @param entries one for each place in force, by rising id
 */
public record PlaceBlock(long epoch, int partition, long since, List<Entry> entries) {
  public static final Format FORMAT = new Format("place block", "THPB", 1, 2);

  /** The version of a block whose entries have notes. */
  private static final int NOTED = 2;

  /** The partition of the first places. Those before it hold cells. */
  public static final int FIRST_PARTITION = 1024;

  public static final int PLACES_PER_PARTITION = 1024;

  private static final int DEPTHS = Place.MAX_DEPTH + 1;

  /**
   * One place's numbers, each less its {@link PlaceHoldback}. Zero is a blank: under k were left.
   *
   * @param depth the most places that share a point of this one, itself included
   * @param visits since midnight, UTC
   * @param visitors in a slot's last epoch, the different phones since each start of the {@link
   *     VisitorLadder}; otherwise empty
   * @param notes null in version 1
   */
  public record Entry(
      int place,
      int depth,
      int present,
      int visits,
      ImmutableIntArray visitors,
      @Nullable PlaceNotes notes) {
    /** One of version 1. */
    public Entry(int place, int depth, int present, int visits, ImmutableIntArray visitors) {
      this(place, depth, present, visits, visitors, null);
    }
  }

  public PlaceBlock {
    entries = List.copyOf(entries);
    Preconditions.checkArgument(since <= epoch, "a place block remembers the future");
    int last = 0;
    for (Entry entry : entries) {
      Preconditions.checkArgument(
          entry.place > last
              && partitionOf(entry.place) == partition
              && entry.depth >= 1
              && entry.depth <= Place.MAX_DEPTH
              && entry.visitors.length() == entries.get(0).visitors.length()
              && (entry.notes == null) == (entries.get(0).notes == null),
          "place %s does not fit in its block",
          entry.place);
      last = entry.place;
    }
  }

  public static int partitionOf(int place) {
    return FIRST_PARTITION + (place - 1) / PLACES_PER_PARTITION;
  }

  /** The lowest id that a partition can hold. */
  public static int firstPlace(int partition) {
    return (partition - FIRST_PARTITION) * PLACES_PER_PARTITION + 1;
  }

  /** Whether it has entries with notes. */
  public boolean noted() {
    return !entries.isEmpty() && entries.get(0).notes != null;
  }

  public byte[] encode() {
    Output out = new Output().signed(epoch).unsigned(partition).unsigned(epoch - since);
    out.unsigned(entries.isEmpty() ? 0 : entries.get(0).visitors.length()).unsigned(entries.size());
    int last = firstPlace(partition) - 1;
    for (Entry entry : entries) {
      out.unsigned((entry.place - last - 1L) * DEPTHS + entry.depth);
      out.unsigned(entry.present).unsigned(entry.visits);
      entry.visitors.forEach(out::unsigned);
      if (entry.notes != null) {
        entry.notes.write(out, PlaceNotes.USUAL);
      }
      last = entry.place;
    }
    return FORMAT.wrap(out.toByteArray(), noted() ? NOTED : FORMAT.oldest());
  }

  public static PlaceBlock decode(byte[] bytes) {
    return FORMAT.readVersioned(bytes, PlaceBlock::read);
  }

  private static PlaceBlock read(Input in, int version) {
    long epoch = in.signed();
    int partition = in.upTo(partitionOf(Place.MAX_ID));
    long since = epoch - in.unsigned();
    if (partition < FIRST_PARTITION || !Epochs.isTime(epoch) || !Epochs.isTime(since)) {
      throw FormatException.corrupt("a place block has no valid epoch or partition");
    }
    int rungs = in.upTo(VisitorLadder.MAX_STARTS);
    List<Entry> entries = new ArrayList<>();
    int place = firstPlace(partition) - 1;
    for (int left = in.upTo(PLACES_PER_PARTITION); left > 0; left--) {
      int head = in.upTo(PLACES_PER_PARTITION * DEPTHS);
      place += 1 + head / DEPTHS;
      int present = in.upTo(Integer.MAX_VALUE);
      int visits = in.upTo(Integer.MAX_VALUE);
      ImmutableIntArray.Builder visitors = ImmutableIntArray.builder(rungs);
      for (int rung = 0; rung < rungs; rung++) {
        visitors.add(in.upTo(Integer.MAX_VALUE));
      }
      PlaceNotes notes = version < NOTED ? null : PlaceNotes.read(in, PlaceNotes.USUAL);
      entries.add(new Entry(place, head % DEPTHS, present, visits, visitors.build(), notes));
    }
    try {
      return new PlaceBlock(epoch, partition, since, entries);
    } catch (IllegalArgumentException e) {
      throw FormatException.corrupt("a place block is inconsistent: " + e.getMessage());
    }
  }
}
