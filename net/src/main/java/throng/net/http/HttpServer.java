package throng.net.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.net.MemoryBudget;
import throng.net.MemoryBudget.Reservation;
import throng.net.tls.Credentials;

/**
 * Serves {@link Routes} on connections that share one loop. A request is charged to its client's
 * share of one {@link MemoryBudget}, from its head until the last byte of its answer is sent.
 */
public final class HttpServer {
  /** The budget of a node: an eighth of its memory. */
  public static final long DEFAULT_BUDGET_BYTES = MemoryBudget.partOfMemory(8);

  static final int MAX_LINE_BYTES = 8 << 10;
  static final int MAX_HEADER_BYTES = 16 << 10;

  /** The client of every request whose sender is not known. */
  static final String STRANGERS = "";

  private static final int MAX_CONNECTIONS = 4096;

  /** About the most that a connection holds outside the budget: a head that is not yet whole. */
  private static final int CONNECTION_BYTES = 32 << 10;

  /** Left to itself, the kernel would take megabytes of each unread answer, out of our sight. */
  private static final int SOCKET_SEND_BYTES = 256 << 10;

  private final Routes routes;
  private final SslContext tls;
  private final boolean loopback;
  private final Credentials credentials;
  private final MemoryBudget budget;

  /** Past this, a connection that waits for its client makes room. */
  private final long maxConnections;

  private final HttpConnections connections = new HttpConnections();

  private final Inflow inflow = new Inflow();
  private long refusals;

  /**
   * Makes a server for a port that its caller binds.
   *
   * @param loopback whether the port is on loopback, and so takes plain HTTP as well as TLS
   */
  public HttpServer(
      Routes routes, SslContext tls, boolean loopback, Credentials credentials, long budgetBytes) {
    this.routes = routes;
    this.tls = tls;
    this.loopback = loopback;
    this.credentials = credentials;
    budget = new MemoryBudget(budgetBytes);
    maxConnections = Math.min(MAX_CONNECTIONS, budgetBytes / CONNECTION_BYTES);
  }

  /** Takes over a connection that was just accepted. */
  public void accept(Channel channel) {
    if (connections.size() >= maxConnections && !dropIdlest()) {
      channel.close();
      return;
    }
    HttpConnection connection = new HttpConnection(this, routes, credentials, channel);
    connections.add(connection);
    channel.closeFuture().addListener(closed -> connections.remove(connection));
    channel.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_SEND_BYTES);
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setHeadersFactory(BoundedHeaders.FACTORY)
            .setTrailersFactory(BoundedHeaders.FACTORY);
    channel
        .pipeline()
        .addLast(
            loopback ? new OptionalSslHandler(tls) : tls.newHandler(channel.alloc()),
            new HttpServerCodec(limits),
            connection);
  }

  /** What is reserved for requests and for answers that have not been read. */
  public long reservedBytes() {
    return budget.total();
  }

  public void registerMetrics(PrometheusRegistry metrics) {
    GaugeWithCallback.builder()
        .name("throng_http_reserved_bytes")
        .help("Memory reserved for HTTP requests, and for answers that have not been read.")
        .callback(gauge -> gauge.call((double) reservedBytes()))
        .register(metrics);
    CounterWithCallback.builder()
        .name("throng_http_refused_total")
        .help("HTTP requests and answers for which there was no memory.")
        .callback(counter -> counter.call((double) refusals))
        .register(metrics);
  }

  Inflow inflow() {
    return inflow;
  }

  void used(HttpConnection connection, String client) {
    connections.used(connection, client);
  }

  /** Streams leave a sixteenth of the connections to other requests, and to their own refusals. */
  boolean admitStream(HttpConnection connection) {
    return connections.admitStream(connection, maxConnections - maxConnections / 16);
  }

  Reservation open(@Nullable String client) {
    return budget.open(client == null ? STRANGERS : client);
  }

  /**
   * Resizes a reservation, if there is room. Strangers can't be told apart, so one of them makes
   * room by closing others that hold more and are not being worked for.
   */
  boolean resize(Reservation memory, long bytes) {
    while (!memory.resize(bytes)) {
      Optional<HttpConnection> larger =
          memory.client().equals(STRANGERS) ? largestStranger(bytes) : Optional.empty();
      if (larger.isEmpty()) {
        return false;
      }
      larger.get().evict();
    }
    return true;
  }

  /** The answer to a request, or in place of an answer, that got no room. */
  Response noRoom(Admission admission, Request head, String client) {
    refusals++;
    Response refusal =
        !client.equals(STRANGERS) && budget.holdsMuch(client)
            ? admission.refuse(
                head,
                429,
                "this client's requests under way, and answers that it has not read, fill its"
                    + " share of the server's memory")
            : admission.refuse(head, 503, "other requests fill the server's memory");
    return refusal.withHeader("Retry-After", "1");
  }

  private Optional<HttpConnection> largestStranger(long over) {
    return connections
        .ofStrangers()
        .filter(connection -> connection.evictableBytes() > over)
        .max(Comparator.comparingLong(HttpConnection::evictableBytes));
  }

  private boolean dropIdlest() {
    Optional<HttpConnection> idlest = connections.toClose();
    idlest.ifPresent(connections::remove);
    idlest.ifPresent(HttpConnection::abort);
    return idlest.isPresent();
  }
}
