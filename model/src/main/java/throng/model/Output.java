package throng.model;

import java.util.Arrays;

/** A growing array of variable-length integers (LEB128) and bytes, which {@link Input} reads. */
public final class Output {
  private static final int LONGEST_NUMBER = 10;

  private byte[] bytes = new byte[64];
  private int size;

  public Output unsigned(long value) {
    reserve(LONGEST_NUMBER);
    if (value >>> 14 != 0) {
      return longUnsigned(value);
    }
    size = putShort(bytes, size, (int) value);
    return this;
  }

  /** Writes the first so many numbers. With no optimizing compiler, a call for each is dear. */
  public Output unsigned(long[] values, int count) {
    for (int i = 0; i < count; ) {
      reserve(2 * (count - i));
      byte[] into = bytes;
      int at = size;
      for (; i < count && values[i] >>> 14 == 0; i++) {
        at = putShort(into, at, (int) values[i]);
      }
      size = at;
      if (i < count) {
        unsigned(values[i++]);
      }
    }
    return this;
  }

  /** Most numbers take one byte or two, and a branch between those could not be predicted. */
  private static int putShort(byte[] into, int at, int value) {
    int second = (0x7f - value) >>> 31;
    into[at++] = (byte) (value | second << 7);
    into[at] = (byte) (value >>> 7);
    return at + second;
  }

  private Output longUnsigned(long value) {
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /** Writes a number in zigzag form, so that small negative ones are short too. */
  public Output signed(long value) {
    return unsigned(value << 1 ^ value >> 63);
  }

  /** Writes a double's bits in reverse: round numbers end in zeros, which then take no room. */
  public Output decimal(double value) {
    return unsigned(Long.reverse(Double.doubleToLongBits(value)));
  }

  /** Writes bytes after their length. */
  public Output bytes(byte[] value) {
    unsigned(value.length).reserve(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
    return this;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Empties it, and keeps its memory. */
  public void clear() {
    size = 0;
  }

  /** The bytes of memory that it holds. */
  public int capacity() {
    return bytes.length;
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
  }
}
