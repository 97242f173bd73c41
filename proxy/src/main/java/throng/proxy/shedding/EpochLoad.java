package throng.proxy.shedding;

import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import throng.client.wire.Shedding;

/** What one proxy knows of an epoch's size, its share, and the time of its scans. */
final class EpochLoad {
  int share = Shedding.ALL;

  /** Why it is no more. */
  Shortage shortage = Shortage.ELSEWHERE;

  /** The least that another proxy has given. */
  int heardShare = Shedding.ALL;

  /** The reports that would have come here, had no feed shed any. */
  double offered;

  /** The same, by the number of their source. */
  final Int2DoubleOpenHashMap offeredBy = new Int2DoubleOpenHashMap();

  /** All those, when the next epoch's share was set. */
  double offeredAtNotice;

  /** What it was expected to be offered, shortly before it began. */
  double forecast;

  /** The phones of a leap that began amid the epoch before, and so did not all report in it. */
  double forecastUnknown;

  final PhoneSample sample = new PhoneSample();

  /** Its phones that no earlier epoch had, shed or not. */
  double unknownPhones;

  /** The phones of the epoch before, shed or not, and the share of them that it took. */
  double phonesBefore;

  int shareBefore = Shedding.ALL;

  /** Of what it is offered, and of the phones that did not report in the epoch before. */
  final Inflow inflow = new Inflow();

  final Inflow unseen = new Inflow();

  /** What it seems bound to be offered in all. */
  double projected;

  /** In a leap, the {@link #unknownPhones} that it seems bound to end with; otherwise 0. */
  double projectedUnknown;

  /** In a leap, the share that it seems bound to end with. */
  int projectedShare = Shedding.ALL;

  /** Whether its reports so far have lowered its share, since that last followed a projection. */
  boolean overflowed;

  final AddingRate adding = new AddingRate();

  /** The time of each of its early scans, over that one's share. */
  double earlyMillisAShare;

  /** The offered reports that they have done, and the share of the last. */
  double scanned;

  int scannedShare = Shedding.ALL;

  /** Until its close. */
  long leftMillis = Long.MAX_VALUE;

  long leftAtFirstScan;

  /** Once a tally is asked for, a new share would have all of them made again. */
  boolean inHand;

  /** Whether an epoch of its size is as a rule scanned early. */
  boolean large;

  /** Whether an earlier epoch's scans took most of this one's time. */
  boolean behind;

  /** Whether its share fell far. Then, or if it is behind, much is left for its close. */
  boolean leapt;

  /** The share that it began with. */
  int firstShare = Shedding.ALL;

  /** Its scans that are under way, and those of them that are tallies. */
  int scans;

  int tallies;

  /** The reports that it did not scan, as a resting standby. */
  long rested;

  /** Its scans would take so many times as long after the loss of a site. */
  double reserve = 1;

  private double tallyMillis;
  private double busyMillis;

  void lower(int to, Shortage why) {
    if (to < share) {
      share = to;
      shortage = why;
    }
  }

  /** How many phones its scans have added to the tables. Some of the epoch before may have gone. */
  double newPhones() {
    double stayed = Math.min(phonesBefore, sample.phones() - unknownPhones);
    return (unknownPhones * share + stayed * Math.max(0, share - shareBefore)) / Shedding.ALL;
  }

  /** How many they would add of so many unknown phones, at some share. */
  double newPhones(double unknown, int admitted) {
    return (unknown * admitted + phonesBefore * Math.max(0, admitted - shareBefore)) / Shedding.ALL;
  }

  /** What came after the next epoch's share was set, had so much come before that. */
  double tailAfter(double atNotice) {
    return (offered - offeredAtNotice) * (offeredAtNotice > 0 ? atNotice / offeredAtNotice : 1);
  }

  double held() {
    return offered * share / Shedding.ALL;
  }

  double tallyMillis() {
    return tallyMillis;
  }

  double busyMillis() {
    return busyMillis;
  }

  /** Counts some time towards the scans that are under way. */
  void spend(double millis) {
    busyMillis += millis;
    tallyMillis += tallies > 0 ? millis : 0;
  }

  /**
   * Its scans so far. After the load has fallen they still carry the phones of the epochs {@code
   * before}, given newest first.
   */
  Pace.Work work(Iterable<EpochLoad> before) {
    if (adding.workAMilli > 0 && (leapt || share == Shedding.ALL)) {
      // Its time went on a leap's phones, which the adding rate accounts for.
      return new Pace.Work(0, 0, 0, share < Shedding.ALL, behind);
    }
    double added = adding.workAMilli > 0 ? newPhones() * Shedding.ALL : 0;
    double reports = offered * share + NewPhones.LEAST_EXTRA_REPORTS * added;
    double most = offered;
    int kept = share;
    for (EpochLoad earlier : before) {
      kept = Math.min(kept, earlier.share);
      reports += Math.max(0, earlier.offered - most) * kept;
      most = Math.max(most, earlier.offered);
    }
    return new Pace.Work(
        (long) (reports / Shedding.ALL),
        large && (behind || leapt) ? 0 : Math.round(tallyMillis),
        Math.round(reserve * busyMillis),
        share < Shedding.ALL,
        behind,
        added > 0);
  }
}
