package throng.client;

import java.util.List;
import java.util.TreeMap;
import throng.client.wire.FeedProtocol.Due;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.Shards;
import throng.model.Epochs;

/** How many of this feed's rows each recent epoch should count. Only the feed can know that. */
final class SentCounts {
  private final TreeMap<Long, Count> counts = new TreeMap<>();

  /** Under the wall clock, the current epoch. */
  private long open = Epochs.NONE;

  private boolean heldUp;

  private static final class Count {
    long entered;

    /** For an epoch in which the feed could not take all that its caller had. */
    long estimated;

    long rows() {
      return Math.max(entered, estimated);
    }
  }

  long open() {
    return open;
  }

  /** Enters a parcel that was made in time, or got a receipt all the same. */
  void enter(PendingParcel parcel) {
    if (!parcel.due) {
      parcel.due = true;
      count(parcel.epoch).entered += parcel.size();
    }
  }

  /** Takes back a parcel that turned out to be of no epoch that the feed could send. */
  void withdraw(PendingParcel parcel) {
    if (parcel.due) {
      parcel.due = false;
      count(parcel.epoch).entered -= parcel.size();
    }
  }

  /**
   * Follows the wall clock. An epoch in which the feed was held up, and that fell short of the one
   * before, is taken to have had as many rows as that one.
   *
   * @param heldUpNow the feed has no room, or has stood still since the last call
   */
  void advance(long current, boolean heldUpNow) {
    heldUp |= heldUpNow;
    if (current <= open) {
      return;
    }
    long usual = open == Epochs.NONE ? 0 : counts.getOrDefault(open - 1, new Count()).rows();
    if (heldUp && usual > 0) {
      for (long epoch = Math.max(open, current - Progress.MAX_DUE); epoch < current; epoch++) {
        Count count = count(epoch);
        count.estimated = count.entered < usual - usual / Shards.COUNT ? usual : 0;
      }
    }
    open = current;
    heldUp = false;
  }

  /** The newest published epoch is kept, since it tells the feed's size. */
  void forgetBefore(long published) {
    long first = open == Epochs.NONE ? published : Math.min(published, open - 1);
    while (!counts.isEmpty() && (counts.firstKey() < first || counts.size() > Progress.MAX_DUE)) {
      counts.pollFirstEntry();
    }
  }

  List<Due> before(long epoch) {
    return counts.headMap(epoch).entrySet().stream()
        .map(each -> new Due(each.getKey(), each.getValue().rows()))
        .toList();
  }

  private Count count(long epoch) {
    return counts.computeIfAbsent(epoch, unused -> new Count());
  }
}
