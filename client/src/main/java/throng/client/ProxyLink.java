package throng.client;

import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol.View;

/** How one proxy has been answering a feed. */
final class ProxyLink {
  /** A proxy that keeps being late with batches is picked last for this long. */
  private static final long SLOW_MILLIS = 10_000;

  /** Batches that are late within this time of each other had one cause, such as a pause. */
  private static final long HICCUP_MILLIS = 1000;

  private static final long RECENT_MILLIS = 2000;

  /** Its last answer, while it answers. */
  @Nullable View view;

  /** The earliest that the proxy can have made that answer, by the loop's elapsed time. */
  long viewNotBefore;

  boolean believed;
  int owed;
  int batches;
  long quietSince;
  boolean failed;
  boolean tried;
  long avoidUntil = Long.MIN_VALUE;
  long slowUntil = Long.MIN_VALUE;
  long lateAt = Long.MIN_VALUE / 2;
  long boot;

  /** The longest silence that a batch has lately waited through, and when that ended. */
  private long silenceMillis;

  private long silenceEndedAt;

  void waited(long millis, long now) {
    if (millis >= recentSilence(now)) {
      silenceMillis = millis;
      silenceEndedAt = now;
    }
  }

  long recentSilence(long now) {
    return now - silenceEndedAt < RECENT_MILLIS ? silenceMillis : 0;
  }

  void late(long now) {
    if (now - lateAt >= HICCUP_MILLIS) {
      slowUntil = now - lateAt < 2 * SLOW_MILLIS ? now + SLOW_MILLIS : slowUntil;
      lateAt = now;
    }
  }
}
