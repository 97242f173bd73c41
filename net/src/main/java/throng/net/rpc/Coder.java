package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Where {@linkplain Codec#LARGE_BYTES large} messages are encoded and decoded. On the loop they
 * would hold up its heartbeats, and a node that is only busy would be taken for dead.
 */
public interface Coder {
  /** Runs some work on another thread, and completes on the loop. */
  <T> CompletableFuture<T> code(Callable<T> work);

  /** Gives a buffer on the heap, which need not be released. */
  default <T> CompletableFuture<ByteBuf> encode(Codec<T> codec, T message) {
    return code(
        () -> {
          ByteBuf out = Unpooled.buffer();
          codec.write(message, out);
          return out;
        });
  }
}
