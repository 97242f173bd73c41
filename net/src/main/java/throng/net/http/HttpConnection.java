package throng.net.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.net.MemoryBudget.Reservation;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/**
 * One client's requests, answered one at a time. If it sends the next before it has taken the last
 * response, reading stops, so replies are in order and a client that never reads costs one of them.
 * Netty closes a connection that has more than 128 requests unanswered, and one whose client has
 * shut down its own side.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** A connection that finishes no request for one or two of these periods is closed. */
  private static final long IDLE_SECONDS = 60;

  /** Closing on a client that is still sending would reset the connection and lose the error. */
  private static final long LINGER_SECONDS = 3;

  /** What a parsed head, or a piece of a body, is taken to hold beyond its content. */
  private static final int PART_BYTES = 4 << 10;

  /**
   * A chunked body is taken to be this long, and once it is longer, the longest. If it grew step by
   * step, many at once could each be refused just before its end.
   */
  private static final int SHORT_BODY_BYTES = 16 << 10;

  /** Other values, such as a character set, are common mistakes that change nothing. */
  private static final Pattern COMPRESSED =
      Pattern.compile("(?i)\\b(gzip|deflate|br|zstd|compress)\\b");

  private enum State {
    /** Waiting for a request, or for the rest of one. */
    READING,
    /** A route has the request. */
    WORKING,
    /** The client has yet to take the response. */
    SENDING,
    /** Nothing more is read. */
    CLOSING
  }

  /**
   * A request whose head has arrived. With no {@code body}, it got no room and is skipped. Its
   * {@code refusal} is made then, since others may hold the memory by the time that it is sent.
   */
  private record Arriving(
      Request head,
      Admission admission,
      boolean keepAlive,
      @Nullable ByteBuf body,
      @Nullable Response refusal) {}

  private final HttpServer server;
  private final Routes routes;
  private final HttpCaller caller;
  private final Channel channel;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private State state = State.READING;
  private @Nullable Arriving arriving;
  private CompletableFuture<String> overdue = new CompletableFuture<>();

  /** Of the current request, and then of its response. */
  private Reservation memory;

  private Reservation backlogMemory;
  private boolean backlogDropped;
  private boolean active;

  /** Not so in HTTP/1.0, which some load balancers speak to their servers. */
  private boolean takesChunks;

  HttpConnection(HttpServer server, Routes routes, Credentials credentials, Channel channel) {
    this.server = server;
    this.routes = routes;
    this.caller = new HttpCaller(credentials);
    this.channel = channel;
    memory = server.open(null);
    backlogMemory = server.open(null);
  }

  boolean isWorking() {
    return state == State.WORKING;
  }

  /** What a stranger holds with a body that is not yet whole, or a response that is unread. */
  long evictableBytes() {
    return isWorking() || !memory.client().equals(HttpServer.STRANGERS) ? 0 : memory.bytes();
  }

  /** Gives back its {@link #evictableBytes} at once. */
  void evict() {
    if (arriving != null) {
      refuse(noRoom(arriving.admission, arriving.head));
    } else {
      memory.release();
      abort();
    }
  }

  /** Closes beneath TLS, which would first wait for the client to read what is unsent. */
  void abort() {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Future<?> watch =
        context
            .executor()
            .scheduleWithFixedDelay(this::closeIfIdle, IDLE_SECONDS, IDLE_SECONDS, SECONDS);
    channel.closeFuture().addListener(closed -> watch.cancel(false));
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    // A route keeps the body until it answers, whether or not the client is still there.
    if (!isWorking()) {
      stopReading();
    }
    dropBacklog();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      SslHandler tls = context.pipeline().get(SslHandler.class);
      caller.onHandshake(tls.engine().getSession());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.CLOSING || backlogDropped) {
      ReferenceCountUtil.release(message);
    } else if (state == State.READING && backlog.isEmpty()) {
      read((HttpObject) message);
    } else {
      queue((HttpObject) message);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure instanceof Error) {
      Routes.bug(failure);
    }
    channel.close();
  }

  /** With no room for pipelined requests, the connection ends after the one being answered. */
  private void queue(HttpObject part) {
    if (backlog.isEmpty()) {
      backlogMemory = server.open(memory.client());
    }
    backlog.add(part);
    channel.config().setAutoRead(false);
    int content = part instanceof HttpContent piece ? piece.content().readableBytes() : 0;
    if (!backlogMemory.resize(backlogMemory.bytes() + PART_BYTES + content)) {
      dropBacklog();
      if (state == State.READING) {
        linger();
      }
    }
  }

  private void dropBacklog() {
    backlogDropped = true;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    backlogMemory.release();
  }

  private void read(HttpObject part) {
    try {
      if (part.decoderResult().isFailure()) {
        refuse(HttpMessages.malformed(part.decoderResult().cause()));
      } else if (part instanceof HttpRequest request) {
        begin(request);
      }
      if (arriving != null && part instanceof HttpContent content) {
        server.inflow().add(content.content().readableBytes());
        if (arriving.body != null) {
          append(arriving, arriving.body, content.content());
        }
      }
      if (arriving != null && part instanceof LastHttpContent) {
        answer(arriving);
      }
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  private void begin(HttpRequest request) {
    Request head;
    try {
      Identity known = caller.onRequest();
      head =
          Request.head(request.method().name(), request.uri(), request.headers(), known)
              .from(address());
    } catch (IllegalArgumentException e) {
      refuse(Response.problem(400, "the URL has a malformed % escape"));
      return;
    }
    takesChunks = !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
    Admission admission = routes.admission(head);
    long length =
        HttpUtil.isTransferEncodingChunked(request)
            ? Request.MAX_BODY_BYTES
            : HttpUtil.getContentLength(request, 0L);
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING);
    if (length > Request.MAX_BODY_BYTES) {
      refuse(HttpMessages.tooLarge(admission, head));
    } else if (encoding != null && COMPRESSED.matcher(encoding).find()) {
      refuse(
          admission
              .refuse(head, 415, "a body must not be compressed; send it with no Content-Encoding")
              .withHeader("Accept-Encoding", "identity"));
    } else {
      admit(request, head, admission, (int) length);
    }
  }

  private String address() {
    return channel.remoteAddress() instanceof InetSocketAddress peer
        ? NetUtil.toAddressString(peer.getAddress())
        : "";
  }

  private void admit(HttpRequest request, Request head, Admission admission, int length) {
    memory = server.open(admission.client(head));
    server.used(this, memory.client());
    boolean room =
        reserve(admission, HttpUtil.isTransferEncodingChunked(request) ? SHORT_BODY_BYTES : length);
    ByteBuf body = room ? Unpooled.buffer(0, length) : null;
    Response refusal = room ? null : noRoom(admission, head);
    boolean keepAlive = HttpUtil.isKeepAlive(request) && !caller.needsHandshake();
    arriving = new Arriving(head, admission, keepAlive, body, refusal);
    Inflow.Mark began = server.inflow().mark();
    overdue = admission.whenOverdue(head);
    overdue.thenAccept(why -> giveUp(why, began));
    if (HttpUtil.is100ContinueExpected(request)) {
      if (refusal == null) {
        channel.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      } else {
        refuse(refusal);
      }
    }
  }

  /** Over a link that is quick, a slow body is its client's doing, at any other server too. */
  private void giveUp(String why, Inflow.Mark began) {
    if (arriving != null && !server.inflow().wasQuickSince(began)) {
      refuse(
          arriving.refusal != null
              ? arriving.refusal
              : arriving.admission.refuse(arriving.head, 503, why).withHeader("Retry-After", "1"));
    }
  }

  private boolean reserve(Admission admission, int bodyBytes) {
    return server.resize(memory, PART_BYTES + admission.bytesFor(bodyBytes));
  }

  private void append(Arriving request, ByteBuf body, ByteBuf content) {
    int length = body.readableBytes() + content.readableBytes();
    if (length > body.maxCapacity()) {
      refuse(HttpMessages.tooLarge(request.admission, request.head));
    } else if (length <= SHORT_BODY_BYTES || reserve(request.admission, body.maxCapacity())) {
      body.writeBytes(content);
    } else {
      Response refusal = noRoom(request.admission, request.head);
      arriving = new Arriving(request.head, request.admission, request.keepAlive, null, refusal);
    }
  }

  private void answer(Arriving whole) {
    arriving = null;
    overdue.cancel(false);
    active = true;
    server.used(this, memory.client());
    Request head = whole.head;
    Admission admission = whole.admission;
    boolean keepAlive = whole.keepAlive;
    if (whole.body == null) {
      send(Objects.requireNonNull(whole.refusal), keepAlive);
      return;
    }
    byte[] body = ByteBufUtil.getBytes(whole.body, 0, whole.body.readableBytes(), false);
    reserve(admission, body.length);
    state = State.WORKING;
    EarlyAnswer early = new EarlyAnswer(channel, keepAlive, this::abort);
    if (takesChunks && EarlyAnswer.isPreferredBy(head)) {
      head.early().thenAccept(early::begin);
    }
    routes
        .handle(head.withBody(body, memory))
        .thenAccept(
            response -> {
              if (early.hasBegun()) {
                state = State.SENDING;
                early
                    .end(response, server.resize(memory, response.body().length))
                    .addListener(sent -> sent(keepAlive && sent.isSuccess()));
              } else if (response.stream() != null && !server.admitStream(this)) {
                send(HttpMessages.tooManyStreams(admission, head), keepAlive);
              } else if (response.stream() != null) {
                stream(response, response.stream());
              } else if (server.resize(memory, response.body().length)) {
                send(response, keepAlive);
              } else {
                send(noRoom(admission, head), keepAlive);
              }
            });
  }

  /** A stream is the connection's last response, and keeps the memory that its route left it. */
  private void stream(Response response, Consumer<BodySink> writer) {
    state = State.CLOSING;
    channel.closeFuture().addListener(closed -> memory.release());
    dropBacklog();
    // Only a read shows that the client has gone.
    channel.config().setAutoRead(true);
    channel.writeAndFlush(HttpMessages.head(response, false, takesChunks));
    writer.accept(new ChannelSink(channel, () -> active = true, this::abort));
  }

  private Response noRoom(Admission admission, Request head) {
    memory.release();
    return server.noRoom(admission, head, memory.client());
  }

  private void send(Response response, boolean keepAlive) {
    state = State.SENDING;
    channel
        .writeAndFlush(HttpMessages.encode(response, keepAlive && !backlogDropped))
        .addListener(sent -> sent(keepAlive && sent.isSuccess()));
  }

  private void sent(boolean keepAlive) {
    memory.release();
    if (!keepAlive) {
      state = State.CLOSING;
      channel.close();
    } else if (backlogDropped) {
      linger();
    } else {
      state = State.READING;
      if (!backlog.isEmpty()) {
        channel.eventLoop().execute(this::readBacklog);
      }
    }
  }

  private void readBacklog() {
    while (state == State.READING && !backlog.isEmpty()) {
      read(backlog.remove());
    }
    if (backlog.isEmpty()) {
      backlogMemory.release();
      channel.config().setAutoRead(true);
    }
  }

  /** Answers a request that was not read to its end, after which the connection is of no use. */
  private void refuse(Response problem) {
    channel.write(HttpMessages.encode(problem, false));
    linger();
  }

  /** Sends what has been written, and discards what the client sends until it closes. */
  private void linger() {
    stopReading();
    dropBacklog();
    channel.config().setAutoRead(true);
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(sent -> ((DuplexChannel) channel).shutdownOutput());
    channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, SECONDS);
  }

  private void stopReading() {
    state = State.CLOSING;
    arriving = null;
    overdue.cancel(false);
    memory.release();
  }

  private void closeIfIdle() {
    if (!active) {
      channel.close();
    }
    active = isWorking();
  }
}
