package throng.proxy.shedding;

import com.google.common.collect.EvictingQueue;
import java.util.Collections;
import java.util.Queue;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;

/**
 * How large a share there is time for, given that a phone costs far more in the epoch that adds it
 * to a table. A leap brings such phones, and so does each rise of the share afterwards. See {@code
 * journal/bug-core-16-four-failures-not-shown-again.md}.
 */
final class NewPhones {
  /** Adding a phone to a large table takes as long as so many more reports. */
  private static final int EXTRA_REPORTS = 6;

  /** A smaller epoch is mostly overhead, so its time says little of a large one's. */
  private static final int TELLING_REPORTS = 1_000_000;

  private final long epochMillis;

  /** The work that each of the last epochs showed time for, in reports. */
  private final Queue<Double> shown = EvictingQueue.create(Pace.REMEMBERED);

  private int[] counted = new int[Shards.COUNT];
  private int countedShare = Shedding.ALL;

  NewPhones(long epochMillis) {
    this.epochMillis = epochMillis;
    shown.add(Double.POSITIVE_INFINITY);
  }

  /** Takes each shard's phones from the ledger, so that those of a dead proxy don't seem new. */
  void decided(int[] phones, int share) {
    counted = phones;
    countedShare = share;
  }

  /** Takes an epoch whose scans have all ended. */
  void scanned(EpochLoad load) {
    double work = load.held() + EXTRA_REPORTS * load.newPhones();
    shown.add(
        load.offered < TELLING_REPORTS
            ? Double.POSITIVE_INFINITY
            : work * Pace.BUSY * epochMillis / Math.max(1, load.reserve * load.busyMillis()));
  }

  boolean isMeasured() {
    return Double.isFinite(Collections.max(shown));
  }

  /** How many phones would be in no table at any share, if so many times as many reported. */
  double unknown(EpochLoad load, EpochLoad before, double times) {
    double unknown = 0;
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      double phones = times * load.sample.phonesOf(shard);
      double known =
          Math.max(
              before.sample.phonesOf(shard), (double) counted[shard] * Shedding.ALL / countedShare);
      unknown += phones > Pace.TRUST * known ? phones - known : 0;
    }
    return unknown;
  }

  /**
   * The share at which an epoch's work just fits, which may be over {@link Shedding#ALL}. There is
   * always time for {@code limit} reports, since a proxy that is slower loses its tallies to
   * others.
   */
  double share(EpochLoad load, double reports, double unknown, long limit) {
    double time = Math.max((double) limit, Collections.max(shown));
    double work = reports + EXTRA_REPORTS * unknown;
    double readmitting = EXTRA_REPORTS * load.phonesBefore;
    double share = Shedding.ALL * time / Math.max(1, work);
    return share <= load.shareBefore
        ? share
        : (Shedding.ALL * time + load.shareBefore * readmitting) / Math.max(1, work + readmitting);
  }
}
