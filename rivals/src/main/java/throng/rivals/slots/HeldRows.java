package throng.rivals.slots;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reports as a holder keeps them, without the exact position, read in place.
 *
 * <pre>
 *  0  phone  8 bytes  keyed hash
 *  8  key    4 bytes  finest cell and motion class ({@link throng.cloak.Tally#key}), or negative
 * 12  place  2 bytes  the named place that it is in, or 0
 * </pre>
 */
public final class HeldRows {
  public static final int BYTES = 14;

  /** The key of a row outside the service area. */
  public static final int OUTSIDE = -1;

  /** The key of a row that came in another shard's parcel. */
  public static final int MISPLACED = -2;

  private static final int KEY = 8;
  private static final int PLACE = 12;

  private final ByteBuffer bytes;

  public HeldRows(byte[] bytes) {
    this(ByteBuffer.wrap(bytes));
  }

  public HeldRows(ByteBuffer bytes) {
    this.bytes = bytes.order(ByteOrder.LITTLE_ENDIAN);
  }

  /** The array that these rows were made from. */
  @SuppressWarnings("ByteBufferBackingArray") // Not asked of rows that lie in a part of a buffer.
  public byte[] bytes() {
    return bytes.array();
  }

  public byte[] copy(int first, int rows) {
    byte[] copy = new byte[rows * BYTES];
    bytes.get(first * BYTES, copy);
    return copy;
  }

  public int size() {
    return bytes.capacity() / BYTES;
  }

  public void set(int row, long phone, int key, int place) {
    int at = row * BYTES;
    bytes.putLong(at, phone).putInt(at + KEY, key).putChar(at + PLACE, (char) place);
  }

  public long phone(int row) {
    return bytes.getLong(row * BYTES);
  }

  public int key(int row) {
    return bytes.getInt(row * BYTES + KEY);
  }

  public int place(int row) {
    return bytes.getChar(row * BYTES + PLACE);
  }
}
