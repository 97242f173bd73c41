package throng.client.wire;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import throng.net.rpc.Codec;

/**
 * Parcels of one epoch. On the wire: the epoch (8 bytes, little-endian), then parcels to the end.
 */
public record Batch(long epoch, List<Parcel> parcels) {
  public static final Codec<Batch> CODEC =
      new Codec<>() {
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
            parcels.add(Parcel.read(in));
          }
          return new Batch(epoch, parcels);
        }
      };
}
