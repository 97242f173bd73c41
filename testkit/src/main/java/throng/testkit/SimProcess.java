package throng.testkit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import throng.model.Catalog;
import throng.model.Node;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.loop.Loop;
import throng.net.loop.WatchedFuture;
import throng.net.rpc.Dispatcher;
import throng.net.rpc.Dispatcher.Reply;
import throng.net.rpc.Frames;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;
import throng.net.tls.Identity;
import throng.testkit.SimLink.Connection;

/** One run of a {@link SimMachine}: makes and answers calls as a real process would, in bytes. */
final class SimProcess implements Network {
  private final World world;
  private final Node self;
  private final SimLoop loop;
  private final Dispatcher dispatcher;
  private final Set<Exchange<?>> unanswered = new LinkedHashSet<>();
  private Catalog catalog;

  /** A call from this process to another. */
  private final class Exchange<R> {
    private final Node to;
    private final RpcMethod<?, R> method;
    private final CompletableFuture<R> result;

    Exchange(Node to, RpcMethod<?, R> method, CompletableFuture<R> result) {
      this.to = to;
      this.method = method;
      this.result = result;
    }

    void send(byte[] request) {
      world
          .wire(self.name(), to.name())
          .send(
              new Connection(method.control(), false),
              request.length,
              () -> arrive(request),
              this::lose);
    }

    private void arrive(byte[] request) {
      SimProcess callee = world.process(to.name());
      if (callee == null || callee.self.role() != to.role() || callee.hasRevoked(self.name())) {
        sendBack(0, () -> fail(new CallException(Code.UNREACHABLE, to.name() + ": refused")));
        return;
      }
      callee.unanswered.add(this);
      callee.loop.execute(() -> run(callee, request));
    }

    private void run(SimProcess callee, byte[] request) {
      world.delivered(new DeliveredRequest(self.name(), to.name(), method, request));
      if (callee.loop.isDead()) {
        return;
      }
      callee
          .dispatcher
          .dispatch(
              new Identity(self.name(), self.role()),
              method.id(),
              Unpooled.wrappedBuffer(request),
              callee.loop::offload)
          .thenApply(this::encodeReply)
          .whenComplete(
              (bytes, failure) -> {
                if (!callee.unanswered.remove(this)) {
                  return;
                }
                if (failure == null) {
                  sendBack(
                      bytes.length,
                      () -> result.complete(method.response().read(Unpooled.wrappedBuffer(bytes))));
                } else {
                  CallException explained = callee.dispatcher.explain(failure);
                  sendBack(0, () -> fail(explained));
                }
              });
    }

    private byte[] encodeReply(Reply<?> reply) {
      return encode(reply::write, to, self);
    }

    void reset() {
      sendBack(0, this::lose);
    }

    private void sendBack(int bytes, Runnable onCaller) {
      world
          .wire(to.name(), self.name())
          .send(
              new Connection(method.control(), true),
              bytes,
              () -> loop.execute(onCaller),
              this::lose);
    }

    private void lose() {
      loop.execute(() -> fail(new CallException(Code.LOST, to.name() + ": the connection closed")));
    }

    private void fail(CallException failure) {
      result.completeExceptionally(failure);
    }
  }

  SimProcess(World world, Node self, SimLoop loop, Catalog catalog) {
    this.world = world;
    this.self = self;
    this.loop = loop;
    this.catalog = catalog;
    dispatcher = new Dispatcher(world::fail);
  }

  SimLoop loop() {
    return loop;
  }

  Dispatcher dispatcher() {
    return dispatcher;
  }

  void onCatalog(Catalog newer) {
    if (newer.version() > catalog.version()) {
      catalog = newer;
    }
  }

  /** Ends the process. Its callers hear of it only if its machine is there to tell them. */
  void kill(boolean callersHear) {
    loop.kill();
    if (callersHear) {
      List.copyOf(unanswered).forEach(Exchange::reset);
    }
    unanswered.clear();
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new WatchedFuture<>(world::fail);
    if (loop.isDead()) {
      return result;
    }
    Loop.Timer timeout =
        loop.timeout(
            timeoutMillis,
            () ->
                result.completeExceptionally(
                    new CallException(Code.LOST, to.name() + ": no answer to " + method.name())));
    result.whenComplete((response, failure) -> timeout.cancel());
    if (to.name().equals(self.name())) {
      loop.execute(() -> callSelf(method, request, result));
      return result;
    }
    try {
      if (hasRevoked(to.name())) {
        throw new CallException(Code.UNREACHABLE, to.name() + ": revoked");
      }
      new Exchange<>(to, method, result)
          .send(encode(out -> method.request().write(request, out), self, to));
    } catch (CallException refused) {
      loop.execute(() -> result.completeExceptionally(refused));
    }
    return result;
  }

  private <Q, R> void callSelf(RpcMethod<Q, R> method, Q request, CompletableFuture<R> result) {
    dispatcher
        .dispatch(new Identity(self.name(), self.role()), method, request)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                result.complete(response);
              } else {
                result.completeExceptionally(CallException.of(failure));
              }
            });
  }

  private boolean hasRevoked(String name) {
    return catalog.revoked().contains(name);
  }

  private static byte[] encode(Consumer<ByteBuf> writer, Node from, Node to) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    Frames.checkLength(out.readableBytes(), from.role(), to.role());
    return ByteBufUtil.getBytes(out);
  }
}
