package throng.client.wire;

import io.netty.buffer.ByteBuf;
import throng.model.FormatException;

/**
 * Some of one feed's rows for one epoch and shard. A parcel is what gets copied, resent and
 * compared, so none of that costs anything by the row.
 *
 * <pre>
 * feed (8 bytes) | sequence (4) | shard (1) | length of rows (4) | rows      all little-endian
 * </pre>
 *
 * @param feed names one run of a feed: its {@link #source}, then a random number
 * @param sequence counts the feed's parcels of this epoch and shard from 0
 */
@SuppressWarnings("ArrayRecordComponent")
public record Parcel(long feed, int sequence, int shard, byte[] rows) {
  public static final int MAX_ROWS = 4096;

  private static final int HEADER = 17;

  /** The {@linkplain throng.model.SourceNames#number number} of the source that a run sends for. */
  public static int source(long feed) {
    return (int) (feed >>> Integer.SIZE);
  }

  public void write(ByteBuf out) {
    out.writeLongLE(feed).writeIntLE(sequence).writeByte(shard);
    out.writeIntLE(rows.length).writeBytes(rows);
  }

  /** The bytes that {@link #write} writes. */
  public int length() {
    return HEADER + rows.length;
  }

  public static Parcel read(ByteBuf in) {
    long feed = in.readLongLE();
    int sequence = in.readIntLE();
    int shard = in.readUnsignedByte();
    int length = in.readIntLE();
    if (sequence < 0 || shard >= Shards.COUNT) {
      throw FormatException.corrupt("a parcel's sequence or shard is out of range");
    }
    if (length <= 0 || length % Rows.BYTES != 0 || length / Rows.BYTES > MAX_ROWS) {
      throw FormatException.corrupt("a parcel must hold 1 to " + MAX_ROWS + " whole rows");
    }
    byte[] rows = new byte[length];
    in.readBytes(rows);
    return new Parcel(feed, sequence, shard, rows);
  }
}
