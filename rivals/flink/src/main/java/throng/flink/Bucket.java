package throng.flink;

import static throng.flink.TallyRule.NO_KEY;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import org.apache.flink.util.Collector;

/** A hash table of phones that fits the cache, and the rows that wait for the epoch's close. */
final class Bucket {
  /** An entry is a phone or 0, its newest time and key, and the key that it was last tallied by. */
  private static final int STRIDE = 4;

  private final LongArrayList rows = new LongArrayList();
  private long[] entries = new long[16 * STRIDE];
  private int size;

  void add(long phone, long time, long key) {
    rows.add(phone);
    rows.add(time);
    rows.add(key);
  }

  void close(long epoch, Collector<Long> changes) {
    long[] waiting = rows.elements();
    for (int row = 0; row < rows.size(); row += 3) {
      int at = entryOf(waiting[row]);
      if (waiting[row + 1] > entries[at + 1]) {
        entries[at + 1] = waiting[row + 1];
        entries[at + 2] = waiting[row + 2];
      }
    }
    rows.clear();
    long oldest = TallyRule.EPOCHS.referenceMillis(epoch) - TallyRule.PARAMETERS.carryMillis();
    for (int at = 0; at < entries.length; at += STRIDE) {
      if (entries[at] != 0) {
        long key = entries[at + 1] >= oldest ? entries[at + 2] : NO_KEY;
        Changes.move(entries[at + 3], key, epoch, changes);
        entries[at + 3] = key;
      }
    }
  }

  private int entryOf(long phone) {
    int at = slotOf(phone);
    if (entries[at] == 0) {
      if (++size * STRIDE > entries.length * 3 / 4) {
        grow();
        at = slotOf(phone);
      }
      entries[at] = phone;
      entries[at + 3] = NO_KEY;
    }
    return at;
  }

  private int slotOf(long phone) {
    int at = ((int) phone * STRIDE) & (entries.length - 1);
    while (entries[at] != phone && entries[at] != 0) {
      at = (at + STRIDE) & (entries.length - 1);
    }
    return at;
  }

  private void grow() {
    long[] old = entries;
    entries = new long[2 * old.length];
    for (int at = 0; at < old.length; at += STRIDE) {
      if (old[at] != 0) {
        System.arraycopy(old, at, entries, slotOf(old[at]), STRIDE);
      }
    }
  }

  int savedBytes() {
    return Long.BYTES * (1 + rows.size() + size * STRIDE);
  }

  void save(ByteBuffer bytes) {
    bytes.putInt(rows.size()).putInt(size);
    rows.forEach((long word) -> bytes.putLong(word));
    for (int at = 0; at < entries.length; at += STRIDE) {
      for (int word = 0; word < STRIDE && entries[at] != 0; word++) {
        bytes.putLong(entries[at + word]);
      }
    }
  }

  void restore(ByteBuffer bytes) {
    int words = bytes.getInt();
    int phones = bytes.getInt();
    for (int word = 0; word < words; word++) {
      rows.add(bytes.getLong());
    }
    for (int phone = 0; phone < phones; phone++) {
      int at = entryOf(bytes.getLong());
      for (int word = 1; word < STRIDE; word++) {
        entries[at + word] = bytes.getLong();
      }
    }
  }
}
