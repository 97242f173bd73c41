package throng.checker.fault;

import java.io.IOException;
import java.util.List;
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
