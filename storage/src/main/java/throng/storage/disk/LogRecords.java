package throng.storage.disk;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/**
 * The format of an append-only log: records, each of which can be found and checked by itself.
 *
 * <pre>
 * length of the envelope (4 bytes, big-endian) | {@link Format} envelope "THRE" around the content
 * </pre>
 *
 * A reader steps over whatever is not a whole record. So a flipped bit costs one record, not all
 * after it, and a torn end needs no truncating: later records simply follow it.
 */
public final class LogRecords {
  /** The most that a record holds. */
  public static final int MAX_CONTENT_BYTES = 8 << 20;

  private static final Format FORMAT = new Format("log record", "THRE", 1);
  private static final byte[] MAGIC = FORMAT.magic().getBytes(StandardCharsets.US_ASCII);
  private static final int HEAD = Integer.BYTES + MAGIC.length;
  private static final int MAX_BYTES = MAX_CONTENT_BYTES + 64;

  /** Where a record lies in its log. Its checksum tells it from another in the same place. */
  public record Location(long offset, int length, int checksum) {
    public static Location of(long offset, byte[] record) {
      return new Location(offset, record.length, checksumOf(record));
    }
  }

  private LogRecords() {}

  public static byte[] frame(byte[] content) {
    byte[] envelope = FORMAT.wrap(new Output().bytes(content).toByteArray());
    return ByteBuffer.allocate(Integer.BYTES + envelope.length)
        .putInt(envelope.length)
        .put(envelope)
        .array();
  }

  public static byte[] read(Path log, Location location) throws IOException {
    return content(
        DiskWriter.read(log, location.offset + Integer.BYTES, location.length - Integer.BYTES));
  }

  /**
   * Visits the content of every whole record, and returns the log's length. A sector that can't be
   * read costs only its own records, and its error is thrown once the others have been visited.
   */
  public static long scan(Path log, BiConsumer<byte[], Location> visitor) throws IOException {
    return scan(log, visitor, () -> false);
  }

  /** The same, but a bad sector is no error if the caller then has all that it looks for. */
  public static long scan(Path log, BiConsumer<byte[], Location> visitor, BooleanSupplier hasAll)
      throws IOException {
    try (SeekableByteChannel channel = Files.newByteChannel(log)) {
      return scan(channel, visitor, hasAll);
    }
  }

  static long scan(
      SeekableByteChannel log, BiConsumer<byte[], Location> visitor, BooleanSupplier hasAll)
      throws IOException {
    SectorStream sectors = new SectorStream(log);
    try (CountingInputStream in =
        new CountingInputStream(new BufferedInputStream(sectors, 1 << 16))) {
      while (true) {
        long offset = in.getCount();
        in.mark(MAX_BYTES + HEAD);
        byte[] envelope = next(in);
        byte[] content = envelope == null ? null : contentIfWhole(envelope);
        if (envelope != null && content != null) {
          visitor.accept(
              content, new Location(offset, (int) (in.getCount() - offset), checksumOf(envelope)));
        } else {
          in.reset();
          if (in.read() < 0) {
            if (!hasAll.getAsBoolean()) {
              sectors.requireWhole();
            }
            return offset;
          }
        }
      }
    }
  }

  private static byte @Nullable [] next(InputStream in) throws IOException {
    byte[] head = in.readNBytes(HEAD);
    if (!Arrays.equals(
        head, Math.min(Integer.BYTES, head.length), head.length, MAGIC, 0, MAGIC.length)) {
      return null;
    }
    int length = ByteBuffer.wrap(head).getInt();
    if (length < MAGIC.length || length > MAX_BYTES) {
      return null;
    }
    byte[] envelope = Arrays.copyOf(MAGIC, length);
    if (in.readNBytes(envelope, MAGIC.length, length - MAGIC.length) < length - MAGIC.length) {
      return null;
    }
    return envelope;
  }

  private static int checksumOf(byte[] endingInOne) {
    return ByteBuffer.wrap(endingInOne).getInt(endingInOne.length - Integer.BYTES);
  }

  private static byte @Nullable [] contentIfWhole(byte[] envelope) {
    try {
      return content(envelope);
    } catch (FormatException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return null;
    }
  }

  private static byte[] content(byte[] envelope) {
    return FORMAT.read(envelope, Input::bytes);
  }
}
