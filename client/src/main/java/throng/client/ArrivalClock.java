package throng.client;

import java.util.function.LongSupplier;
import throng.client.wire.FeedProtocol.View;

/** Says when rows arrive under the wall clock, without reading it for each. Not thread-safe. */
final class ArrivalClock {
  /** Two of the loop's ticks. */
  private static final long STALE_MILLIS = 200;

  private final LongSupplier clusterMillis;
  private long nowMillis;

  /** Both give the cluster's time or {@link View#NO_TIME}: as the loop last saw it, and at once. */
  ArrivalClock(long nowMillis, LongSupplier clusterMillis) {
    this.nowMillis = nowMillis;
    this.clusterMillis = clusterMillis;
  }

  /** When a row of some time arrives, or {@link PartAccounts#NEVER} if that is not known. */
  long of(long timeMillis) {
    if (nowMillis == View.NO_TIME) {
      return PartAccounts.NEVER;
    }
    // The loop may stand still while rows keep coming, which must not leave a hole in them.
    if (timeMillis > nowMillis + STALE_MILLIS) {
      nowMillis = Math.max(nowMillis, clusterMillis.getAsLong());
    }
    return nowMillis;
  }
}
