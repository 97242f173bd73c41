package throng.checker.load;

import org.jspecify.annotations.Nullable;
import throng.checker.evidence.Reading;

/**
 * What one feed is given. A phone's timer is due once an epoch, and a report is named by that
 * epoch, its <em>tick</em>, though it may be taken, sent or counted in another.
 */
public interface Traffic {
  /** When a report reaches the feed, not before its tick begins; or {@link RoughPhones#NEVER}. */
  long arrivalMillis(int phone, long tick);

  /** A report that has arrived; null if it goes to another feed. */
  @Nullable Reading reading(int phone, long tick);
}
