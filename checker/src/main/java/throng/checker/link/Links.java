package throng.checker.link;

import com.google.common.collect.Sets;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The network of a run: TCP relays on loopback that know who is at each end, and so can cut any
 * direction between any two. A cut holds bytes back, as TCP does while packets are lost; when it is
 * mended they arrive, however late.
 */
public final class Links implements AutoCloseable {
  private static final int THREADS = 3;

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(
          THREADS, new DefaultThreadFactory("links", true), NioIoHandler.newFactory());
  private final Set<Pipe> pipes = ConcurrentHashMap.newKeySet();
  private final Set<List<String>> cuts = ConcurrentHashMap.newKeySet();

  private final Map<String, Long> delayMillis = new ConcurrentHashMap<>();
  private final Map<String, Integer> bytesPerSecond = new ConcurrentHashMap<>();

  /** Opens a relay by which one caller reaches one port of a node, and returns its address. */
  public String relay(String caller, String node, InetSocketAddress target) {
    return listen(
        near ->
            dial(
                near,
                target,
                far -> {
                  Pipe.attach(this, near, far, caller, node, bytes -> {});
                  Pipe.attach(this, far, near, node, caller, bytes -> {});
                }));
  }

  /** Holds back all that any of {@code from} sends to any of {@code to}. */
  public void cut(Collection<String> from, Collection<String> to) {
    cuts.addAll(Sets.cartesianProduct(Set.copyOf(from), Set.copyOf(to)));
  }

  /** Holds all that a node sends or receives for some time. */
  public void delay(String name, long millis) {
    delayMillis.put(name, millis);
  }

  /** Limits what each of a node's connections carries, each way. */
  public void throttle(String name, int limit) {
    bytesPerSecond.put(name, limit);
  }

  /** Mends every cut, and ends every delay and limit. */
  public void mend() {
    cuts.clear();
    delayMillis.clear();
    bytesPerSecond.clear();
    pipes.forEach(Pipe::wake);
  }

  /** Breaks the connections that a node or feed has now, losing what they hold. */
  public void sever(String name) {
    pipes.stream().filter(pipe -> pipe.from().equals(name)).forEach(Pipe::sever);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  boolean isCut(String from, String to) {
    return !cuts.isEmpty() && cuts.contains(List.of(from, to));
  }

  long delayMillis(String from, String to) {
    return Math.max(delayMillis.getOrDefault(from, 0L), delayMillis.getOrDefault(to, 0L));
  }

  /** It is 0 if there is no limit. */
  int bytesPerSecond(String from, String to) {
    return Math.max(bytesPerSecond.getOrDefault(from, 0), bytesPerSecond.getOrDefault(to, 0));
  }

  Set<Pipe> pipes() {
    return pipes;
  }

  /** Listens on a free port. Nothing is read from a new connection until someone asks. */
  String listen(Consumer<Channel> onConnection) {
    Channel listener =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(initializer(onConnection))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    InetSocketAddress address = (InetSocketAddress) listener.localAddress();
    return address.getAddress().getHostAddress() + ":" + address.getPort();
  }

  /** Connects onward on the same thread, or closes {@code near} if nobody is there. */
  void dial(Channel near, InetSocketAddress target, Consumer<Channel> onConnected) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(near.eventLoop())
            .channel(NioSocketChannel.class)
            .option(ChannelOption.AUTO_READ, false)
            .handler(initializer(far -> {}))
            .connect(target);
    connecting.addListener(
        done -> {
          if (done.isSuccess() && near.isActive()) {
            onConnected.accept(connecting.channel());
          } else {
            connecting.channel().close();
            near.close();
          }
        });
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }
}
