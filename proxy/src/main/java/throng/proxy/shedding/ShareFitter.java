package throng.proxy.shedding;

import com.google.common.primitives.Ints;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shedding;
import throng.model.Epochs;

/** Lowers an epoch's share until it fits this proxy's memory, scans and links. */
final class ShareFitter {
  /** No epoch takes under 1%. Past that, holders refuse what they have no room for. */
  static final int LEAST_SHARE = PhoneSample.SHARE;

  /** A share that falls late wastes the scans done so far, so the cores bear this much more. */
  private static final double FORECAST_ERROR = 1.05;

  /** A scan can lower its share at little cost, and must begin again to raise it. */
  private static final double PROJECTION_ERROR = 1.1;

  /** Below this part of the share that they guessed, early scans add phones only to shed them. */
  static final double LEAST_OF_GUESS = 0.8;

  /** Feeds that are held back are taken to have so many times what comes. */
  private static final double HELD_BACK = 1.5;

  private static final Logger LOG = LoggerFactory.getLogger(ShareFitter.class);

  private final Epochs epochs;
  private final Capacity capacity;
  private final TableShare tables;
  private final NewPhones newPhones;
  private final LinkPace links;
  private final LongSupplier elapsedMillis;
  private long limit;
  private Shortage limitedBy = Shortage.MEMORY;

  ShareFitter(
      Epochs epochs,
      Capacity capacity,
      TableShare tables,
      NewPhones newPhones,
      LinkPace links,
      LongSupplier elapsedMillis) {
    this.epochs = epochs;
    this.capacity = capacity;
    this.tables = tables;
    this.newPhones = newPhones;
    this.links = links;
    this.elapsedMillis = elapsedMillis;
    limit = capacity.reports();
  }

  /** Takes this proxy's pace, and the slowest in the other sites. */
  void limit(long ownPace, long slowest) {
    limit = Math.min(capacity.reports(), Math.max(ownPace, slowest));
    limitedBy =
        limit == capacity.reports()
            ? Shortage.MEMORY
            : links.reports() <= ownPace ? Shortage.LINKS : Shortage.SCANS;
  }

  long limit() {
    return limit;
  }

  Shortage limitedBy() {
    return limitedBy;
  }

  /**
   * A leap may prove a burst that fits, so at first only the early scans go by its rate. Once it
   * has overflowed, its share falls at once to where it is bound to end. So a proxy takes what fits
   * twice at most, however large the leap.
   */
  void project(EpochLoad load, EpochLoad before) {
    load.projected = load.inflow.by(epochs.lengthMillis());
    double times = load.projected / Math.max(1, load.offered);
    double phones = times * load.sample.phones();
    boolean leap =
        phones > Pace.TRUST * (phones - load.unseen.by(epochs.lengthMillis()))
            && load.projected > Pace.TRUST * load.forecast;
    load.projectedUnknown = leap ? newPhones.unknown(load, before, times) : 0;
    double due = load.forecast * load.firstShare / Shedding.ALL;
    long now = elapsedMillis.getAsLong();
    boolean full =
        links.isBackedUp()
            && (load.projectedUnknown > 0
                || links.areFull(due, load.firstShare < Shedding.ALL, now));
    if (full) {
      links.measure(due, now);
    }
    // Full links make an overload look smaller than it is, and its next share would be larger.
    boolean heldBack = full && links.carryTooMuch(now);
    if (heldBack) {
      load.projected *= HELD_BACK;
      load.projectedUnknown *= HELD_BACK;
      load.overflowed = true;
    }
    if ((load.projectedUnknown == 0 && !heldBack)
        || (load.projected <= limit && !newPhones.overruns(load))) {
      load.projectedShare = Shedding.ALL;
      return;
    }
    double byLimit = Shedding.ALL * Math.min(1, PROJECTION_ERROR * limit / load.projected);
    double share =
        Math.min(byLimit, newPhones.share(load, load.projected, load.projectedUnknown, limit));
    if (share < LEAST_OF_GUESS * load.projectedShare || share > Pace.TRUST * load.projectedShare) {
      load.projectedShare = (int) Math.ceil(share);
    }
    fitNewPhones(load, before);
    if (load.overflowed && share < load.share) {
      LOG.debug(
          "sheds to {} or {}: {} reports so far, {} in all, {} new phones, room for {}, {} a ms, {} ms left{}",
          (int) share,
          load.projectedShare,
          (long) load.offered,
          (long) load.projected,
          (long) load.projectedUnknown,
          limit,
          (long) newPhones.addingRate(),
          load.leftMillis,
          heldBack ? ", full links" : "");
    }
    if (load.overflowed) {
      lower(
          load,
          (int) Math.min(share, load.projectedShare),
          share < byLimit ? Shortage.NEW_PHONES : limitedBy);
      load.overflowed = false;
    }
  }

  void fit(EpochLoad load) {
    lower(load, tables.share(), Shortage.TABLES);
    fit(load, Math.max(load.offered, load.forecast), capacity.reports(), Shortage.MEMORY);
    fit(load, expected(load), limit, limitedBy);
  }

  private void fit(EpochLoad load, double expected, long most, Shortage shortage) {
    if (expected > most) {
      overflow(load, (int) (Shedding.ALL * (most / expected)), shortage);
    }
  }

  void fitNewPhones(EpochLoad load, EpochLoad before) {
    load.unknownPhones = newPhones.unknown(load, before, 1);
    load.phonesBefore = before.sample.phones();
    load.shareBefore = before.share;
    // A pace that has been credited for new phones must be charged for them too.
    if (limitedBy == Shortage.SCANS && newPhones.addingRate() > 0) {
      overflow(load, (int) NewPhones.highestShare(load, expected(load), limit), Shortage.SCANS);
    }
    // Early scans have added a whole epoch's new phones already, so shedding them saves nothing.
    if (Ints.min(load.share, load.projectedShare, before.share) < Shedding.ALL) {
      overflow(
          load,
          (int) newPhones.share(load, expected(load), load.unknownPhones, limit),
          Shortage.NEW_PHONES);
    }
  }

  private static double expected(EpochLoad load) {
    return load.offered > FORECAST_ERROR * load.forecast ? load.offered : load.forecast;
  }

  private void overflow(EpochLoad load, int share, Shortage shortage) {
    load.overflowed |= share < load.share;
    lower(load, share, shortage);
  }

  static void lower(EpochLoad load, int share, Shortage shortage) {
    load.lower(Math.max(LEAST_SHARE, share), shortage);
  }
}
