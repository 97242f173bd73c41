package throng.index.history;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/** The parts of a segment that are read one at a time, each in a {@link Format} envelope. */
final class SegmentSections {
  /** A full tile's hour is under a megabyte at the default settings. */
  static final int MAX_BYTES = 1 << 28;

  /** The version that is written, but for the head of a segment of places that have notes. */
  static final int USUAL = 2;

  static final int NOTED = 3;

  private static final Format FORMAT = new Format("segment", "THSG", 1, NOTED);

  private SegmentSections() {}

  static byte[] write(Consumer<Output> writer) {
    return write(USUAL, writer);
  }

  static byte[] write(int version, Consumer<Output> writer) {
    Output content = new Output();
    writer.accept(content);
    return FORMAT.wrap(content.toByteArray(), version);
  }

  /** The bytes of a segment's head, which follow their length. */
  static byte[] head(Segment.Source source) {
    byte[] prefix = source.read(0, Integer.BYTES);
    int length = prefix.length == Integer.BYTES ? Ints.fromByteArray(prefix) : -1;
    if (length < 0 || length > MAX_BYTES) {
      throw FormatException.corrupt("not a segment");
    }
    return source.read(Integer.BYTES, length);
  }

  /** Reads the head, the only piece that differs between versions. */
  static <T> T readHead(byte[] piece, Format.Reader<T> reader) {
    return FORMAT.readVersioned(piece, reader);
  }

  static <T> T read(byte[] piece, Function<Input, T> reader) {
    return FORMAT.readVersioned(piece, (body, version) -> reader.apply(body));
  }

  /** The checksum at the end of a piece. */
  static int checksum(byte[] piece) {
    return piece.length < Integer.BYTES
        ? 0
        : ByteBuffer.wrap(piece).getInt(piece.length - Integer.BYTES);
  }
}
