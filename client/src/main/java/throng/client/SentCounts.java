package throng.client;

import java.util.List;
import java.util.TreeMap;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.model.Epochs;

/** How many of this feed's rows each recent epoch should tally. Only the feed can know that. */
final class SentCounts {
  /** Rows may be due in so many epochs that have no account yet. */
  private static final int EPOCHS_AHEAD = 2;

  private final int maxEpochs;
  private final TreeMap<Long, Due> counts = new TreeMap<>();

  /** Under the wall clock, the current epoch. */
  private long open = Epochs.NONE;

  SentCounts(Epochs epochs) {
    maxEpochs = Progress.keptEpochs(epochs) + EPOCHS_AHEAD;
  }

  long open() {
    return open;
  }

  /** Enters a parcel that was made in time, or got a receipt all the same. */
  void enter(PendingParcel parcel) {
    if (!parcel.due) {
      parcel.due = true;
      counts.put(
          parcel.epoch,
          plus(counts.getOrDefault(parcel.epoch, new Due(parcel.epoch, 0, 0)), parcel, 1));
    }
  }

  /** Takes back a parcel that turned out to be of no epoch that the feed could send. */
  void withdraw(PendingParcel parcel) {
    if (parcel.due) {
      parcel.due = false;
      counts.computeIfPresent(parcel.epoch, (epoch, due) -> plus(due, parcel, -1));
    }
  }

  /** Follows the wall clock. */
  void advance(long current) {
    open = Math.max(open, current);
  }

  /** The counts of the epochs from one and before another. Earlier ones are forgotten. */
  List<Due> between(long from, long until) {
    while (!counts.isEmpty() && (counts.firstKey() < from || counts.size() > maxEpochs)) {
      counts.pollFirstEntry();
    }
    return List.copyOf(counts.headMap(until).values());
  }

  private static Due plus(Due due, PendingParcel parcel, int sign) {
    long rows = (long) sign * parcel.size();
    return new Due(due.epoch(), due.rows() + rows, due.again() + (parcel.again ? rows : 0));
  }
}
