package throng.cluster.admin;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.function.Consumer;

/** Keeps news of a long task to a pace that a person can read. */
public final class ProgressThrottle {
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private ProgressThrottle() {}

  /** Passes on a line now and then, and none if the task ends quickly. */
  public static Consumer<String> throttled(Consumer<String> progress) {
    Stopwatch sinceLast = Stopwatch.createStarted();
    return line -> {
      if (sinceLast.elapsed().compareTo(INTERVAL) >= 0) {
        sinceLast.reset().start();
        progress.accept(line);
      }
    };
  }
}
