package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Set;
import throng.model.Role;

/**
 * One kind of call.
 *
 * @param id its number on the wire, from 1 to 255
 * @param callers the roles that may make it
 * @param maxReply the longest body that a caller takes for a reply, besides the link's own limit
 * @param control whether it has a connection apart from other calls, so as not to wait behind them
 * @param heldMillis for how long a server may hold the call on purpose, as it does a long poll
 */
public record RpcMethod<Q, R>(
    int id,
    String name,
    Codec<Q> request,
    Codec<R> response,
    Set<Role> callers,
    int maxReply,
    boolean control,
    long heldMillis) {
  /** Room for fields that a later release may add. */
  private static final int MAX_EMPTY_REPLY = 1024;

  private static final Codec<byte[]> UNREAD =
      new Codec<>() {
        @Override
        public void write(byte[] message, ByteBuf out) {
          out.writeBytes(message);
        }

        @Override
        public byte[] read(ByteBuf in) {
          return ByteBufUtil.getBytes(in);
        }
      };

  public RpcMethod(int id, String name, Codec<Q> request, Codec<R> response, Set<Role> callers) {
    this(id, name, request, response, callers, Integer.MAX_VALUE, false, 0);
  }

  /** A method whose request and response are records, sent as CBOR. */
  public static <Q, R> RpcMethod<Q, R> of(
      int id, String name, Class<Q> request, Class<R> response, Role... callers) {
    int maxReply = response == Empty.class ? MAX_EMPTY_REPLY : Integer.MAX_VALUE;
    return new RpcMethod<>(
        id, name, Codec.cbor(request), Codec.cbor(response), Set.of(callers), maxReply, false, 0);
  }

  /** This method, for a caller that will {@link #readReply} itself, on a thread of its choice. */
  public RpcMethod<Q, byte[]> unread() {
    return new RpcMethod<>(id, name, request, UNREAD, callers, maxReply, control, heldMillis);
  }

  public R readReply(byte[] reply) {
    return response.read(Unpooled.wrappedBuffer(reply));
  }

  /** This method, with replies of at most so many bytes. */
  public RpcMethod<Q, R> replyingWithin(int bytes) {
    return new RpcMethod<>(id, name, request, response, callers, bytes, control, heldMillis);
  }

  /** This method, for short messages that must not wait behind bulk data. They may overtake it. */
  public RpcMethod<Q, R> asControl() {
    return new RpcMethod<>(id, name, request, response, callers, maxReply, true, heldMillis);
  }

  /** This method as a long poll, whose link is not pinged until the answer is overdue. */
  public RpcMethod<Q, R> heldFor(long millis) {
    return new RpcMethod<>(id, name, request, response, callers, maxReply, control, millis);
  }
}
