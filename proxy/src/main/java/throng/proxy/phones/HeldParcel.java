package throng.proxy.phones;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;

/** A {@link Parcel} as a holder keeps it. Its {@link Rows} are read in place, off the heap. */
public record HeldParcel(long feed, int sequence, ByteBuffer rows) {
  public static HeldParcel keep(Parcel parcel, BufferPool.Arena arena) {
    ByteBuffer rows = arena.allocate(parcel.rows().length).put(0, parcel.rows());
    return new HeldParcel(parcel.feed(), parcel.sequence(), rows.order(ByteOrder.LITTLE_ENDIAN));
  }

  public Parcel copy(int shard) {
    byte[] bytes = new byte[rows.capacity()];
    rows.get(0, bytes);
    return new Parcel(feed, sequence, shard, bytes);
  }

  public int size() {
    return rows.capacity() / Rows.BYTES;
  }

  int source() {
    return Parcel.source(feed);
  }

  long phone(int row) {
    return rows.getLong(row * Rows.BYTES);
  }

  int latitude(int row) {
    return rows.getInt(row * Rows.BYTES + Rows.LATITUDE);
  }

  int longitude(int row) {
    return rows.getInt(row * Rows.BYTES + Rows.LONGITUDE);
  }

  int speed(int row) {
    return rows.getChar(row * Rows.BYTES + Rows.SPEED);
  }

  int heading(int row) {
    return rows.getChar(row * Rows.BYTES + Rows.HEADING);
  }

  int time(int row) {
    return rows.getInt(row * Rows.BYTES + Rows.TIME);
  }
}
