package throng.cluster.admin;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for something outside this process, by asking again and again. */
public final class Polling {
  private static final long MAX_PAUSE_MILLIS = 200;

  public interface Condition {
    boolean holds() throws IOException;
  }

  private Polling() {}

  /** Returns whether the condition came to hold in time. */
  public static boolean until(Duration timeout, Condition condition) throws IOException {
    long started = System.nanoTime();
    for (long pause = 1; !condition.holds(); pause = Math.min(2 * pause, MAX_PAUSE_MILLIS)) {
      if (System.nanoTime() - started > timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(pause);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting");
      }
    }
    return true;
  }
}
