package throng.client;

import java.util.Map;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/**
 * Which epochs take which reports, as far as a feed knows.
 *
 * @param nowMillis the cluster's time when the feed last looked, or {@link View#NO_TIME}
 * @param closedThrough the newest epoch that is known to take no more
 * @param first the oldest that a report sent now will reach in time; late reports go there
 * @param closing the newest that closes too soon to send a report twice, one way after the other
 * @param admitted by epoch, the share of phones that is taken, where that is not all
 * @param marks whether they take marks and nameless rows
 */
record OpenEpochs(
    long nowMillis,
    long closedThrough,
    long first,
    long closing,
    long carryMillis,
    Map<Long, Integer> admitted,
    boolean marks) {
  /** Until the proxies answer, every report is meant for its own epoch. */
  static final OpenEpochs UNKNOWN =
      new OpenEpochs(View.NO_TIME, Epochs.NONE, Epochs.NONE, Epochs.NONE, 0, Map.of(), false);

  int admitted(long epoch) {
    return admitted.getOrDefault(epoch, Shedding.ALL);
  }

  /** The time of the oldest report that stands in an epoch. */
  long oldestMillis(Epochs epochs, long epoch) {
    return epochs.referenceMillis(epoch) - carryMillis;
  }
}
