package throng.net.rpc;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import throng.model.Node;
import throng.model.Revocations;
import throng.model.Role;
import throng.net.CallException;
import throng.net.CallException.Code;
import throng.net.DirectMemory;
import throng.net.MemoryBudget;
import throng.net.loop.Loop;
import throng.net.loop.NettyLoop;
import throng.net.loop.WatchedFuture;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;
import throng.net.tls.Tls;

/** The real {@link Network}. Unlike a simulated one, it takes calls from any thread. */
public final class NetworkClient implements Network {
  /** Who a {@link Node} is and where, and which of the two connections to it is meant. */
  private record Address(String name, Role role, String host, int port, boolean control) {}

  private final NettyLoop loop;
  private final Credentials credentials;
  private final Map<String, String> routes;
  private final Dispatcher local;
  private final Greeting greeting;
  private final SslContext tls;
  private final NameResolver names;
  private final Map<Address, PeerChannel> peers = new HashMap<>();
  private final List<Consumer<Node>> closeListeners = new ArrayList<>();

  /** For unsent calls, so that a few stalled nodes can't take all of direct memory. */
  private final MemoryBudget unsent;

  /** Control calls have their own, so that bulk never crowds them out. */
  private final MemoryBudget unsentControl;

  /** These were opened with a certificate that is outdated, and only finish their calls. */
  private final List<PeerChannel> retired = new ArrayList<>();

  private Instant ownExpiry;
  private boolean closed;

  public NetworkClient(
      NettyLoop loop,
      Credentials credentials,
      Map<String, String> routes,
      Dispatcher local,
      Greeting greeting)
      throws SSLException {
    unsent = new MemoryBudget(DirectMemory.forLinks(credentials.role()) / 4);
    unsentControl = new MemoryBudget(DirectMemory.forLinks(credentials.role()) / 4);
    this.loop = loop;
    this.credentials = credentials;
    this.routes = routes;
    this.local = local;
    this.greeting = greeting;
    names = new NameResolver(loop, InetAddress::getByName);
    tls = Tls.forCalling(credentials);
    ownExpiry = credentials.expiry();
    loop.repeat(
        PeerChannel.IDLE_MILLIS / 2,
        () -> {
          dropIdle();
          retireOutdated();
        });
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Node to, RpcMethod<Q, R> method, Q request, long timeoutMillis) {
    CompletableFuture<R> result = new WatchedFuture<>(loop::bug);
    if (to.name().equals(credentials.name())) {
      loop.execute(() -> callSelf(method, request, result, timeoutMillis));
      return result;
    }
    Codec<Q> codec = method.request();
    try {
      if (loop.thread().inEventLoop()) {
        ByteBuf frame =
            Frames.smallMessage(
                Frames.CALL, method.id(), 0, codec, request, credentials.role(), to.role());
        if (frame == null) {
          sendLarge(to, method, request, result, timeoutMillis);
        } else {
          send(to, method, frame, result, timeoutMillis);
        }
      } else {
        ByteBuf frame = frame(to, method, out -> codec.write(request, out));
        if (!loop.offer(() -> send(to, method, frame, result, timeoutMillis))) {
          frame.release();
          result.completeExceptionally(stopping());
        }
      }
    } catch (CallException tooLong) {
      loop.execute(() -> result.completeExceptionally(tooLong));
    }
    return result;
  }

  /** Smaller calls may overtake it while it is encoded. */
  private <Q, R> void sendLarge(
      Node to, RpcMethod<Q, R> method, Q request, CompletableFuture<R> result, long timeout) {
    Coder coder = loop::code;
    loop.when(
        coder
            .encode(method.request(), request)
            .thenApply(body -> frame(to, method, out -> out.writeBytes(body))),
        frame -> send(to, method, frame, result, timeout),
        result::completeExceptionally);
  }

  private ByteBuf frame(Node to, RpcMethod<?, ?> method, Consumer<ByteBuf> body) {
    return Frames.message(Frames.CALL, method.id(), 0, body, credentials.role(), to.role());
  }

  /** Opens a link only to hear the node's greeting, and runs {@code done} however that ends. */
  public void greet(Node node, Runnable done) {
    OutboundLink link;
    try {
      link = dial(node, new PeerChannel(loop, this, node, 0, unsentControl.open(node.name())));
    } catch (ChannelException noSocket) {
      loop.execute(done);
      return;
    }
    link.onceGreetedOrClosed(
        () -> {
          link.close("greeted");
          done.run();
        });
  }

