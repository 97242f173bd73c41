package throng.proxy.shedding;

import com.google.common.collect.EvictingQueue;
import com.google.common.primitives.Doubles;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;

/**
 * How large a share there is time for, given that a phone costs far more in the epoch that adds it
 * to a table. A leap brings such phones, and so does each rise of the share afterwards. See {@code
 * journal/bug-core-16-four-failures-not-shown-again.md}.
 */
final class NewPhones {
  /** Adding a phone takes as long as so many more reports, on cold code and in fresh memory. */
  private static final int EXTRA_REPORTS = 6;

  /** Otherwise it is only so many. A share must fit at both costs. */
  static final double LEAST_EXTRA_REPORTS = 0.5;

  /** Taking a phone out again takes as long as so many. */
  private static final double SHED_REPORTS = 1.2;

  /** A smaller epoch is mostly overhead, so its time says little of a large one's. */
  private static final int TELLING_REPORTS = 1_000_000;

  /** The part of an epoch that early scans may take. They begin late, and leave the close work. */
  private static final double EARLY = 0.6;

  /** A pass with less work for each report says too little of what a new phone costs. */
  private static final double TELLING_WORK = 2;

  private final long epochMillis;
  private final long fewReports;

  private final Queue<Shown> shown = EvictingQueue.create(Pace.REMEMBERED);

  /** Of the newest epoch that added many phones, for as long as it is remembered. */
  private AddingRate adding = new AddingRate();

  private int epochsSinceAdding;
  private double othersRate;

  private int[] counted = new int[Shards.COUNT];
  private int countedShare = Shedding.ALL;

  /**
   * What one of the last epochs showed time for.
   *
   * @param work in reports of known phones
   * @param shed whether it was part of an overload, and so tells more than any early scan
   */
  private record Shown(double work, boolean small, boolean shed) {}

  /** However slow its scans are, an epoch takes {@code fewReports}. */
  NewPhones(long epochMillis, long fewReports) {
    this.fewReports = fewReports;
    this.epochMillis = epochMillis;
    shown.add(new Shown(0, true, false));
  }

  /** Takes each shard's phones from the ledger, so that those of a dead proxy don't seem new. */
  void decided(int[] phones, int share) {
    counted = phones;
    countedShare = share;
  }

  /** Takes an epoch whose scans have all ended. */
  void scanned(EpochLoad load) {
    if (++epochsSinceAdding > Pace.REMEMBERED + 1) {
      adding = new AddingRate();
    }
    double work = load.held() + EXTRA_REPORTS * load.newPhones();
    double room = Pace.BUSY * epochMillis / Math.max(1, load.reserve * load.busyMillis());
    shown.add(new Shown(work * room, load.offered < TELLING_REPORTS, load.share < Shedding.ALL));
  }

  /** What each report that an epoch takes at some share costs, in reports of known phones. */
  static double workEach(EpochLoad load, int share) {
    double taken = Math.max(1, load.projected * share / Shedding.ALL);
    return 1 + EXTRA_REPORTS * load.newPhones(load.projectedUnknown, share) / taken;
  }

  /** For an early scan that begins now: gives what takes its offered reports, once it ends. */
  Consumer<Double> timing(EpochLoad load, int share) {
    double from = load.busyMillis();
    load.leftAtFirstScan = Math.max(load.leftAtFirstScan, load.leftMillis);
    return offered -> {
      load.scanned = (share > load.scannedShare ? 0 : load.scanned) + offered;
      load.scannedShare = share;
      load.earlyMillisAShare += (load.busyMillis() - from) / share;
      double each = workEach(load, share);
      if (each >= TELLING_WORK) {
        double reports = offered * share / Shedding.ALL;
        load.adding.add(reports, each * reports, from, load.busyMillis());
        if (load.adding.isTelling() || !adding.isTelling()) {
          adding = load.adding;
          epochsSinceAdding = 0;
        }
      }
    };
  }

