package throng.client.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import throng.net.rpc.Codec;

/**
 * Parcels of one epoch. On the wire: the epoch (8 bytes, little-endian), then parcels to the end.
 */
public record Batch(long epoch, List<Parcel> parcels) {
  /** This batch of untimed rows, with a time for them all. */
  public Batch widen(int time) {
    return new Batch(
        epoch,
        parcels.stream()
            .map(
                each ->
                    new Parcel(
                        each.feed(),
                        each.sequence(),
                        each.shard(),
                        Rows.widen(each.rows(), time).bytes()))
            .toList());
  }

  /** For parcels whose rows are {@code rowBytes} long. */
  public static Codec<Batch> codec(int rowBytes) {
    return new Codec<>() {
      @Override
      public void write(Batch batch, ByteBuf out) {
        out.ensureWritable(Long.BYTES + batch.parcels.stream().mapToInt(Parcel::length).sum());
        out.writeLongLE(batch.epoch);
        batch.parcels.forEach(parcel -> parcel.write(out));
      }

      @Override
      public Batch read(ByteBuf in) {
        long epoch = in.readLongLE();
        List<Parcel> parcels = new ArrayList<>();
        while (in.isReadable()) {
          parcels.add(Parcel.read(in, rowBytes));
        }
        return new Batch(epoch, parcels);
      }
    };
  }
}
