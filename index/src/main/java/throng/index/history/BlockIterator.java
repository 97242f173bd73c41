package throng.index.history;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.index.series.KeyedTable;
import throng.index.series.PackedTable;
import throng.index.series.Series;
import throng.index.series.TileRollup;
import throng.model.Block;
import throng.model.FormatException;

/**
 * Turns a segment's series back into the bytes of its blocks. Every compaction and repair does so
 * for whole segments, with no optimizing compiler, so its loops are flat and make no calls.
 */
final class BlockIterator extends AbstractIterator<Segment.EncodedBlock> {
  /** The changes of so many entries and slots fit a core's cache. */
  private static final int MAX_CHANGES = 1 << 17;

  private final long[] epochs;
  private final LongPredicate wanted;
  private final Block.Encoder encoder;
  private final int mostGroups;

  // By entry, tile after tile.
  private final Series.Reader[] readers;
  private final long[] keys;
  private final int[] holders;
  private final int[] groups;

  /** A row for each slot up to {@link #readEnd}, with a spare column for what nothing holds. */
  private int[] changes = {};

  private int readFirst;
  private int readEnd;
  private int slot;

  // The objects of one block.
  private final long[] presentKeys;
  private final int[] presentGroups;

  BlockIterator(
      ReferenceFrame frame,
      Block.Encoder encoder,
      long[] epochs,
      KeyedTable tiles,
      PackedTable[] details,
      LongPredicate wanted) {
    this.epochs = epochs;
    this.wanted = wanted;
    this.encoder = encoder;
    mostGroups = Integer.MAX_VALUE / frame.k();
    int entries = Arrays.stream(details).mapToInt(PackedTable::size).sum();
    readers = new Series.Reader[entries];
    keys = new long[entries];
    holders = new int[entries];
    groups = new int[entries];
    presentKeys = new long[entries];
    presentGroups = new int[entries];
    TileRollup rollup = new TileRollup(frame);
    int first = 0;
    for (int tile = 0; tile < details.length; tile++) {
      PackedTable table = details[tile];
      for (int entry = 0; entry < table.size(); entry++) {
        int holder = table.find(rollup.holder(table.key(entry)));
        readers[first + entry] = table.reader(entry);
        keys[first + entry] = rollup.objectKey(tiles.key(tile), table.key(entry));
        holders[first + entry] = holder < 0 ? entries : first + holder;
      }
      first += table.size();
    }
  }

  @Override
  protected Segment.@Nullable EncodedBlock computeNext() {
    while (slot < epochs.length && !wanted.test(epochs[slot])) {
      slot++;
    }
    if (slot == epochs.length) {
      return endOfData();
    }
    if (slot >= readEnd) {
      readChanges();
    }
    int size = applyChanges();
    long epoch = epochs[slot++];
    return new Segment.EncodedBlock(epoch, encoder.encode(epoch, presentKeys, presentGroups, size));
  }

  /** Those of some wanted slots in a row. The first also gets those of the slots passed over. */
  private void readChanges() {
    int width = groups.length + 1;
    int most = slot + Ints.constrainToRange(MAX_CHANGES / width, 1, epochs.length - slot);
    readFirst = slot;
    readEnd = slot + 1;
    while (readEnd < most && wanted.test(epochs[readEnd])) {
      readEnd++;
    }
    int size = (readEnd - readFirst) * width;
    if (changes.length < size) {
      changes = new int[size];
    }
    for (int entry = 0; entry < readers.length; entry++) {
      readers[entry].transfer(readFirst, readEnd, changes, width, holders[entry], entry);
    }
  }

  /** Clears the slot's row, and gives the number of its objects. */
  private int applyChanges() {
    int[] now = groups;
    int[] rows = changes;
    long[] allKeys = keys;
    long[] someKeys = presentKeys;
    int[] someGroups = presentGroups;
    int most = mostGroups;
    int row = (slot - readFirst) * (now.length + 1);
    int size = 0;
    int outOfRange = 0;
    for (int entry = 0; entry < now.length; entry++) {
      int value = now[entry] + rows[row + entry];
      rows[row + entry] = 0;
      now[entry] = value;
      outOfRange |= value | (most - value);
      // With no branch, since it could not be predicted.
      someKeys[size] = allKeys[entry];
      someGroups[size] = value;
      size += -value >>> 31;
    }
    if (outOfRange < 0) {
      throw FormatException.corrupt("a segment's roll-ups do not add up");
    }
    return size;
  }
}
