package throng.model;

import java.util.Arrays;

/** Reads what {@link Output} wrote. Any other bytes end in a {@link FormatException}. */
public final class Input {
  private final byte[] bytes;
  private final int end;
  private int position;

  public Input(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public Input(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.position = from;
    this.end = to;
  }

  public long unsigned() {
    if (end - position < 2 || (bytes[position] & bytes[position + 1]) < 0) {
      return anyUnsigned();
    }
    // Most numbers take one byte or two, and a branch between those could not be predicted.
    int second = bytes[position] >> 7;
    int value = (bytes[position] & 0x7f) | (bytes[position + 1] << 7 & second);
    position += 1 - second;
    return value;
  }

  private long anyUnsigned() {
    if (position < end && bytes[position] >= 0) {
      return bytes[position++];
    }
    return longer();
  }

  private long longer() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = bytes[position++];
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw FormatException.corrupt("a number is cut short or too long");
  }

  /** Reads a number from 0 to {@code max}. */
  public int upTo(int max) {
    long value = unsigned();
    if (value < 0 || value > max) {
      throw FormatException.corrupt("a number is out of range");
    }
    return (int) value;
  }

  /** Reads an int that is not negative. */
  public int count() {
    return upTo(Integer.MAX_VALUE);
  }

  public double decimal() {
    return Double.longBitsToDouble(Long.reverse(unsigned()));
  }

  /** Reads the length of a list whose items take a byte or more each. */
  public int length() {
    int length = count();
    if (length > remaining()) {
      throw FormatException.corrupt("a list is cut short");
    }
    return length;
  }

  public long signed() {
    long zigzag = unsigned();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  public byte[] bytes() {
    int length = length();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  /** As {@link #bytes}, to be read in place. */
  public Input part() {
    int length = length();
    position += length;
    return new Input(bytes, position - length, position);
  }

  /** Steps over what {@link #bytes} would give. */
  public void skipBytes() {
    int length = length();
    position += length;
  }

  public int remaining() {
    return end - position;
  }
}
