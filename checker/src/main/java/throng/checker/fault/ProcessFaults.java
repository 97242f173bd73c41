package throng.checker.fault;

import com.google.common.util.concurrent.Futures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import throng.checker.evidence.RunClock;
import throng.cluster.NodeProcess;

/** Faults of a node's process. */
final class ProcessFaults {
  private ProcessFaults() {}

  /** Kills nodes as a crash would, and starts them when healed. */
  static class Kill implements Fault {
    private final List<NodeProcess> nodes;

    Kill(List<NodeProcess> nodes) {
      this.nodes = nodes;
    }

    @Override
    public void strike() {
      nodes.forEach(node -> node.handle().ifPresent(ProcessHandle::destroyForcibly));
    }

    @Override
    public void follow() throws IOException {
      for (NodeProcess node : nodes) {
        node.kill();
      }
    }

    @Override
    public void heal() throws IOException {
      for (NodeProcess node : nodes) {
        node.start();
      }
    }
  }

  /** Freezes nodes with SIGSTOP. */
  record Pause(List<NodeProcess> nodes) implements Fault {
    @Override
    public void strike() throws IOException {
      Shell.signal("STOP", nodes);
    }

    @Override
    public void heal() throws IOException {
      Shell.signal("CONT", nodes);
    }
  }

  /** Lets a node run only in short bursts, as on a machine that is starved or swaps. */
  static final class Slow implements Fault {
    private static final long STOPPED_MILLIS = 150;
    private static final long RUNNING_MILLIS = 30;

    private final FutureTask<Void> throttle;
    private volatile boolean healed;

    Slow(NodeProcess node, RunClock clock) {
      throttle =
          new FutureTask<>(
              () -> {
                while (!healed) {
                  Shell.signal("STOP", List.of(node));
                  clock.sleep(STOPPED_MILLIS);
                  Shell.signal("CONT", List.of(node));
                  clock.sleep(RUNNING_MILLIS);
                }
                return null;
              });
    }

    @Override
    public void strike() {
      Thread thread = new Thread(throttle, "throttle");
      thread.setDaemon(true);
      thread.start();
    }

    @Override
    public void heal() throws IOException {
      healed = true;
      Futures.getChecked(throttle, IOException.class);
    }
  }

  /** Stops a node in good order. */
  record Restart(NodeProcess node) implements Fault {
    @Override
    public void strike() {
      node.handle().ifPresent(ProcessHandle::destroy);
    }

    @Override
    public void heal() throws IOException {
      node.stop();
      node.start();
    }
  }

  /** Kills a node, and runs it with a wrong clock until it is healed. */
  static final class WrongClock extends Kill {
    /** The fault lasts this much longer, so that the node is up for part of it. */
    private static final long START_MILLIS = 6_000;

    private final TestBed testBed;
    private final NodeProcess node;
    private final long skewMillis;

    WrongClock(TestBed testBed, NodeProcess node, long skewMillis) {
      super(List.of(node));
      this.testBed = testBed;
      this.node = node;
      this.skewMillis = skewMillis;
    }

    @Override
    public void follow() throws IOException {
      restart(skewMillis);
      testBed.clock().sleep(START_MILLIS);
    }

    @Override
    public void heal() throws IOException {
      restart(0);
    }

    private void restart(long skew) throws IOException {
      node.kill();
      testBed.skew(node, skew);
      node.start();
    }
  }
}
