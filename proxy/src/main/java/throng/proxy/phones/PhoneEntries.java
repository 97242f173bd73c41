package throng.proxy.phones;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.LongBuffer;
import java.util.function.IntPredicate;
import throng.proxy.places.WatchedPhone;

/**
 * One shard's phones, which are changed in place. Each has a <em>slot</em>, found through a hash
 * index, with an entry of one cache line and one of the {@link Alarms}. The slots have no holes.
 *
 * <pre>
 * An entry is eight longs:
 * 0 to 3  the phone's rank, and what named places remember of it ({@link WatchedPhone})
 * 4       latitude (high half), longitude (low half)
 * 5       source (high half), velocity (low half)
 * 6       its {@link EntryTimes}, as of the epoch in which it was last settled
 * 7       its {@link Standing}, which also tells that epoch
 * </pre>
 */
final class PhoneEntries {
  static final int WORDS = 8;
  static final int POSITION = WatchedPhone.WORDS;
  static final int MOTION = 5;
  static final int TIMES = 6;
  static final int STANDING = 7;

  private static final int SLOT_BITS = 26;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
  private static final int LEAST_INDEX = 8;

  /** To take one phone out of the index costs about as much as to put so many into a new one. */
  private static final int REINDEXED_PER_REMOVED = 20;

  private final Pages entries;
  private final Alarms alarms = new Alarms();

  /** Some bits of a rank, and its slot plus one; or 0. It is at most half full. */
  private final Pages index;

  private int indexSize;
  private int shift;
  private int size;

  PhoneEntries(BufferPool pool) {
    entries = new Pages(pool);
    index = new Pages(pool);
  }

  int size() {
    return size;
  }

  long word(int slot, int word) {
    return entries.get(slot * WORDS + word);
  }

  long rank(int slot) {
    return WatchedPhone.phone(word(slot, 0));
  }

  void read(int slot, long[] into, int at) {
    entries.getFour(slot * WORDS, into, at);
    entries.getFour(slot * WORDS + POSITION, into, at + POSITION);
  }

  /** Writes the half of an entry that is the named places'. */
  void writeWatch(int slot, long[] from, int at) {
    entries.setFour(slot * WORDS, from, at);
  }

  /** Writes the other half, and the tick at which the phone is due. */
  void writeReport(int slot, long[] from, int at, int due) {
    entries.setFour(slot * WORDS + POSITION, from, at + POSITION);
    alarms.set(slot, due);
  }

  void setStanding(int slot, long standing) {
    entries.set(slot * WORDS + STANDING, standing);
  }

  /** Notes a phone's number in an {@link UndoLog}, in the long that named places can spare. */
  void setNumber(int slot, int number) {
    entries.set(slot * WORDS + WatchedPhone.STAYS, ~number);
  }

  /** As {@link #setNumber} and {@link #writeReport}, but for the alarm. */
  void renew(int slot, int number, long position, long motion, long times, long standing) {
    LongBuffer page = entries.page(slot * WORDS);
    int at = Pages.offset(slot * WORDS);
    page.put(at + WatchedPhone.STAYS, ~number);
    page.put(at + POSITION, position);
    page.put(at + MOTION, motion);
    page.put(at + TIMES, times);
    page.put(at + STANDING, standing);
  }

  int number(int slot) {
    return ~(int) word(slot, WatchedPhone.STAYS);
  }

  Alarms alarms() {
    return alarms;
  }

  /** Finds the slots of some phones, and gives each new one an empty entry with a standing. */
  void findOrAdd(long[] ranks, int count, int[] slots, long standing) {
    if (2 * (size + count) > indexSize) {
      reindex(size + count);
    }
    for (int i = 0; i < count; i++) {
      slots[i] = index.getInt(home(ranks[i]));
    }
    for (int i = 0; i < count; i++) {
      slots[i] = Math.max(0, likelySlot(ranks[i], slots[i]));
    }
    if (size > 0) {
      fetch(slots, count);
    }
    for (int i = 0; i < count; i++) {
      if (slots[i] >= size || rank(slots[i]) != ranks[i]) {
        slots[i] = findOrAdd(ranks[i], standing);
      }
    }
  }

  /** Brings some slots into the cache. Java has no prefetch, but a short loop's misses overlap. */
  void fetch(int[] slots, int count) {
    entries.fetch(slots, count, WORDS);
  }

