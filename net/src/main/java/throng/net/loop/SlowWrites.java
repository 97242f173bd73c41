package throng.net.loop;

import java.util.Optional;

/**
 * Notices a disk that works, but too slowly for its node to stand in for another. One slow write
 * shows nothing, so it takes three in a row.
 */
public final class SlowWrites {
  private static final int IN_A_ROW = 3;

  private final long slowMillis;
  private int slow;
  private long lastMillis;

  /** {@code slowMillis} is the longest that a write with one sync may take. */
  public SlowWrites(long slowMillis) {
    this.slowMillis = slowMillis;
  }

  /** Notes how long a write took, for each of its syncs. */
  public void took(long millis) {
    lastMillis = millis;
    slow = millis > slowMillis ? Math.min(IN_A_ROW, slow + 1) : 0;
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
