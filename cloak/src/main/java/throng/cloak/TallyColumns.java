package throng.cloak;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import throng.model.Input;
import throng.model.Output;

/**
 * A {@link CellTally}'s keys and users in two arrays, which are used again for each tally. The
 * usual entry, of up to four bytes and under 128 users, is read and written as one long with no
 * branch.
 */
final class TallyColumns {
  /** The key after the last. */
  static final long END = Long.MAX_VALUE >>> 1;

  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  long[] keys = {};
  int[] users = {};
  int size;

  private final Output rare = new Output();
  private byte[] bytes = {};

  /** Makes room for so many keys and the {@link #END}, and forgets those that it has. */
  void clear(int most) {
    keys = LongArrays.grow(keys, most + 1, 0);
    users = IntArrays.grow(users, most + 1, 0);
    size = 0;
  }

  /** Takes those of a tally's keys that have no vector. */
  void decodeStill(CellTally tally) {
    int length = tally.bytes().length;
    bytes = ByteArrays.grow(bytes, length + Long.BYTES, 0);
    System.arraycopy(tally.bytes(), 0, bytes, 0, length);
    clear(length);
    int count = 0;
    long key = 0;
    for (int at = 0; at < length; count += Doubt.stillness(key)) {
      long word = (long) LONGS.get(bytes, at);
      long ends = ~word & HIGH_BITS;
      int bits = Long.numberOfTrailingZeros(ends) + 1;
      long more = word >>> bits & -(word & 1);
      if (bits > Integer.SIZE || (more & 0x80) != 0) {
        Input in = new Input(bytes, at, length);
        key += in.unsigned() >>> 1;
        users[count] = (word & 1) == 0 ? 1 : in.upTo(Integer.MAX_VALUE);
        at = length - in.remaining();
      } else {
        int own = (int) (word & (ends ^ (ends - 1)));
        int pairs = (own & 0x007f007f) | (own & 0x7f007f00) >>> 1;
        key += ((pairs & 0xffff) | (pairs >>> 16) << 14) >>> 1;
        users[count] = ((int) more & 0x7f) | (~(int) word & 1);
        at += (bits >>> 3) + ((int) word & 1);
      }
      keys[count] = key;
    }
    keys[count] = END;
    size = count;
  }

  CellTally encode() {
    bytes = ByteArrays.grow(bytes, 2 * Long.BYTES * (size + 1), 0);
    int at = 0;
    long last = 0;
    for (int i = 0; i < size; i++) {
      int count = users[i];
      int several = (1 - count) >>> 31;
      long entry = (keys[i] - last) << 1 | several;
      last = keys[i];
      if ((entry >>> 28 | count >>> 7) != 0) {
        at = encodeRare(entry, count, at);
        continue;
      }
      // Its bits, divided by seven and rounded up.
      int length = ((Long.SIZE + 6 - Long.numberOfLeadingZeros(entry | 1)) * 37) >>> 8;
      long pairs = (entry & 0x3fff) | (entry >>> 14) << 16;
      long spread = (pairs & 0x007f007f) | (pairs & 0x3f803f80) << 1;
      long marks = 0x80808080L >>> (40 - 8 * length);
      LONGS.set(bytes, at, spread | marks | (long) count << (8 * length));
      at += length + several;
    }
    return new CellTally(Arrays.copyOf(bytes, at));
  }

  private int encodeRare(long entry, int count, int at) {
    if (count < 0) {
      throw new IllegalStateException("more users have left a cell than were in it");
    }
    rare.clear();
    rare.unsigned(entry);
    if (count > 1) {
      rare.unsigned(count);
    }
    byte[] written = rare.toByteArray();
    System.arraycopy(written, 0, bytes, at, written.length);
    return at + written.length;
  }
}
