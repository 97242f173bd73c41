package throng.checker.fault;

import com.google.common.util.concurrent.SimpleTimeLimiter;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import throng.cluster.NodeAdmin;
import throng.cluster.NodeProcess;
import throng.model.Node;

/** Adds a node under load, then drains and removes another of its role. */
record Replacement(TestBed testBed, Node spare, NodeProcess leaving) implements Fault {
  /** The commands would wait a day, for months of history. */
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Override
  public void strike() {}

  @Override
  public void follow() throws IOException {
    ExecutorService thread = Executors.newSingleThreadExecutor();
    try {
      SimpleTimeLimiter.create(thread).callUninterruptiblyWithTimeout(this::replace, TIMEOUT);
    } catch (ExecutionException | UncheckedExecutionException | TimeoutException e) {
      throw new IOException(leaving.name() + " could not be replaced: " + e, e);
    } finally {
      thread.shutdownNow();
    }
  }

  private Node replace() throws IOException {
    testBed.add(spare);
    new NodeAdmin(testBed.cluster().admin()).remove(leaving.name(), false, progress -> {});
    leaving.kill();
    return spare;
  }

  @Override
  public void heal() {}
}
