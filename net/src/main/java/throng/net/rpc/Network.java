package throng.net.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import throng.model.Node;

/**
 * Makes calls to other nodes. Use it on its {@link throng.net.loop.Loop}, where its futures
 * complete.
 */
public interface Network {
  /**
   * Calls a node, connecting if need be, once the node has shown a certificate with its name and
   * role. The future fails with a {@link throng.net.CallException}, and never completes before this
   * returns. A call to the caller's own node is handed over without a socket or a copy.
   */
  <Q, R> CompletableFuture<R> call(Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis);

  /** Tells of each node whose open link ends, as when its process dies. That is only a hint. */
  default void onLinkClosed(Consumer<Node> listener) {}
}
