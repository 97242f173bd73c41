package throng.proxy.shedding;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;

/**
 * The phones of one epoch that are never shed. They tell more phones from more reports of the same
 * phones, as in a backlog.
 */
final class PhoneSample {
  /** The share of all phones that are in it. */
  static final int SHARE = Shedding.ALL / 100;

  private final LongSet phones = new LongOpenHashSet();
  private final int[] byShard = new int[Shards.COUNT];
  private int unseen;

  void add(long phone, PhoneSample before) {
    if (phones.add(phone)) {
      byShard[Shards.of(phone)]++;
      unseen += before.phones.contains(phone) ? 0 : 1;
    }
  }

  /** How many phones have reported, shed or not. */
  double phones() {
    return (double) phones.size() * Shedding.ALL / SHARE;
  }

  /** Those of them that did not report in the epoch before. */
  double unseen() {
    return (double) unseen * Shedding.ALL / SHARE;
  }

  double phonesOf(int shard) {
    return (double) byShard[shard] * Shedding.ALL / SHARE;
  }

  /** Whether there are far more of them than reported in the epoch before too. */
  boolean hasLeapt() {
    return phones.size() > Pace.TRUST * (phones.size() - unseen);
  }
}
