package throng.net.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.Role;
import throng.net.DirectMemory;
import throng.net.MemoryBudget;
import throng.net.MemoryBudget.Reservation;
import throng.net.loop.NettyLoop;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;
import throng.net.tls.Tls;

/** Keeps a node's inbound links, and decides who may have one. */
public final class CallServer {
  /** Past this, the oldest handshake is dropped, so that idle strangers can't shut callers out. */
  static final int MAX_HANDSHAKES = 512;

  /** For the requests of one role's calls that are under way, on however many links. */
  private static final long MAX_CALL_BYTES_PER_ROLE = Runtime.getRuntime().maxMemory() / 4;

  /** A caller that is alive has used or closed its link well before this. */
  private static final long MAX_SILENCE_MILLIS = 3 * PeerChannel.IDLE_MILLIS;

  private static final Logger LOG = LoggerFactory.getLogger(CallServer.class);

  final CallBytes bytes = new CallBytes();

  private final NettyLoop loop;
  private final Credentials credentials;
  private final Dispatcher dispatcher;
  private final Greeting greeting;
  private final SslContext tls;
  private final Set<InboundLink> handshaking = new LinkedHashSet<>();
  private final Set<InboundLink> admitted = new HashSet<>();
  private final LinkQuota quota = new LinkQuota(Runtime.getRuntime().maxMemory());
  private final Map<Role, MemoryBudget> callBudgets = new EnumMap<>(Role.class);

  /** For all links together. The rest is for buffers' slack, copies under TLS, and other calls. */
  private final long maxBufferedBytes;

  private long bufferedBytes;

  public CallServer(
      NettyLoop loop, Credentials credentials, Dispatcher dispatcher, Greeting greeting)
      throws SSLException {
    this.loop = loop;
    this.credentials = credentials;
    this.dispatcher = dispatcher;
    this.greeting = greeting;
    maxBufferedBytes = DirectMemory.forLinks(credentials.role()) / 5 * 2;
    tls = Tls.forAnswering(credentials);
    loop.repeat(PeerChannel.IDLE_MILLIS, this::prune);
  }

  /** To be called once the dispatcher has all of its methods. */
  public void registerMetrics(PrometheusRegistry registry) {
    bytes.register(registry, dispatcher.names());
  }

  public void accept(Channel channel) {
    if (handshaking.size() >= MAX_HANDSHAKES) {
      handshaking.iterator().next().close("too many handshakes");
    }
    InboundLink link = new InboundLink(loop, channel, tls, this, dispatcher, credentials.role());
    handshaking.add(link);
    link.attach();
  }

  ByteBuf greeting() {
    return Frames.greeting(greeting.encode());
  }

  /** Why a caller gets no link now. Its own stays among the handshakes, so that it can be told. */
  Optional<String> refusalOf(Identity caller) {
    return quota.isFull(caller.role()) && !credentials.isRevoked(caller)
        ? Optional.of(quota.refusal(caller.role()))
        : Optional.empty();
  }

  /** What the operator must mend. */
  public List<String> problems() {
    return quota.problems();
  }

  boolean admit(InboundLink link, Identity caller) {
    if (!handshaking.remove(link) || credentials.isRevoked(caller)) {
      return false;
    }
    quota.add(caller.role());
    credentials.clients().connected(caller);
    return admitted.add(link);
  }

  /** Notes a call, and says whether its certificate, which was good at the handshake, still is. */
  boolean takesCallOf(Identity caller) {
    Instant now = Instant.now();
    credentials.clients().called(caller, now);
    return !caller.hasExpiredAt(now);
  }

  /** An empty reservation for a call, in its caller's share. */
  Reservation openCall(Identity caller) {
    return callBudgets
        .computeIfAbsent(caller.role(), role -> new MemoryBudget(MAX_CALL_BYTES_PER_ROLE))
        .open(caller.name());
  }

  void forget(InboundLink link, String reason) {
    Identity caller = link.caller();
    LOG.debug("a link from {} closed: {}", caller == null ? "a stranger" : caller, reason);
    handshaking.remove(link);
    if (admitted.remove(link) && caller != null) {
      quota.remove(caller.role());
    }
  }

  /**
   * Whether replies must be refused. A link counts until its buffers are freed, just after it
   * closes.
   */
  boolean isFull() {
    return bufferedBytes > maxBufferedBytes;
  }

  /**
   * Notes a change in what some link buffers, and closes the fullest if open links have too much.
   */
  void buffered(long change) {
    bufferedBytes += change;
    if (change > 0
        && isFull()
        && admitted.stream().mapToLong(Link::bufferedBytes).sum() > maxBufferedBytes) {
      Collections.max(admitted, Comparator.comparingLong(Link::bufferedBytes))
          .close("the node's buffers are full");
    }
  }

  /** Closes the links of callers that are revoked or gone. */
  public void prune() {
    for (InboundLink link : List.copyOf(admitted)) {
      Identity caller = link.caller();
      if (caller != null && credentials.isRevoked(caller)) {
        link.close("revoked");
      } else if (link.silentMillis() > MAX_SILENCE_MILLIS) {
        link.close("silent");
      }
    }
  }
}
