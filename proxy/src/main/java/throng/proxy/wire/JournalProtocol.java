package throng.proxy.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Set;
import throng.model.Role;
import throng.net.rpc.Codec;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * A resting standby's calls to its talliers. Release 0.6.0 refuses both, and its standbys then
 * scan. A journal is laid out as an entry is, so a change of either needs new numbers here.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class JournalProtocol {
  /** A megabyte, so that a large journal takes few round trips. */
  public static final int PAGE_LONGS = 1 << 17;

  /** Write journals of these shards, for the decision that follows the one of an epoch. */
  public record Rest(String standby, long after, List<Integer> shards) {}

  public static final RpcMethod<Rest, Empty> REST =
      RpcMethod.of(129, "rest", Rest.class, Empty.class, Role.PROXY);

  /** Asks for the longs of a decided table's journal, from one on. */
  public record PageRequest(long epoch, long table, int from) {}

  /** Some longs of a journal that has so many. On the wire, all are little-endian. */
  public record Page(int size, long[] longs) {
    /** The journal is not here. */
    public static final Page NONE = new Page(0, new long[0]);
  }

  private static final Codec<Page> PAGE =
      new Codec<>() {
        @Override
        public void write(Page page, ByteBuf out) {
          int bytes = page.longs.length * Long.BYTES;
          out.writeIntLE(page.size).ensureWritable(bytes);
          longsOf(out, out.writerIndex(), bytes).put(page.longs);
          out.writerIndex(out.writerIndex() + bytes);
        }

        @Override
        public Page read(ByteBuf in) {
          int size = in.readIntLE();
          long[] longs = new long[in.readableBytes() / Long.BYTES];
          longsOf(in, in.readerIndex(), longs.length * Long.BYTES).get(longs);
          in.skipBytes(longs.length * Long.BYTES);
          return new Page(size, longs);
        }
      };

  public static final RpcMethod<PageRequest, Page> FETCH =
      new RpcMethod<>(
          130, "fetch-journal", Codec.cbor(PageRequest.class), PAGE, Set.of(Role.PROXY));

  private JournalProtocol() {}

  private static LongBuffer longsOf(ByteBuf buffer, int from, int bytes) {
    return buffer.nioBuffer(from, bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
  }
}
