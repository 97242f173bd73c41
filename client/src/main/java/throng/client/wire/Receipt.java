package throng.client.wire;

import io.netty.buffer.ByteBuf;
import java.util.List;
import throng.net.rpc.Codec;

/**
 * A proxy's answer to a batch. It is not the acknowledgement. The order is the byte on the wire.
 */
public enum Receipt {
  /** Two proxies hold every parcel. */
  HELD,
  /** Some may be held by one proxy or none: send them again, through another. */
  RETRY,
  /** This proxy took nothing, since the epoch has closed. */
  LATE,
  /** This proxy took nothing, since the epoch is too far ahead. */
  FUTURE,
  /** This proxy took nothing, for lack of room: wait, and send them again. */
  OVERLOADED;

  public static final Codec<Receipt> CODEC =
      new Codec<>() {
        @Override
        public void write(Receipt receipt, ByteBuf out) {
          out.writeByte(ALL.indexOf(receipt));
        }

        @Override
        public Receipt read(ByteBuf in) {
          return ALL.get(in.readUnsignedByte());
        }
      };

  private static final List<Receipt> ALL = List.of(values());
}
