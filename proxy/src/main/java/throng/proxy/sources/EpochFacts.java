package throng.proxy.sources;

import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.List;
import throng.client.wire.Shedding;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;
import throng.proxy.wire.SourceCount;
import throng.proxy.wire.SourceNews;

/**
 * All that the rule needs to know of one epoch.
 *
 * @param previous the epoch that was decided before it
 * @param admitted the share of phones that it took, of {@link Shedding#ALL}
 * @param leastAdmitted the least such share of the last carry
 * @param keptShed whether the tables kept the phones that it shed
 * @param news what each proxy that answered has heard from feeds
 * @param counts what each tally found; none if the epoch is a gap
 * @param census whether they counted each source's phones by tile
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
    List<SourceCount> counts,
    boolean census,
    Tally tally) {

  /** What has sent rows for so long is no stray, however long the carry is. */
  static final long ESTABLISHED_MILLIS = 300_000;

  private static final int TRENDS_SINCE = 6;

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

  /** For how many epochs a run is new, and a stray is waited for. */
  int probationEpochs() {
    return (int)
        Math.min(
            carryEpochs(), LongMath.divide(ESTABLISHED_MILLIS, epochMillis(), RoundingMode.UP));
  }

  /** Whether that long has passed since a moment. */
  boolean probationSince(long millis) {
    return millis < endMillis() - probationEpochs() * epochMillis();
  }

  /** A sum of lost time as it was at the last decision, faded so that it is of about a carry. */
  double faded(double millis) {
    return millis * StrictMath.pow(1 - 1.0 / carryEpochs(), (double) Math.max(1, epoch - previous));
  }

  /** Whether losing all reports of some length of time can keep too many phones out. */
  boolean matters(double lostMillis) {
    return lostMillis > Subject.SLACK * (double) rules.carryMillis();
  }

  /** The last epoch that a failure in this one keeps incomplete. */
  long heldThrough() {
    return epoch + carryEpochs() - 1;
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

  /** Whether a carry of whole epochs has passed since a moment. */
  boolean carrySince(long millis) {
    return millis < endMillis() - carryEpochs() * epochMillis();
  }

  /** Whether every node can read what a cluster version added. */
  boolean inVersion(int version) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= version;
  }

  /**
   * Whether the ledger can keep a {@link Trend}, an {@link Opening} and all of a {@link Baseline}.
   */
  boolean keepsTrends() {
    return inVersion(TRENDS_SINCE);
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
