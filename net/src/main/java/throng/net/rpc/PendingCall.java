package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.loop.Loop;

/** A call that waits for its answer. */
record PendingCall<R>(RpcMethod<?, R> method, CompletableFuture<R> result, Loop.Timer timeout) {
  void reply(ByteBuf body) {
    R response;
    try {
      response = method.response().read(body);
    } catch (RuntimeException e) {
      fail(new CallException(Code.INTERNAL, "malformed reply to " + method.name()));
      return;
    }
    timeout.cancel();
    result.complete(response);
  }

  void fail(CallException failure) {
    timeout.cancel();
    result.completeExceptionally(failure);
  }
}
