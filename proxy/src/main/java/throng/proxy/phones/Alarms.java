package throng.proxy.phones;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import throng.client.wire.Shedding;

/**
 * When each slot's phone must next be settled if no row comes, and roughly its level of shedding.
 * Each is a byte, so finding the due phones reads a sixty-fourth of what the entries take.
 *
 * <p>A table counts its epochs in <em>ticks</em>, which wrap around. Every phone is settled within
 * {@link #LONGEST} of them, and a longer gap counts as that many, so none is ambiguous.
 */
final class Alarms {
  static final int TICK_MASK = 0xff;
  static final int LONGEST = TICK_MASK / 2;

  private static final int LEVELS_A_BAND = Shedding.ALL / 250;

  private byte[] due = ByteArrays.EMPTY_ARRAY;
  private byte[] bands = ByteArrays.EMPTY_ARRAY;

  /** Gives a slot to a phone. */
  void assign(int slot, long rank) {
    due = ByteArrays.grow(due, slot + 1);
    bands = ByteArrays.grow(bands, slot + 1);
    bands[slot] = (byte) (Shedding.level(rank) / LEVELS_A_BAND);
  }

  void set(int slot, int tick) {
    due[slot] = (byte) tick;
  }

  void move(int from, int to) {
    due[to] = due[from];
    bands[to] = bands[from];
  }

  /** 1 if a slot is due within so many ticks after one, and otherwise 0. */
  int rings(int slot, int after, int within) {
    return (((due[slot] - after) & TICK_MASK) - within - 1) >>> 31;
  }

  /** Whether a slot's level may be from one up to another. */
  boolean mayHaveLevel(int slot, int from, int until) {
    int least = Byte.toUnsignedInt(bands[slot]) * LEVELS_A_BAND;
    return from < until && least < until && least + LEVELS_A_BAND > from;
  }
}
