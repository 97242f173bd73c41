package throng.net.loop;

import java.util.Optional;

/**
 * Notices a disk that works, but too slowly for its node to stand in for another. One slow write
 * shows nothing, so it takes three in a row.
 */
public final class SlowWrites {
  /** A vote must be synced within an election, and publishing takes four syncs in turn. */
  private static final long SLOW_MILLIS = 400;

  private static final int IN_A_ROW = 3;

  private int slow;
  private long lastMillis;

  /** Notes how long a synced write took. */
  public void took(long millis) {
    lastMillis = millis;
    slow = millis > SLOW_MILLIS ? Math.min(IN_A_ROW, slow + 1) : 0;
  }

  public boolean lastWasSlow() {
    return slow > 0;
  }

  public Optional<String> problem() {
    return slow < IN_A_ROW
        ? Optional.empty()
        : Optional.of(
            "its disk takes %d ms for a write, so another node's failure may stop the counting"
                .formatted(lastMillis));
  }
}
