package throng.proxy;

import throng.proxy.phones.EpochScanner;

/**
 * What resting costs beside a tallier's scan of the same phones, as {@code ScanBenchmark} finds.
 */
final class ScanCosts {
  private static final double WRITING = 0.15;

  /** With the sending. */
  private static final double FOLLOWING = 0.2;

  private static final double TAKING_OVER = 1.9;

  private ScanCosts() {}

  /** As how many phones of a tallier's usual scan some scan counts. */
  static double phones(EpochScanner.Output scan) {
    return scan.shards().stream()
        .mapToDouble(shard -> shard.phones() * (shard.woke() ? TAKING_OVER : 1))
        .sum();
  }

  /** The same, of only the shards that it woke. */
  static double wokenPhones(EpochScanner.Output scan) {
    return scan.shards().stream()
        .filter(EpochScanner.Scanned::woke)
        .mapToDouble(shard -> shard.phones() * TAKING_OVER)
        .sum();
  }

  /** The milliseconds of some work that writes or follows journals, and 0 for any other. */
  static long ofJournals(Object result, double scanMillisAPhone) {
    if (result instanceof EpochScanner.Followed followed) {
      return (long) Math.ceil(FOLLOWING * followed.shard().phones() * scanMillisAPhone);
    }
    if (result instanceof EpochScanner.AllKept all) {
      long phones =
          all.shards().stream()
              .filter(kept -> kept.journal().isPresent())
              .mapToLong(kept -> kept.shard().phones())
              .sum();
      return (long) Math.ceil(WRITING * phones * scanMillisAPhone);
    }
    return 0;
  }
}
