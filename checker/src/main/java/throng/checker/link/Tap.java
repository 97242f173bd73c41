package throng.checker.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.TrustManager;
import throng.checker.evidence.Message;
import throng.checker.evidence.RunClock;
import throng.model.Node;
import throng.model.Role;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/**
 * Relays that stand before the run's storage servers and see every frame in the clear. The run made
 * the cluster and has its credentials, so a relay answers with the server's certificate and dials
 * on with the caller's. The servers run unchanged.
 */
public final class Tap {
  private static final int MAX_FRAME = 128 << 20;

  private record Tls(SslContext answering, SslContext calling) {}

  private final Links links;
  private final Function<String, Path> folders;
  private final RunClock clock;
  private final Consumer<Message> listener;
  private final Map<String, Tls> tls = new ConcurrentHashMap<>();
  private final AtomicInteger connections = new AtomicInteger();

  /**
   * A tap with no relays yet.
   *
   * @param folders gives the folder of the node with a name
   * @param listener sees each frame before its receiver does, on one of several threads
   */
  public Tap(
      Links links, Function<String, Path> folders, RunClock clock, Consumer<Message> listener) {
    this.links = links;
    this.folders = folders;
    this.clock = clock;
    this.listener = listener;
  }

  /** Opens the relay by which everyone reaches a server, and returns its address. */
  public String relay(Node server) {
    InetSocketAddress target = new InetSocketAddress(server.host(), server.port());
    return links.listen(near -> links.dial(near, target, far -> answer(server.name(), near, far)));
  }

  private void answer(String server, Channel near, Channel far) {
    SslHandler handshake = tls(server).answering().newHandler(near.alloc());
    handshake.setHandshakeTimeoutMillis(0);
    near.pipeline().addLast(handshake, frames(), new Quiet());
    near.config().setAutoRead(true);
    handshake
        .handshakeFuture()
        .addListener(
            done ->
                Identity.ofPeer(handshake.engine().getSession())
                    .filter(caller -> done.isSuccess())
                    .ifPresentOrElse(caller -> join(caller, server, near, far), far::close));
  }

  private void join(Identity caller, String server, Channel near, Channel far) {
    SslHandler onward = tls(caller.name()).calling().newHandler(far.alloc());
    onward.setHandshakeTimeoutMillis(0);
    far.pipeline().addLast(onward, frames());
    near.pipeline().remove(Quiet.class);
    int link = connections.incrementAndGet();
    Function<Boolean, Consumer<ByteBuf>> recorder =
        inbound ->
            frame ->
                listener.accept(
                    new Message(
                        clock.now(),
                        link,
                        caller.name(),
                        caller.role(),
                        server,
                        inbound,
                        ByteBufUtil.getBytes(frame)));
    Pipe.attach(links, near, far, caller.name(), server, recorder.apply(true));
    Pipe.attach(links, far, near, server, caller.name(), recorder.apply(false));
  }

  private static LengthFieldBasedFrameDecoder frames() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME, 0, Integer.BYTES);
  }

  private Tls tls(String name) {
    return tls.computeIfAbsent(name, unused -> load(folders.apply(name)));
  }

  private static Tls load(Path folder) {
    try {
      Credentials credentials = Credentials.load(folder);
      TrustManager trust = credentials.trustManager(EnumSet.allOf(Role.class));
      return new Tls(
          SslContextBuilder.forServer(credentials.keyManager())
              .clientAuth(ClientAuth.REQUIRE)
              .trustManager(trust)
              .build(),
          SslContextBuilder.forClient()
              .keyManager(credentials.keyManager())
              .endpointIdentificationAlgorithm(null)
              .trustManager(trust)
              .build());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A caller may be killed in the middle of its handshake. */
  private static final class Quiet extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }
}
