package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import throng.model.Role;
import throng.net.loop.NettyLoop;
import throng.net.tls.Identity;

/**
 * The calling end of a link. It is open once the server's first frame arrives, since under TLS 1.3
 * a client's handshake ends before the server has judged its certificate.
 */
final class OutboundLink extends Link {
  private final PeerChannel peer;
  private final Role self;
  private final Greeting greeting;
  private Runnable waiter = () -> {};
  private boolean open;
  private @Nullable Identity server;

  OutboundLink(
      NettyLoop loop,
      Channel channel,
      SslContext tls,
      PeerChannel peer,
      Role self,
      Greeting greeting) {
    super(loop, channel, tls);
    this.peer = peer;
    this.self = self;
    this.greeting = greeting;
  }

  void onceGreetedOrClosed(Runnable task) {
    waiter = task;
  }

  boolean hasExpiredAt(Instant time) {
    return server != null && server.hasExpiredAt(time);
  }

  void closeUnlessOpen() {
    if (!open) {
      close("no link within " + HANDSHAKE_MILLIS + " ms");
    }
  }

  @Override
  int onPeer(Identity found) {
    server = found;
    if (!found.isSameHolder(peer.identity())) {
      close("its address is held by " + found);
    }
    return Frames.maxBody(found.role(), self);
  }

  /** The server may be untrusted, so it is held to what each call can need. */
  @Override
  boolean wants(byte kind, int id, long length) {
    long limit = kind == Frames.REPLY ? peer.maxReply(id) : Frames.MAX_FAILURE_BYTES;
    if (length > limit && limit != PeerChannel.NO_CALL) {
      close("an answer has %d bytes, and its limit is %d".formatted(length, limit));
    }
    return length <= limit;
  }

  @Override
  void onFrame(byte kind, int code, int id, ByteBuf body) {
    if (kind == Frames.ALIVE) {
      if (!open) {
        greeting
            .refusal(peer.identity(), ByteBufUtil.getBytes(body))
            .ifPresentOrElse(this::close, this::open);
      }
    } else if (open && kind == Frames.REPLY) {
      peer.replied(id, body);
    } else if (open && kind == Frames.FAILURE) {
      peer.failed(id, Frames.readFailure(code, body));
    } else {
      close("a frame has the wrong kind");
    }
  }

  @Override
  void onPartialFrame() {}

  @Override
  void onBuffered(long change) {
    if (change < 0) {
      peer.releaseSent();
    }
  }

  @Override
  void onClosed(String reason) {
    peer.closed(this, reason);
    wake();
  }

  private void open() {
    open = true;
    peer.opened(this);
    wake();
  }

  private void wake() {
    Runnable task = waiter;
    waiter = () -> {};
    task.run();
  }
}
