package throng.proxy;

import java.util.concurrent.CompletableFuture;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.Screened;
import throng.model.Node;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;

/** Submits as a feed of 0.7.0 does, which is not told the listed phones of a batch. */
record BareReceipts(Network network) implements Network {
  @Override
  @SuppressWarnings("unchecked") // The method says which types these are.
  public <Q, R> CompletableFuture<R> call(
      Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    return method.equals(OptOutProtocol.SUBMIT)
        ? network
            .call(to, FeedProtocol.SUBMIT, (Batch) request, timeoutMillis)
            .thenApply(receipt -> (R) Screened.of(receipt))
        : network.call(to, method, request, timeoutMillis);
  }
}
