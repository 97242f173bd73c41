package throng.cli.feed;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Unpacks input that is compressed with gzip, to its very end. */
final class Gzip extends GZIPInputStream {
  /** How gzip data starts when it is read as UTF-8. */
  private static final String AS_TEXT = "\u001f\uFFFD\b";

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int TRAILER_BYTES = 8;

  private final InputStream input;
  private final CountingInputStream counted;
  private long countAtFill;

  private Gzip(InputStream input, CountingInputStream counted) throws IOException {
    super(counted, BUFFER_BYTES);
    this.input = input;
    this.counted = counted;
  }

  /** The input's text. Its {@code available} is 0 whenever the input's is. */
  static InputStream unpack(InputStream input) throws IOException {
    InputStream in = new BufferedInputStream(input, BUFFER_BYTES);
    in.mark(2);
    int magic = in.read() | in.read() << Byte.SIZE;
    in.reset();
    if (magic != GZIP_MAGIC) {
      return in;
    }
    // Java 17 takes a pipe that is empty between two joined gzip files for the end of the input.
    InputStream neverEmpty =
        new FilterInputStream(in) {
          @Override
          public int available() {
            return 1;
          }
        };
    return new Gzip(input, new CountingInputStream(neverEmpty));
  }

  /** Whether gzip data starts in a text. */
  static boolean startsIn(String text) {
    return text.contains(AS_TEXT);
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    countAtFill = counted.getCount();
  }

  /** The JDK takes anything after a trailer for the end, unless it is another gzip header. */
  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = super.read(into, offset, length);
    if (count < 0 && inf.getRemaining() + counted.getCount() - countAtFill != TRAILER_BYTES) {
      throw new ZipException("what follows its gzip data is not gzip; unpack files before joining");
    }
    return count;
  }

  @Override
  public int available() throws IOException {
    return input.available();
  }
}
