package throng.proxy.phones;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import throng.client.wire.Shedding;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * The shares of the decided epochs that dropped their shed phones, for as far back as a report can
 * stand. A table that has dropped a phone can't tell whether a late report is the phone's newest.
 */
public final class PastShares {
  public static final PastShares NONE = new PastShares(ImmutableSortedMap.of());

  private final ImmutableSortedMap<Long, Integer> byEpoch;
  private final long first;

  /** The same shares from the first on, since every late row looks some up. */
  private final int[] shares;

  private PastShares(ImmutableSortedMap<Long, Integer> byEpoch) {
    this.byEpoch = byEpoch;
    first = byEpoch.isEmpty() ? 0 : byEpoch.firstKey();
    shares = new int[byEpoch.isEmpty() ? 0 : (int) (byEpoch.lastKey() - first + 1)];
    Arrays.setAll(shares, at -> byEpoch.getOrDefault(first + at, Shedding.ALL));
  }

  /** With one more decided epoch, and the share of phones that its tables kept. */
  public PastShares with(long epoch, int kept, Epochs epochs) {
    return kept == Shedding.ALL ? this : with(Map.of(epoch, kept), epochs);
  }

  /** With what another proxy knows. */
  public PastShares with(Map<Long, Integer> more, Epochs epochs) {
    if (byEpoch.keySet().containsAll(more.keySet())) {
      return this;
    }
    TreeMap<Long, Integer> all = new TreeMap<>(more);
    all.putAll(byEpoch);
    long oldest = epochs.at(epochs.startMillis(all.lastKey()) - Parameters.MAX_CARRY_MILLIS);
    return new PastShares(ImmutableSortedMap.copyOfSorted(all.tailMap(oldest - 1, true)));
  }

  public Map<Long, Integer> byEpoch() {
    return byEpoch;
  }

  /** Whether another has the same shares from one epoch on, and before another. */
  boolean agreesWith(PastShares other, long from, long before) {
    return byEpoch.subMap(from, before).equals(other.byEpoch.subMap(from, before));
  }

  boolean isEmpty() {
    return shares.length == 0;
  }

  /**
   * The last epoch before some other in which any phones left their tables; else one before {@code
   * from}.
   */
  long lastDrop(long from, long before) {
    return byEpoch.subMap(from, before).descendingKeySet().stream()
        .filter(
            epoch ->
                byEpoch.getOrDefault(epoch, Shedding.ALL)
                    < byEpoch.getOrDefault(epoch - 1, Shedding.ALL))
        .findFirst()
        .orElse(from - 1);
  }

  /** Whether a phone left its table in some epoch from one on, and before another. */
  boolean dropped(long rank, long from, long before) {
    int level = Shedding.level(rank);
    long end = Math.min(before - first, shares.length);
    for (long at = Math.max(0, from - first); at < end; at++) {
      if (level >= shares[(int) at] && (at == 0 || level < shares[(int) at - 1])) {
        return true;
      }
    }
    return false;
  }
}
