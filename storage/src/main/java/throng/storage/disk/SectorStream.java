package throng.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads a file to its end, with zeros in place of the sectors that the disk does not give. */
final class SectorStream extends InputStream {
  /** Linux fails a read by the page. */
  static final int SECTOR_BYTES = 4096;

  /** With more, the fault is not in single sectors, and each may take the disk seconds. */
  private static final int MAX_BAD_SECTORS = 64;

  private final SeekableByteChannel channel;
  private long position;
  private int badSectors;
  private @Nullable IOException failure;

  /** The caller closes the channel. */
  SectorStream(SeekableByteChannel channel) {
    this.channel = channel;
  }

  /** Throws the error of the last sector that was left out, if any was. */
  void requireWhole() throws IOException {
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count;
    try {
      count = channel.position(position).read(ByteBuffer.wrap(bytes, offset, length));
    } catch (IOException e) {
      long left = Math.min(channel.size() - position, SECTOR_BYTES - position % SECTOR_BYTES);
      if (left <= 0 || badSectors == MAX_BAD_SECTORS) {
        throw e;
      }
      if (length > left) {
        return read(bytes, offset, (int) left);
      }
      failure = e;
      badSectors++;
      Arrays.fill(bytes, offset, offset + length, (byte) 0);
      count = length;
    }
    position += Math.max(0, count);
    return count;
  }
}