  private int findOrAdd(long rank, long standing) {
    int at = home(rank);
    for (int value; (value = index.getInt(at)) != 0; at = after(at)) {
      if (mayBe(value, rank) && rank(slotOf(value)) == rank) {
        return slotOf(value);
      }
    }
    checkState(size < SLOT_MASK, "a shard has too many phones");
    int slot = size++;
    entries.reserve(size * WORDS);
    alarms.assign(slot, rank);
    entries.set(slot * WORDS, WatchedPhone.unwatched(rank));
    for (int word = 1; word < TIMES; word++) {
      entries.set(slot * WORDS + word, 0);
    }
    entries.set(slot * WORDS + TIMES, EntryTimes.NONE);
    entries.set(slot * WORDS + STANDING, standing);
    index.setInt(at, valueOf(rank, slot));
    return slot;
  }

  /** Removes the phones of those of some slots that pass a test. The last ones take their slots. */
  void removeIf(IntArrayList slots, IntPredicate test) {
    boolean many = slots.size() > size / REINDEXED_PER_REMOVED;
    slots.unstableSort(null);
    // From the last down, so that no phone that has yet to go is moved.
    for (int i = slots.size() - 1; i >= 0; i--) {
      int slot = slots.getInt(i);
      if (slot < size && test.test(slot)) {
        if (!many) {
          unindex(slot);
        }
        moveLastTo(slot);
      }
    }
    if (many) {
      reindex(size);
    }
  }

  private void moveLastTo(int slot) {
    int last = --size;
    for (int word = 0; word < WORDS; word++) {
      entries.set(slot * WORDS + word, word(last, word));
    }
    alarms.move(last, slot);
  }

  /** Takes a phone out of the index, and points the last one to its slot. */
  private void unindex(int slot) {
    int hole = placeOf(slot);
    int mask = indexSize - 1;
    for (int at = after(hole); index.getInt(at) != 0; at = after(at)) {
      int home = home(rank(slotOf(index.getInt(at))));
      if (((at - home) & mask) >= ((at - hole) & mask)) {
        index.setInt(hole, index.getInt(at));
        hole = at;
      }
    }
    index.setInt(hole, 0);
    int last = size - 1;
    if (slot != last) {
      index.setInt(placeOf(last), valueOf(rank(last), slot));
    }
  }

  /** Gives back the memory that removed phones had. */
  void trim() {
    entries.trim(size * WORDS);
    if (indexSize > 16L * Math.max(size, PhoneBatch.SIZE)) {
      reindex(size);
    }
  }

  void free() {
    entries.trim(0);
    index.trim(0);
  }

  /** From the index alone, given what is at the phone's home there; -1 if it has none. */
  private int likelySlot(long rank, int atHome) {
    int value = atHome;
    for (int at = home(rank); value != 0 && !mayBe(value, rank); value = index.getInt(at)) {
      at = after(at);
    }
    return slotOf(value);
  }

  private void reindex(int phones) {
    indexSize = HashCommon.nextPowerOfTwo(Math.max(LEAST_INDEX, 2 * phones));
    shift = HeldParcel.RANK_BITS - Integer.numberOfTrailingZeros(indexSize);
    index.trim(indexSize / 2);
    index.reserve(indexSize / 2);
    for (int pair = 0; pair < indexSize / 2; pair++) {
      index.set(pair, 0);
    }
    for (int slot = 0; slot < size; slot++) {
      int at = home(rank(slot));
      while (index.getInt(at) != 0) {
        at = after(at);
      }
      index.setInt(at, valueOf(rank(slot), slot));
    }
  }

  private int placeOf(int slot) {
    int at = home(rank(slot));
    while (slotOf(index.getInt(at)) != slot) {
      at = after(at);
    }
    return at;
  }

  private int home(long rank) {
    return (int) (rank >>> shift);
  }

  private int after(int at) {
    return (at + 1) & (indexSize - 1);
  }

  private static int valueOf(long rank, int slot) {
    return (int) rank << SLOT_BITS | (slot + 1);
  }

  private static int slotOf(int value) {
    return (value & SLOT_MASK) - 1;
  }

  private static boolean mayBe(int value, long rank) {
    return (value ^ ((int) rank << SLOT_BITS)) >>> SLOT_BITS == 0;
  }
}
