package throng.net;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import throng.model.Node;

/**
 * Passes a test's connections on to its node, and can slow them down or swallow them. One thread
 * carries them all, so a stall can't silence one connection while another opens.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Relay implements AutoCloseable {
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final AtomicInteger accepted = new AtomicInteger();
  private final Node target;
  private final int port;

  /** Connections numbered up to this lose every byte, for good. */
  private volatile int swallowed;

  /** So do those numbered above this. */
  private volatile int lastPassed = Integer.MAX_VALUE;

  private volatile long delayMillis;

  Relay(Node target) {
    this.target = target;
    Channel listener =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    accept(caller);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    port = ((InetSocketAddress) listener.localAddress()).getPort();
  }

  Map<String, String> routes() {
    return Map.of(target.host() + ":" + target.port(), "127.0.0.1:" + port);
  }

  int connections() {
    return accepted.get();
  }

  void cut() {
    swallowed = Integer.MAX_VALUE;
  }

  /** Only the connections that it has go on working. */
  void cutNew() {
    lastPassed = accepted.get();
  }

  /** Only new connections work again. */
  void heal() {
    swallowed = accepted.get();
  }

  /** Holds each read of up to 16 KiB for this long. */
  void delay(long millis) {
    delayMillis = millis;
  }

  /** Has its thread stand still, as on a busy machine. */
  void stall(long afterMillis, Duration length) {
    thread.schedule(
        () -> Uninterruptibles.sleepUninterruptibly(length), afterMillis, TimeUnit.MILLISECONDS);
  }

  private void accept(Channel caller) {
    int number = accepted.incrementAndGet();
    ChannelFuture connected =
        new Bootstrap()
            .group(thread)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new Copier(number, caller))
            .connect(target.host(), target.port());
    caller.pipeline().addLast(new Copier(number, connected.channel()));
    connected.addListener(
        done -> {
          caller.read();
          connected.channel().read();
        });
  }

  private final class Copier extends ChannelInboundHandlerAdapter {
    private final int number;
    private final Channel to;

    Copier(int number, Channel to) {
      this.number = number;
      this.to = to;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext from) {
      from.channel()
          .config()
          .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(16 << 10).maxMessagesPerRead(1));
    }

    @Override
    public void channelRead(ChannelHandlerContext from, Object bytes) {
      thread.schedule(() -> pass(from, bytes), delayMillis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext from, Throwable reset) {
      from.close();
    }

    private void pass(ChannelHandlerContext from, Object bytes) {
      if (number > swallowed && number <= lastPassed) {
        to.writeAndFlush(bytes);
      } else {
        ReferenceCountUtil.release(bytes);
      }
      from.read();
    }
  }

  @Override
  public void close() {
    thread.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
