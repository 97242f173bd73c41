package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.concurrent.CompletableFuture;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.loop.Loop;

/** A call that waits for its answer. */
record PendingCall<R>(RpcMethod<?, R> method, CompletableFuture<R> result, Loop.Timer timeout) {
  void reply(ByteBuf body, Coder coder) {
    if (method.response().isLarge(body)) {
      byte[] bytes = ByteBufUtil.getBytes(body);
      coder
          .code(() -> method.readReply(bytes))
          .whenComplete(
              (response, malformed) -> {
                if (malformed == null) {
                  succeed(response);
                } else {
                  failAsMalformed();
                }
              });
      return;
    }
    R response;
    try {
      response = method.response().read(body);
    } catch (RuntimeException e) {
      failAsMalformed();
      return;
    }
    succeed(response);
  }

  private void succeed(R response) {
    timeout.cancel();
    result.complete(response);
  }

  private void failAsMalformed() {
    fail(new CallException(Code.INTERNAL, "malformed reply to " + method.name()));
  }

  void fail(CallException failure) {
    timeout.cancel();
    result.completeExceptionally(failure);
  }
}
