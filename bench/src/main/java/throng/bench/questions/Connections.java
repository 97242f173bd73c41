package throng.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import throng.cluster.partner.GatewayClient.Reply;

/**
 * Kept-alive TLS connections to one gateway, one for each question in flight, on one thread. The
 * JDK's client hands each request through several threads, and that time would count as the
 * gateway's.
 */
final class Connections implements AutoCloseable {
  private static final int MAX_ANSWER_BYTES = 1 << 20;
  private static final long TIMEOUT_SECONDS = 60;
  private static final AttributeKey<CompletableFuture<Reply>> AWAITED =
      AttributeKey.valueOf(Connections.class, "awaited");

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("questions", true), NioIoHandler.newFactory());
  private final URI url;
  private final String authorization;
  private final ChannelPool pool;

  Connections(URI url, String key, SSLContext tls) {
    this.url = url;
    authorization = "Bearer " + key;
    Bootstrap dialer =
        new Bootstrap()
            .group(thread)
            .channel(NioSocketChannel.class)
            .remoteAddress(url.getHost(), url.getPort());
    pool =
        new SimpleChannelPool(
            dialer,
            new AbstractChannelPoolHandler() {
              @Override
              public void channelCreated(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new SslHandler(engine(tls)),
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_ANSWER_BYTES),
                        new Receiver());
              }
            },
            ChannelHealthChecker.ACTIVE,
            /* releaseHealthCheck= */ true,
            /* lastRecentUsed= */ false);
  }

  /**
   * Opens connections ahead of time. They are used in turn, so none is closed as idle. A handshake
   * takes this side longer than a count takes the gateway, so one would lead to hundreds.
   */
  void open(int count) throws IOException, InterruptedException {
    List<Channel> opened = new ArrayList<>();
    try {
      while (opened.size() < count) {
        Channel channel = pool.acquire().get();
        opened.add(channel);
        channel.pipeline().get(SslHandler.class).handshakeFuture().get();
      }
    } catch (ExecutionException e) {
      throw new IOException("can't connect to " + url + ": " + Throwables.getRootCause(e), e);
    } finally {
      opened.forEach(pool::release);
    }
  }

  /** Posts a question to {@code /v1/count}. The future completes on this object's thread. */
  CompletableFuture<Reply> count(byte[] question) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    FutureListener<Channel> whenConnected =
        acquired -> {
          if (acquired.isSuccess()) {
            send(acquired.getNow(), question, reply);
          } else {
            reply.completeExceptionally(acquired.cause());
          }
        };
    thread.execute(() -> pool.acquire().addListener(whenConnected));
    return reply;
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void send(Channel channel, byte[] question, CompletableFuture<Reply> reply) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/count", Unpooled.wrappedBuffer(question));
    request
        .headers()
        .set(HttpHeaderNames.HOST, url.getAuthority())
        .set(HttpHeaderNames.AUTHORIZATION, authorization)
        .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .setInt(HttpHeaderNames.CONTENT_LENGTH, question.length);
    var timeout = thread.schedule(() -> channel.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    reply.whenComplete((answer, failure) -> timeout.cancel(false));
    channel.attr(AWAITED).set(reply);
    channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  private SSLEngine engine(SSLContext tls) {
    SSLEngine engine = tls.createSSLEngine(url.getHost(), url.getPort());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return engine;
  }

  private final class Receiver extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      CompletableFuture<Reply> awaited = context.channel().attr(AWAITED).getAndSet(null);
      if (HttpUtil.isKeepAlive(response)) {
        pool.release(context.channel());
      } else {
        context.close();
      }
      awaited.complete(new Reply(response.status().code(), response.content().toString(UTF_8)));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      exceptionCaught(context, new ClosedChannelException());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      CompletableFuture<Reply> awaited = context.channel().attr(AWAITED).getAndSet(null);
      if (awaited != null) {
        awaited.completeExceptionally(cause);
      }
      context.close();
    }
  }
}
