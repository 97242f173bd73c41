package throng.net.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** The real {@link Loop}: the one Netty thread that also reads and writes all of the sockets. */
public final class NettyLoop implements Loop, AutoCloseable {
  private static final int MOST_WORKERS = 16;
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int WORKERS = workersFor(CORES / 2);
  private static final long WORKER_IDLE_SECONDS = 60;
  private static final long STOP_SECONDS = 5;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("loop", true), NioIoHandler.newFactory());
  private final EventLoop thread = group.next();
  private final ThreadPoolExecutor workers;

  /**
   * Apart from the workers, so that messages and the work that they ask for can't crowd each other
   * out.
   */
  private final ThreadPoolExecutor coders = pool("coder", WORKERS / 2);

  private final Queue<Runnable> uncoded = new ArrayDeque<>();
  private int idleCoders = coders.getCorePoolSize();
  private final long startNanos = System.nanoTime();
  private final RunningClock running = new RunningClock(this::elapsedMillis);
  private final long clockOffsetMillis;
  private final Consumer<Throwable> onBroken;
  private Timer pulses;

  /** The pending timeouts, and one more unless the loop may sleep. */
  private int clockUsers = 1;

  /** Apart, so that a process that never asks loads no management classes. */
  private static final class Threads {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  /** {@code onBroken} is given whatever a task throws. */
  public NettyLoop(long clockOffsetMillis, Consumer<Throwable> onBroken) {
    this(clockOffsetMillis, onBroken, WORKERS);
  }

  private NettyLoop(long clockOffsetMillis, Consumer<Throwable> onBroken, int threads) {
    workers = pool("offload", threads);
    this.clockOffsetMillis = clockOffsetMillis;
    this.onBroken = onBroken;
    pulses = repeatInStep(RunningClock.PULSE_MILLIS, running::pulse);
  }

  /** The same for a node whose work is nearly all offloaded, so that it may use every core. */
  public static NettyLoop onAllCores(long clockOffsetMillis, Consumer<Throwable> onBroken) {
    return new NettyLoop(clockOffsetMillis, onBroken, workersFor(CORES));
  }

  private static int workersFor(int cores) {
    return Ints.constrainToRange(cores, FEWEST_WORKERS, MOST_WORKERS);
  }

  /**
   * From now on it looks for stalls only while a {@link #timeout} is pending, so that a node with
   * nothing to do never wakes. Call it once, on the loop.
   */
  public void sleepWhenIdle() {
    releaseClock();
  }

  @Override
  public Timer timeout(long delayMillis, Runnable task) {
    if (clockUsers++ == 0) {
      running.resume();
      pulses = repeatInStep(RunningClock.PULSE_MILLIS, running::pulse);
    }
    return new Timeout(this, delayMillis, task, this::releaseClock);
  }

  private void releaseClock() {
    if (--clockUsers == 0) {
      pulses.cancel();
      running.suspend();
    }
  }

  public EventLoop thread() {
    return thread;
  }

  /** Listens on a port, and gives each new connection to {@code accept} on this loop. */
  public ChannelFuture bind(InetAddress host, int port, Consumer<Channel> accept) {
    return new ServerBootstrap()
        .group(thread)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                accept.accept(channel);
              }
            })
        .bind(host, port);
  }

  /**
   * Reports what a handler or a callback threw. Their input comes from other nodes, which must not
   * be able to stop this one, so only an {@link Error} does.
   */
  public void bug(Throwable failure) {
    if (failure instanceof Error) {
      onBroken.accept(failure);
    } else {
      LoggerFactory.getLogger(NettyLoop.class).error("a handler or callback failed", failure);
    }
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis() + clockOffsetMillis;
  }

  @Override
  public long elapsedMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public long stalledMillis() {
    return running.stalledMillis();
  }

  @Override
  public long runningMillis() {
    return running.runningMillis();
  }

  @Override
  public long workedMillis() {
    return NANOSECONDS.toMillis(Threads.BEAN.getCurrentThreadCpuTime());
  }

  @Override
  public void execute(Runnable task) {
    offer(task);
  }

  /** Queues a task, unless the loop has stopped. */
  public boolean offer(Runnable task) {
    try {
      thread.execute(guarded(task));
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  /** Runs a task now if this is the loop's thread, and queues it if not. */
  public void dispatch(Runnable task) {
    if (thread.inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return timer(thread.schedule(guarded(task), delayMillis, MILLISECONDS));
  }

  @Override
  public Timer repeat(long delayMillis, Runnable task) {
    return timer(
        thread.scheduleWithFixedDelay(guarded(task), delayMillis, delayMillis, MILLISECONDS));
  }

  @Override
  public Timer repeatInStep(long periodMillis, Runnable task) {
    return new SteppedTimer(thread, periodMillis, guarded(task));
  }

  @Override
  public <T> CompletableFuture<T> offload(Callable<T> work) {
    return runOn(workers, work);
  }

  /**
   * As {@link #offload}, for encoding or decoding a message. A coder starts on the next only once
   * the loop has taken its last, so results can't pile up before a busy loop.
   */
  public <T> CompletableFuture<T> code(Callable<T> work) {
    CompletableFuture<T> result = new WatchedFuture<>(this::bug);
    uncoded.add(
        () ->
            runOn(coders, work)
                .whenComplete(
                    (value, failure) -> {
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                      idleCoders++;
                      startCoder();
                    }));
    startCoder();
    return result;
  }

  private void startCoder() {
    if (idleCoders > 0 && !uncoded.isEmpty()) {
      idleCoders--;
      uncoded.remove().run();
    }
  }

  private <T> CompletableFuture<T> runOn(ThreadPoolExecutor pool, Callable<T> work) {
    CompletableFuture<T> result = new WatchedFuture<>(this::bug);
    pool.execute(
        guarded(
            () -> {
              try {
                T value = work.call();
                execute(() -> result.complete(value));
              } catch (Exception e) {
                execute(() -> result.completeExceptionally(e));
              }
            }));
    return result;
  }

  /** Runs the tasks that are queued, closes every socket, and waits for offloaded work. */
  @Override
  public void close() {
    workers.shutdown();
    coders.shutdown();
    var stopped = group.shutdownGracefully(0, STOP_SECONDS, SECONDS);
    if (!thread.inEventLoop()) {
      stopped.awaitUninterruptibly(STOP_SECONDS, SECONDS);
      if (!Uninterruptibles.awaitTerminationUninterruptibly(workers, STOP_SECONDS, SECONDS)) {
        workers.shutdownNow();
      }
    }
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        onBroken.accept(e);
      }
    };
  }

  private static ThreadPoolExecutor pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            WORKER_IDLE_SECONDS,
            SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static Timer timer(Future<?> scheduled) {
    return () -> scheduled.cancel(false);
  }

  @Override
  public int workers() {
    return workers.getCorePoolSize();
  }
}
