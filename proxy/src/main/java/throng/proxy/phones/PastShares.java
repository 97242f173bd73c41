package throng.proxy.phones;

import com.google.common.collect.ImmutableSortedMap;
import java.util.TreeMap;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * The shares of the decided epochs that shed, for as far back as a report can stand. A phone that
 * is shed leaves its table, which then can't tell whether a late report is the phone's newest.
 */
public record PastShares(ImmutableSortedMap<Long, Integer> byEpoch) {
  public static final PastShares NONE = new PastShares(ImmutableSortedMap.of());

  /** With one more decided epoch. */
  public PastShares with(long epoch, int admitted, Epochs epochs) {
    if (admitted == Shedding.ALL || byEpoch.containsKey(epoch)) {
      return this;
    }
    TreeMap<Long, Integer> shares = new TreeMap<>(byEpoch);
    shares.put(epoch, admitted);
    long oldest = epochs.at(epochs.startMillis(shares.lastKey()) - Parameters.MAX_CARRY_MILLIS);
    return new PastShares(ImmutableSortedMap.copyOfSorted(shares.tailMap(oldest - 1, true)));
  }

  /** Whether a phone left its table in some epoch from one on, and before another. */
  boolean dropped(long rank, long from, long before) {
    if (byEpoch.isEmpty() || byEpoch.lastKey() < from) {
      return false;
    }
    for (long epoch = from; epoch < before; epoch++) {
      if (shed(rank, epoch) && !shed(rank, epoch - 1)) {
        return true;
      }
    }
    return false;
  }

  private boolean shed(long rank, long epoch) {
    return !Shedding.admitsMixed(rank, epoch, byEpoch.getOrDefault(epoch, Shedding.ALL));
  }
}
