package throng.checker.fault;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import throng.cluster.LocalCluster;
import throng.cluster.admin.ClusterStatus;

/** Waits for what a cluster must do by itself. */
public final class Await {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Says what is still in the way, if anything is. */
  public interface Obstacle {
    Optional<String> find() throws IOException;
  }

  private Await() {}

  /** Returns as soon as nothing is in the way, and otherwise throws with what was. */
  public static void clear(Obstacle obstacle) throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    for (Optional<String> found = obstacle.find(); found.isPresent(); found = obstacle.find()) {
      if (waited.elapsed().compareTo(TIMEOUT) > 0) {
        throw new IOException("after " + TIMEOUT.toSeconds() + " s, " + found.get());
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
  }

  /** Returns as soon as {@code status --check} would pass. */
  public static void healthy(LocalCluster cluster) throws IOException {
    clear(() -> unhealthy(cluster.status()));
  }

  /** Why {@code status --check} would fail. */
  static Optional<String> unhealthy(ClusterStatus status) {
    if (status.healthy()) {
      return Optional.empty();
    }
    return status.nodes().stream()
        .filter(member -> !member.well())
        .map(ClusterStatus.Member::describe)
        .findFirst()
        .or(() -> Optional.of("the cluster is not healthy: " + status.obstacles()));
  }
}
