package throng.proxy.sealing;

import com.google.common.primitives.Ints;
import java.util.List;
import throng.client.wire.Shedding;
import throng.model.ClockSource;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/**
 * How one source fared in an epoch. From a loss or a silence on it is <i>failing</i>, until it has
 * delivered for a carry: by then each of its phones that is on has reported again. After a trouble
 * that silenced no more phones than usual, it is well at once.
 */
final class SourceHealth {
  /** A source lags if it refuses more than one report as late for so many that it delivers. */
  private static final int ROWS_PER_LATE = 2;

  /** Once so many of its phones come through others, a silent source has been replaced. */
  private static final double NEARLY_ALL = 0.9;

  /** A short trouble has hurt if this share of the phones is silent, beside the usual ones. */
  private static final double MANY_ABSENT = 0.05;

  /** The phones that switch off in an epoch vary by less than this factor. */
  private static final double USUAL_DOUBT = 1.5;

  private final EpochDraft draft;
  private final Source before;
  private final SourceCount count;
  private final boolean closed;
  private final long lost;
  private final double reach;
  private final boolean says;
  private final boolean lags;
  private final boolean lostUntold;
  private final boolean lossy;
  private final boolean interrupted;
  private final long phones;

  /**
   * {@code reach} is the share that can be relied on, of a source that does not say what it sent.
   */
  SourceHealth(
      EpochDraft draft, Source before, SourceCount count, SourceEvidence evidence, double reach) {
    this.draft = draft;
    this.before = before;
    this.count = count;
    int id = before.id();
    boolean wall = draft.parameters().clock() == ClockSource.WALL;
    says = evidence.saysWhatItSent(id);
    closed =
        evidence.closed(id)
            || (before.closed() && (count.rows() == 0 || !evidence.sources().contains(id)));
    lost = says ? Math.max(0, evidence.sent(id) - count.rows()) : 0;
    this.reach = says || closed ? 1 : reach;
    boolean unaccounted =
        evidence.stuck(id) || evidence.turnedAway(id) || reach < 1 || (!wall && count.rows() == 0);
    lags = (long) ROWS_PER_LATE * evidence.late(id) > unshed(count.rows());
    lostUntold = !closed && (lags || (!says && unaccounted));
    lossy = lost > 0 || lostUntold;
    interrupted = wall && !closed && (count.rows() == 0 || before.heard() < draft.epoch() - 1);
    phones = unshed(count.phones() + count.absentPhones());
  }

  /** The epoch of a trouble, the one in which it ends, and a carry. */
  static int owedAtFirst(EpochDraft draft) {
    return draft.carryEpochs() + 2;
  }

  Source before() {
    return before;
  }

  SourceCount count() {
    return count;
  }

  /** Those that the tables now have of it, counted or silent, as if none had been shed. */
  long phones() {
    return phones;
  }

  /** Whether this very epoch may lack some of its reports. */
  boolean troubled() {
    return lossy || interrupted;
  }

  /** Whether it says that it sent more than was tallied. */
  boolean losesReports() {
    return lost > 0 && count.rows() > 0;
  }

  /** What is wrong, for the operator. */
  String trouble() {
    if (lost > 0) {
      return "some of its reports were lost";
    }
    if (lags) {
      return "many of its reports were late";
    }
    return lossy ? "some of its reports may have been lost" : "it has been silent";
  }

  /** Whether it has stopped without closing. */
  boolean dead() {
    return troubled() && !closed && count.rows() == 0;
  }

  /** The share of its silent phones that is missing, while it is failing. */
  double missingShare() {
    // A lost report keeps out one phone at most, so any more have switched off.
    double most = draft.carryEpochs() == 0 && lost > 0 ? lost * (1 - newShare()) : lostSoFar();
    return Math.min(1, most / Math.max(1, count.absentPhones()));
  }

  private int lostSoFar() {
    if (lostUntold || interrupted) {
      return Source.ANY_NUMBER;
    }
    return Ints.saturatedCast(lost + (before.owed() > 0 ? before.lost() : 0));
  }

  /** About how many phones it lost that no table has, so that nobody knows where they are. */
  double lostStrangers() {
    if (lost == 0) {
      return count.newPhones() * (1 - reach) / Math.max(0.5, reach);
    }
    if (draft.carryEpochs() == 0) {
      return lost - missingShare() * count.absentPhones();
    }
    return phones == 0 ? lost : lost * newShare();
  }

  /** What the next epoch should know of it. {@code all} are this epoch's sources. */
  Source next(List<SourceHealth> all) {
    long epoch = draft.epoch();
    boolean replaced = replaced(all);
    // A source that sends in batches is often silent, and must not be failing for ever.
    boolean anew = before.owed() == 0 ? troubled() : lossy || longSilent();
    int owed = anew && (!replaced || before.owed() == 0) ? owedAtFirst(draft) : before.owed();
    return new Source(
        before.id(),
        before.first(),
        count.rows() > 0 ? epoch : before.heard(),
        dead() && !replaced ? owed : Math.max(0, owed - 1),
        lostSoFar(),
        owed > 0 && ((before.owed() > 0 && before.hurt()) || longSilent() || manyAbsent()),
        owed == 0 ? unshed(count.absentPhones()) : before.usualAbsent(),
        before.forgotten() ? before.phones() : phones,
        Math.max(phones, troubled() || before.forgotten() ? before.peak() : before.phones()),
        closed,
        before.forgottenIn());
  }

  /** Whether its silent phones are missing, given what {@link #next} made of it. */
  boolean failing(Source next) {
    // A feed that says it had nothing to send may only be between two batches.
    boolean down = dead() && (lossy || !says);
    // What was turned away or held up may have come again.
    boolean moreAbsent = unshed(count.absentPhones()) > USUAL_DOUBT * before.usualAbsent();
    return next.owed() > 0 && (next.hurt() || lost > 0 || down || (lossy && moreAbsent));
  }

  private boolean longSilent() {
    return interrupted && draft.epoch() - before.heard() > draft.carryEpochs();
  }

  /** The usual ones of two epochs may have gathered. */
  private boolean manyAbsent() {
    return unshed(count.absentPhones())
        > MANY_ABSENT * phones + (1 + USUAL_DOUBT) * before.usualAbsent();
  }

  /** Whether its phones now come through others: nearly all, or most through new sources. */
  boolean replaced(List<SourceHealth> all) {
    long gone = before.peak() - phones;
    if (!dead() || before.forgotten() || 2 * gone <= before.peak()) {
      return false;
    }
    long since = before.heard() - draft.carryEpochs();
    long ofNewSources =
        all.stream()
            .filter(other -> other != this && other.before.first() >= since)
            .mapToLong(SourceHealth::phones)
            .sum();
    return gone >= NEARLY_ALL * before.peak() || 2 * ofNewSources > before.peak();
  }

  /** The reports that were lost are taken to have had as many new phones as those that came. */
  private double newShare() {
    return count.rows() > 0 ? (double) count.newPhones() / count.rows() : 0;
  }

  private long unshed(long some) {
    return some * Shedding.ALL / draft.admitted();
  }
}