  /** The work a millisecond of the last early scans that added phones, or 0. */
  double addingRate() {
    return adding.workAMilli;
  }

  /** Takes the least {@link #addingRate} of the proxies in other sites that have one, or 0. */
  void others(double rate) {
    othersRate = rate;
  }

  /** A proxy that has just started may take every phone for new, so another site must agree. */
  private boolean isTimed() {
    return adding.isTelling() && othersRate > 0;
  }

  /**
   * One slow proxy sets nobody's share, since it loses its tallies to others. Nor do early scans on
   * cold code, once an epoch has shown time for more.
   */
  private double workIn(double millis) {
    double whole = most(epoch -> epoch.shed ? epoch.work : 0) / (EARLY * epochMillis);
    return millis * Doubles.max(adding.workAMilli, othersRate, whole);
  }

  private double most(ToDoubleFunction<Shown> part) {
    return shown.stream().mapToDouble(part).max().orElseThrow();
  }

  /**
   * What an epoch's early scans have had for the phones that it keeps, and what they have left.
   * Once a leap is over, phones come all through an epoch, so scans that wait for them lose no
   * time.
   */
  private double allowedMillis(EpochLoad load, double unknown) {
    double had = load.earlyMillisAShare * Math.min(load.share, load.projectedShare);
    double millis =
        Math.max(had + load.leftMillis, unknown > 0 ? 0 : (double) load.leftAtFirstScan);
    return Math.min(EARLY * epochMillis, Math.max(Pace.tallyMillis(epochMillis) / 2.0, millis));
  }

  /** How many reports the last early scans that added phones show time for, or 0. */
  long reportsInTime() {
    return (long) (adding.reportsAMilli * EARLY * epochMillis);
  }

  /** Whether early scans show that a leap would be late if it were taken whole. */
  boolean overruns(EpochLoad load) {
    return isTimed()
        && load.projected + EXTRA_REPORTS * load.projectedUnknown
            > workIn(allowedMillis(load, load.projectedUnknown) * Pace.BUSY / EARLY);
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
    return Math.max(unknown, load.forecastUnknown);
  }

  /**
   * The share at which an epoch's work just fits, which may be over {@link Shedding#ALL}. Unless
   * early scans tell otherwise, there is time for {@code limit} reports.
   */
  double share(EpochLoad load, double reports, double unknown, long limit) {
    return Doubles.max(
        Shedding.ALL * (fewReports / Math.max(1, reports)),
        isTooLateToShed(load) ? load.scannedShare : 0,
        shareInTime(load, reports, unknown, limit));
  }

  /** Whether taking phones out may take early scans longer than going on with them. */
  private static boolean isTooLateToShed(EpochLoad load) {
    return SHED_REPORTS * load.scanned
        > (1 + LEAST_EXTRA_REPORTS) * (load.projected - load.scanned);
  }

  /**
   * The highest share that a pace of known phones allows, were new ones as cheap as they can be.
   */
  static double highestShare(EpochLoad load, double reports, long pace) {
    double readmitting = LEAST_EXTRA_REPORTS * load.phonesBefore;
    return Math.max(
        load.shareBefore,
        (Shedding.ALL * (double) pace + load.shareBefore * readmitting)
            / Math.max(1, reports + readmitting));
  }

  private double shareInTime(EpochLoad load, double reports, double unknown, long limit) {
    double time =
        isTimed()
            ? workIn(allowedMillis(load, unknown))
            : Math.max(
                (double) limit, most(epoch -> epoch.small ? Double.POSITIVE_INFINITY : epoch.work));
    double work = reports + EXTRA_REPORTS * unknown;
    double readmitting = EXTRA_REPORTS * load.phonesBefore;
    double share = Shedding.ALL * time / Math.max(1, work);
    if (share <= load.shareBefore) {
      // Known phones are the pace's to judge.
      return unknown > 0 ? share : load.shareBefore;
    }
    return (Shedding.ALL * time + load.shareBefore * readmitting) / Math.max(1, work + readmitting);
  }
}
