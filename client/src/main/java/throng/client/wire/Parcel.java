package throng.client.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import throng.model.FormatException;

/**
 * Some of one feed's rows for one epoch and shard. A parcel is what gets copied, resent and
 * compared, so none of that costs anything by the row.
 *
 * <pre>
 * feed (8 bytes) | sequence (4) | 128 + shard (1) | kind (1) | series (4) | length (4) | rows
 * </pre>
 *
 * <p>All are little-endian. With {@link Label#NONE}, the 128, the kind and the series are left out.
 *
 * @param feed names one run of a feed: its {@link #source}, then a random number
 * @param sequence counts the feed's parcels of this epoch and shard from 0
 */
@SuppressWarnings("ArrayRecordComponent")
public record Parcel(long feed, int sequence, int shard, Label label, byte[] rows) {
  public static final int MAX_ROWS = 4096;

  private static final int HEADER = 17;
  private static final int LABEL = 5;
  private static final List<Label.Kind> KINDS = List.of(Label.Kind.values());

  /** With no label. */
  public Parcel(long feed, int sequence, int shard, byte[] rows) {
    this(feed, sequence, shard, Label.NONE, rows);
  }

  /** The {@linkplain throng.model.SourceNames#number number} of the source that a run sends for. */
  public static int source(long feed) {
    return (int) (feed >>> Integer.SIZE);
  }

  public void write(ByteBuf out) {
    out.writeLongLE(feed).writeIntLE(sequence);
    if (label.equals(Label.NONE)) {
      out.writeByte(shard);
    } else {
      out.writeByte(Shards.COUNT + shard);
      out.writeByte(KINDS.indexOf(label.kind())).writeIntLE(label.series());
    }
    out.writeIntLE(rows.length).writeBytes(rows);
  }

  /** The bytes that {@link #write} writes. */
  public int length() {
    return HEADER + (label.equals(Label.NONE) ? 0 : LABEL) + rows.length;
  }

  public static Parcel read(ByteBuf in) {
    long feed = in.readLongLE();
    int sequence = in.readIntLE();
    int shard = in.readUnsignedByte();
    Label label = shard < Shards.COUNT ? Label.NONE : readLabel(in);
    int length = in.readIntLE();
    if (sequence < 0) {
      throw FormatException.corrupt("a parcel's sequence is out of range");
    }
    if (length <= 0 || length % Rows.BYTES != 0 || length / Rows.BYTES > MAX_ROWS) {
      throw FormatException.corrupt("a parcel must hold 1 to " + MAX_ROWS + " whole rows");
    }
    byte[] rows = new byte[length];
    in.readBytes(rows);
    return new Parcel(feed, sequence, shard % Shards.COUNT, label, rows);
  }

  private static Label readLabel(ByteBuf in) {
    int kind = in.readUnsignedByte();
    if (kind == 0 || kind >= KINDS.size()) {
      throw FormatException.corrupt("a parcel's kind is unknown");
    }
    return new Label(KINDS.get(kind), in.readIntLE());
  }
}
