package throng.testkit;

import io.netty.buffer.Unpooled;
import java.util.Optional;
import throng.net.rpc.RpcMethod;

/** A request as it reaches another node, just before its handler runs. */
@SuppressWarnings("ArrayRecordComponent")
public record DeliveredRequest(String from, String to, RpcMethod<?, ?> method, byte[] bytes) {
  /** The decoded request, if it is a call of {@code wanted}. */
  public <Q> Optional<Q> request(RpcMethod<Q, ?> wanted) {
    return wanted.id() == method.id()
        ? Optional.of(wanted.request().read(Unpooled.wrappedBuffer(bytes)))
        : Optional.empty();
  }
}
