package throng.proxy.sources;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import throng.client.wire.Shedding;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.wire.PlotCounts;
import throng.proxy.wire.ScanCounts;
import throng.proxy.wire.SenderCount;
import throng.proxy.wire.SourceNews;
import throng.proxy.wire.TileCounts;

/**
 * All that the rule needs to know of one epoch.
 *
 * @param previous the epoch that was decided before it
 * @param admitted the share of phones that it took, of {@link Shedding#ALL}
 * @param leastAdmitted the least such share of the last carry
 * @param keptShed whether the tables kept the phones that it shed
 * @param news what each proxy that answered has heard from feeds
 * @param counts what the tallies found; nothing if the epoch is a gap
 * @param bySender those of them that are of each sender
 * @param present where the counted phones are that have a position
 * @param byPlot each cloaker's {@linkplain PlotCounts#byPlot count of them}. Few tiles' are ever
 *     needed, so they are not added up.
 * @param stored the epoch's total weight
 */
public record EpochFacts(
    long epoch,
    long previous,
    Parameters parameters,
    Rules rules,
    Catalog catalog,
    int admitted,
    int leastAdmitted,
    boolean keptShed,
    Collection<SourceNews> news,
    ScanCounts counts,
    Map<Integer, SenderCount> bySender,
    TileCounts present,
    List<TileCounts> byPlot,
    long stored,
    Tally tally) {

  /** A longer carry is long. Nothing that only might be a loss holds for longer than this. */
  static final long WATCH_MILLIS = 300_000;

  static final long HOUR_MILLIS = 3_600_000;

  /** How much of the epoch the proxies could tally. */
  public enum Tally {
    WHOLE,
    /** Proxies of two sites are in doubt, so requests that only they heard of may be missing. */
    IN_DOUBT,
    /** A shard was scanned without its phone table. */
    TABLE_LOST,
    /** Nothing was tallied. */
    GAP
  }

  /** The carry in epochs, rounded up, and at least one. */
  public static int carryEpochs(Rules rules, Epochs epochs) {
    return (int)
        Math.max(1, LongMath.divide(rules.carryMillis(), epochs.lengthMillis(), RoundingMode.UP));
  }

  int carryEpochs() {
    return carryEpochs(rules, parameters.epochs());
  }

  /** A sum of lost time as it was at the last decision, faded so that it is of about a carry. */
  double faded(double millis) {
    return millis * StrictMath.pow(1 - 1.0 / carryEpochs(), (double) Math.max(1, epoch - previous));
  }

  /** Whether losing all reports of some length of time can keep too many phones out. */
  boolean matters(double lostMillis) {
    return lostMillis > Subject.SLACK * (double) rules.carryMillis();
  }

  long epochMillis() {
    return parameters.epochMillis();
  }

  long endMillis() {
    return parameters.epochs().endMillis(epoch);
  }

  /** How long before this epoch an earlier one was. */
  long millisSince(long earlier) {
    return (epoch - earlier) * epochMillis();
  }

  /** Whether every node can read what a cluster version added. */
  boolean inVersion(int version) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= version;
  }

  /** Whether feeds name their senders, and the ledger can keep them. */
  boolean namesSenders() {
    return inVersion(Build.VERSION_7);
  }

  SenderCount countOf(int sender) {
    SenderCount count = bySender.get(sender);
    return count == null ? SenderCount.sum(sender, List.of()) : count;
  }

  /** Whether some of a source's requests may have been lost before they were read. */
  boolean mayLackRequestsOf(int source) {
    return tally == Tally.IN_DOUBT
        || news.stream().anyMatch(each -> each.turnedAway().contains(source));
  }

  /** Whether the carry is so long that losing all reports of some time keeps next to nobody out. */
  boolean harmless(long lostMillis) {
    return carryMillis() > WATCH_MILLIS && !matters((double) lostMillis);
  }

  /** The carry, unless that is long. */
  long watchMillis() {
    return Math.min(carryMillis(), WATCH_MILLIS);
  }

  long carryMillis() {
    return rules.carryMillis();
  }

  long middleMillis() {
    return parameters.epochs().referenceMillis(epoch);
  }

  boolean gap() {
    return tally == Tally.GAP;
  }

  boolean replay() {
    return parameters.clock() == ClockSource.FEED;
  }

  /** The share of phones that it took. Feeds' accounts are of all phones, and tallies of those. */
  double admittedShare() {
    return (double) Math.max(1, admitted) / Shedding.ALL;
  }

  /** Whether the tables lack phones that were shed. */
  boolean shed() {
    return leastAdmitted < Shedding.ALL;
  }
}
