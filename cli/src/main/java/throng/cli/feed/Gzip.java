package throng.cli.feed;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** Unpacks input that is compressed with gzip. */
final class Gzip {
  private static final int BUFFER_BYTES = 64 << 10;

  private Gzip() {}

  /** The input's text. Its {@code available} is 0 whenever the input's is. */
  static InputStream unpack(InputStream input) throws IOException {
    InputStream in = new BufferedInputStream(input);
    in.mark(2);
    int magic = in.read() | in.read() << Byte.SIZE;
    in.reset();
    if (magic != GZIPInputStream.GZIP_MAGIC) {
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
    return new FilterInputStream(new GZIPInputStream(neverEmpty, BUFFER_BYTES)) {
      @Override
      public int available() throws IOException {
        return input.available();
      }
    };
  }
}
