package throng.model;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The envelope of everything that Throng stores.
 *
 * <pre>
 * magic (4 ASCII letters) | version (1 byte) | body | CRC-32C of all before (4 bytes, big-endian)
 * </pre>
 *
 * @param name what to call this kind of data in an error
 * @param oldest the oldest version that this release reads
 * @param current the version that this release writes, and the newest that it reads
 */
public record Format(String name, String magic, int oldest, int current) {
  private static final int HEADER = Integer.BYTES + 1;

  /** Reads a body that is laid out as {@code version} of its format lays it out. */
  @FunctionalInterface
  public interface Reader<T> {
    T read(Input body, int version);
  }

  /** A format with one version. */
  public Format(String name, String magic, int version) {
    this(name, magic, version, version);
  }

  public byte[] wrap(byte[] body) {
    return wrap(body, current);
  }

  /** Wraps a body that is laid out as an earlier version, to give back the bytes that it had. */
  public byte[] wrap(byte[] body, int version) {
    requireReadable(version);
    ByteBuffer out = ByteBuffer.allocate(HEADER + body.length + Integer.BYTES);
    out.putInt(magicNumber()).put((byte) version).put(body);
    return out.putInt(checksum(out.array())).array();
  }

  /** As {@link #readVersioned}, for a format with one version: no other may ignore which it is. */
  public <T> T read(byte[] bytes, Function<Input, T> reader) {
    if (oldest != current) {
      throw new IllegalStateException("the reader of a " + name + " must be told its version");
    }
    return readVersioned(bytes, (body, version) -> reader.apply(body));
  }

  /** Checks the envelope and reads the whole body, or throws a {@link FormatException}. */
  public <T> T readVersioned(byte[] bytes, Reader<T> reader) {
    int end = bytes.length - Integer.BYTES;
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (end < HEADER || !isKindOf(bytes)) {
      throw FormatException.corrupt("not a " + name);
    }
    if (in.getInt(end) != checksum(bytes)) {
      throw FormatException.corrupt("a " + name + " fails its checksum");
    }
    int found = requireReadable(versionOf(bytes));
    Input body = new Input(bytes, HEADER, end);
    T value = reader.read(body, found);
    if (body.remaining() != 0) {
      throw FormatException.corrupt("a " + name + " has bytes after its end");
    }
    return value;
  }

  /** Whether some bytes begin with this format's magic. */
  public boolean isKindOf(byte[] bytes) {
    return bytes.length >= HEADER && ByteBuffer.wrap(bytes).getInt(0) == magicNumber();
  }

  /** The body of an envelope of any format, unchecked. */
  public static Input peek(byte[] envelope) {
    return new Input(envelope, HEADER, envelope.length - Integer.BYTES);
  }

  /** The version of an envelope that has been read. */
  public static int versionOf(byte[] envelope) {
    return Byte.toUnsignedInt(envelope[HEADER - 1]);
  }

  /** Gives back a version, or throws a {@link FormatException} if this release can't read it. */
  public int requireReadable(int version) {
    if (version > current) {
      throw new FormatException(
          FormatException.Kind.TOO_NEW,
          "a %s has format %d, and this release reads up to %d".formatted(name, version, current));
    }
    if (version < oldest) {
      throw new FormatException(
          FormatException.Kind.TOO_OLD,
          "a %s has format %d, and this release reads from %d".formatted(name, version, oldest));
    }
    return version;
  }

  private int magicNumber() {
    return ByteBuffer.wrap(magic.getBytes(StandardCharsets.US_ASCII)).getInt();
  }

  private static int checksum(byte[] envelope) {
    CRC32C crc = new CRC32C();
    crc.update(envelope, 0, envelope.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