  /**
   * Starts an attempt at a link, which reports to its peer later. It throws {@link
   * ChannelException} if the process can open no socket.
   */
  OutboundLink dial(Node node, PeerChannel peer) {
    HostAndPort listed = HostAndPort.fromParts(node.host(), node.port());
    String route = routes.get(listed.toString());
    HostAndPort target = route == null ? listed : HostAndPort.fromString(route);
    Channel channel = new NioSocketChannel();
    OutboundLink link = new OutboundLink(loop, channel, tls, peer, credentials.role(), greeting);
    loop.thread().register(channel);
    Loop.Timer deadline = loop.timeout(Link.HANDSHAKE_MILLIS, link::closeUnlessOpen);
    channel.closeFuture().addListener(ended -> deadline.cancel());
    names
        .resolve(target.getHost())
        .whenComplete(
            (host, unknown) -> {
              if (unknown != null) {
                link.close(Link.describe(unknown));
              } else if (!link.isClosed()) {
                connect(channel, link, new InetSocketAddress(host, target.getPort()));
              }
            });
    return link;
  }

  private void dropIdle() {
    List<PeerChannel> idle = peers.values().stream().filter(PeerChannel::isIdle).toList();
    peers.values().removeAll(idle);
    idle.forEach(peer -> peer.close("idle"));
  }

  /** A link keeps the certificates of its handshake, so a renewal takes a new link. */
  private void retireOutdated() {
    List<PeerChannel> finished = retired.stream().filter(peer -> !peer.hasCalls()).toList();
    retired.removeAll(finished);
    finished.forEach(peer -> peer.close("replaced"));

    Instant before = ownExpiry;
    ownExpiry = credentials.expiry();
    List<PeerChannel> outdated =
        peers.values().stream()
            .filter(peer -> !ownExpiry.equals(before) || peer.hasExpired())
            .toList();
    peers.values().removeAll(outdated);
    retired.addAll(outdated);
  }

  private List<PeerChannel> channels() {
    return Stream.concat(peers.values().stream(), retired.stream()).toList();
  }

  /** A link to a name whose old certificates were just revoked may have been made with one. */
  public void dropRevoked(Revocations before) {
    Map<String, Long> superseded = credentials.revocations().superseded();
    for (PeerChannel peer : channels()) {
      String name = peer.identity().name();
      if (credentials.isRevoked(peer.identity())
          || !Objects.equals(superseded.get(name), before.superseded().get(name))) {
        peer.close("revoked");
      }
    }
  }

  /** Fails every call, now and from now on. */
  public void close() {
    closed = true;
    channels().forEach(peer -> peer.close("this process is stopping"));
  }

  private static void connect(Channel channel, OutboundLink link, InetSocketAddress address) {
    ChannelFuture connecting = channel.connect(address);
    connecting.addListener(
        done -> {
          if (done.isSuccess()) {
            link.attach();
          } else {
            link.close(
                Link.describe(done.cause())
                    + " at "
                    + address.getHostString()
                    + ":"
                    + address.getPort());
          }
        });
  }

  private <R> void send(
      Node to, RpcMethod<?, R> method, ByteBuf frame, CompletableFuture<R> result, long timeout) {
    if (closed) {
      frame.release();
      loop.execute(() -> result.completeExceptionally(stopping()));
      return;
    }
    peers
        .computeIfAbsent(
            new Address(to.name(), to.role(), to.host(), to.port(), method.control()),
            address ->
                new PeerChannel(
                    loop,
                    this,
                    to,
                    Frames.maxPending(credentials.role(), to.role()),
                    (method.control() ? unsentControl : unsent).open(to.name())))
        .call(method, frame, result, timeout);
  }

  @Override
  public void onLinkClosed(Consumer<Node> listener) {
    closeListeners.add(listener);
  }

  void linkClosed(Node node) {
    closeListeners.forEach(listener -> loop.execute(() -> listener.accept(node)));
  }

  private <Q, R> void callSelf(
      RpcMethod<Q, R> method, Q request, CompletableFuture<R> result, long timeoutMillis) {
    Loop.Timer timeout =
        loop.timeout(
            timeoutMillis,
            () ->
                result.completeExceptionally(
                    new CallException(Code.LOST, "no answer to " + method.name() + " in time")));
    local
        .dispatch(new Identity(credentials.name(), credentials.role()), method, request)
        .whenComplete(
            (response, failure) ->
                loop.dispatch(
                    () -> {
                      timeout.cancel();
                      if (failure == null) {
                        result.complete(response);
                      } else {
                        result.completeExceptionally(CallException.of(failure));
                      }
                    }));
  }

  private static CallException stopping() {
    return new CallException(Code.UNREACHABLE, "this process is stopping");
  }
}
