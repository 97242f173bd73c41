package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.model.Role;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.MemoryBudget.Reservation;
import throng.net.loop.NettyLoop;
import throng.net.rpc.Dispatcher.Reply;
import throng.net.tls.Identity;

/** The answering end of a link. A caller can make it hold only so many calls and bytes. */
final class InboundLink extends Link {
  /** Enough to be told why, for a role that may call nothing here. */
  private static final int STRANGER_BODY = 16 << 10;

  private static final long PROGRESS_MILLIS = 250;

  private final CallServer server;
  private final Dispatcher dispatcher;
  private final Coder coder;
  private final Role self;
  private @Nullable Identity caller;

  /** In place of the caller, if the node had no room for it. */
  private @Nullable Identity refused;

  private CompletableFuture<?> lastLarge = CompletableFuture.completedFuture(null);
  private int calls;
  private long callBytes;
  private long spokeMillis;

  InboundLink(
      NettyLoop loop,
      Channel channel,
      SslContext tls,
      CallServer server,
      Dispatcher dispatcher,
      Role self) {
    super(loop, channel, tls);
    this.server = server;
    this.dispatcher = dispatcher;
    this.self = self;
    coder = loop::code;
  }

  /** Who is calling, once the handshake is done. */
  @Nullable Identity caller() {
    return caller;
  }

  @Override
  int onPeer(Identity peer) {
    if (server.refusalOf(peer).isPresent()) {
      refused = peer;
      say(server.greeting());
      return STRANGER_BODY;
    }
    if (!server.admit(this, peer)) {
      close("not admitted");
      return 0;
    }
    caller = peer;
    say(server.greeting());
    return dispatcher.serves(peer.role()) ? Frames.maxBody(peer.role(), self) : STRANGER_BODY;
  }

  @Override
  void onFrame(byte kind, int method, int id, ByteBuf body) {
    if (kind == Frames.CALL && caller != null) {
      take(caller, method, id, body);
    } else if (kind == Frames.CALL && refused != null) {
      server
          .refusalOf(refused)
          .ifPresentOrElse(
              why -> say(Frames.failure(id, new CallException(Code.UNREACHABLE, why))),
              () -> close("there is room for a new link"));
    } else if (kind == Frames.PING) {
      say(Frames.signal(Frames.ALIVE));
    } else {
      close("a frame has the wrong kind");
    }
  }

  /** The caller's pings are stuck behind a long frame, so it is told that the link works. */
  @Override
  void onPartialFrame() {
    if (loop.elapsedMillis() - spokeMillis >= PROGRESS_MILLIS) {
      say(Frames.signal(Frames.ALIVE));
    }
  }

  @Override
  void onBuffered(long change) {
    server.buffered(change);
  }

  @Override
  void onClosed(String reason) {
    server.forget(this, reason);
  }

  /** A caller that does not read its replies is not read from. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  private void take(Identity from, int method, int id, ByteBuf body) {
    if (!server.takesCallOf(from)) {
      close("its certificate has expired");
      return;
    }
    Role role = from.role();
    Reservation memory = server.openCall(from);
    int length = body.readableBytes();
    if (calls >= Frames.MAX_CALLS
        || callBytes + length > Frames.maxPending(role, self)
        || isBackedUp(role)
        || !memory.resize(length)) {
      say(Frames.failure(id, new CallException(Code.UNAVAILABLE, "too many calls are under way")));
      return;
    }
    calls++;
    server.bytes.request(method, length);
    callBytes += length;
    dispatcher
        .dispatch(from, method, body, coder)
        .whenComplete(
            (reply, failure) ->
                loop.dispatch(
                    () -> {
                      callBytes -= length;
                      memory.release();
                      if (failure == null) {
                        reply(role, method, id, reply);
                      } else {
                        end(method, Frames.failure(id, CallException.of(failure)));
                      }
                    }));
  }

  private <R> void reply(Role role, int method, int id, Reply<R> reply) {
    Supplier<@Nullable ByteBuf> small =
        () -> Frames.smallMessage(Frames.REPLY, 0, id, reply.codec(), reply.value(), self, role);
    if (!answer(role, method, id, small)) {
      lastLarge = lastLarge.thenCompose(turn -> replyLarge(role, method, id, reply));
    }
  }

  /** These go in turn, so that none is encoded for a caller that has not read the last. */
  private <R> CompletableFuture<Boolean> replyLarge(Role role, int method, int id, Reply<R> reply) {
    if (answer(role, method, id, () -> null)) {
      return CompletableFuture.completedFuture(true);
    }
    return coder
        .encode(reply.codec(), reply.value())
        .handle(
            (body, failure) ->
                answer(
                    role,
                    method,
                    id,
                    () ->
                        failure == null
                            ? Frames.message(
                                Frames.REPLY, 0, id, out -> out.writeBytes(body), self, role)
                            : Frames.failure(id, dispatcher.explain(failure))));
  }

  /** Ends a call, unless there is no frame for its reply yet. */
  private boolean answer(Role role, int method, int id, Supplier<@Nullable ByteBuf> reply) {
    ByteBuf frame;
    try {
      frame =
          isClosed() || isBackedUp(role)
              ? Frames.failure(id, new CallException(Code.LOST, "too many replies are unread"))
              : reply.get();
    } catch (RuntimeException e) {
      frame = Frames.failure(id, dispatcher.explain(e));
    }
    if (frame != null) {
      end(method, frame);
    }
    return frame != null;
  }

  private void end(int method, ByteBuf answer) {
    server.bytes.reply(method, answer.readableBytes());
    calls--;
    if (isClosed()) {
      answer.release();
    } else {
      say(answer);
    }
  }

  private boolean isBackedUp(Role role) {
    return unsentBytes() > Frames.maxPending(self, role) || server.isFull();
  }

  private void say(ByteBuf frame) {
    spokeMillis = loop.elapsedMillis();
    send(frame);
  }
}
