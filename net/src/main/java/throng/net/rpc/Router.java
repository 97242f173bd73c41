package throng.net.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import throng.net.tls.Identity;

/** Takes calls from the roles that each method allows. */
public interface Router {
  /**
   * Answers a method on the node's {@link throng.net.loop.Loop}. A handler that throws, or whose
   * future fails, fails that call alone: a {@link throng.net.CallException} reaches the caller as
   * it is.
   */
  default <Q, R> void on(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    onCaller(method, (caller, request) -> handler.apply(request));
  }

  /** As {@link #on}, for a handler that is also told whose certificate the call came with. */
  <Q, R> void onCaller(
      RpcMethod<Q, R> method, BiFunction<Identity, Q, CompletableFuture<R>> handler);

  /** As {@link #on}, for a handler that has its answer at once. */
  default <Q, R> void answer(RpcMethod<Q, R> method, Function<Q, R> handler) {
    on(method, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }
}
