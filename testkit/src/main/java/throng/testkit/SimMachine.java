package throng.testkit;

import static com.google.common.base.Preconditions.checkState;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import throng.model.Node;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.node.NodeStatus;
import throng.net.node.Service;
import throng.net.rpc.Network;

/**
 * A simulated machine: a disk and a clock that last, and a process that comes and goes.
 *
 * @param <S> the logic that it runs
 */
public final class SimMachine<S extends Service> {
  /** Starts a node's logic, at first and after each crash. */
  public interface Factory<S extends Service> {
    S start(NodeContext context) throws IOException;
  }

  private record Run<S>(SimProcess process, NodeContext context, S service) {}

  private final World world;
  private final Node node;
  private final Factory<S> factory;
  private final SimDisk disk = new SimDisk();
  private @Nullable Run<S> run;
  private long clockOffsetMillis;

  SimMachine(World world, Node node, Factory<S> factory) {
    this.world = world;
    this.node = node;
    this.factory = factory;
  }

  public Node node() {
    return node;
  }

  public String name() {
    return node.name();
  }

  /** Wipe it or roll it back between a {@link #crash} and a {@link #start}. */
  public SimDisk disk() {
    return disk;
  }

  /** Whether it has a process, which may be paused. */
  public boolean isUp() {
    return run != null;
  }

  public boolean isPaused() {
    return run != null && run.process.loop().isPaused();
  }

  public S service() {
    return running().service;
  }

  public NodeContext context() {
    return running().context;
  }

  public Loop loop() {
    return context().loop();
  }

  public Network network() {
    return context().network();
  }

  /** Starts a new process on whatever the disk holds. */
  public void start() {
    checkState(run == null, "%s is already up", name());
    SplittableRandom random = world.splitRandom();
    SimLoop loop =
        new SimLoop(
            world.events(),
            random.split(),
            () -> world.nowMillis() + clockOffsetMillis,
            disk,
            world::fail);
    SimProcess process = new SimProcess(world, node, loop, world.catalog());
    NodeContext context =
        new NodeContext(
            new Settings(name(), world.parameters(), world.catalog(), "", Map.of(), 0),
            node,
            loop,
            process,
            process.dispatcher(),
            disk.folder(),
            world.publisherKeys(),
            random,
            new PrometheusRegistry(),
            process::onCatalog);
    try {
      S service = factory.start(context);
      process.dispatcher().answer(NodeStatus.METHOD, request -> service.status());
      run = new Run<>(process, context, service);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Ends the process, if there is one, without closing its service. By chance it is killed, and its
   * callers hear at once, or it loses power, and they wait for their timeouts.
   */
  public void crash() {
    if (run != null) {
      run.process.kill(world.random().nextBoolean());
      run = null;
    }
  }

  public void restart() {
    crash();
    start();
  }

  /** Stops the process from running, as SIGSTOP does. Its clocks go on, and its messages wait. */
  public void pause() {
    running().process.loop().pause();
  }

  /** Has the loop spend so long on one task of its own, unless it is paused. */
  public void work(long millis) {
    running().process.loop().work(millis);
  }

  /** Makes the work that this process offloads take so many times as long. */
  public void slowWork(int times) {
    running().process.loop().slowWork(times);
  }

  /** Makes the work that this process offloads also wait for its time on a core. */
  public void workOn(SimCore core) {
    running().process.loop().workOn(core);
  }

  /** Makes each piece of offloaded work wait for some time, going by its result, on no core. */
  public void delayWork(ToLongFunction<Object> millis) {
    running().process.loop().delayWork(millis);
  }

  /** Does nothing unless the process is paused. */
  public void resume() {
    if (isPaused()) {
      running().process.loop().resume();
    }
  }

  /** Sets the wall clock this far ahead of the world's, at once and for later processes. */
  public void setClockOffset(long millis) {
    clockOffsetMillis = millis;
  }

  /** Moves elapsed time and the wall clock ahead together, as a bad migration can. */
  public void leap(long millis) {
    running().process.loop().leap(millis);
    clockOffsetMillis += millis;
  }

  @Nullable SimProcess process() {
    return run == null ? null : run.process;
  }

  private Run<S> running() {
    if (run == null) {
      throw new IllegalStateException(name() + " is down");
    }
    return run;
  }
}
