package throng.proxy.coverage;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Set;
import throng.client.wire.Shedding;
import throng.model.ClockSource;
import throng.proxy.decisions.CoverageMemory.Source;
import throng.proxy.decisions.CoverageMemory.Trouble;
import throng.proxy.decisions.CoverageMemory.Usual;
import throng.proxy.sealing.EpochDraft;
import throng.proxy.wire.ProxyProtocol.SourceCount;

/**
 * How one source fared in an epoch. From a loss or a silence on it is <i>failing</i>, until it has
 * delivered for a carry: by then each of its phones that is on has reported again. After a trouble
 * that silenced no more phones than usual, it is well at once.
 */
final class SourceHealth {
  /** The unit of {@link Usual#unnamed}. */
  private static final int PER_ROWS = 10_000;

  /** A feed tells of its refusals once a second, so an epoch may lack some of its own. */
  private static final double UNNAMED_DOUBT = 1.1;

  /** Once so many of its phones come through others, a silent source has been replaced. */
  static final double NEARLY_ALL = 0.9;

  /** A short trouble has hurt if this share of the phones is silent, beside the usual ones. */
  private static final double MANY_ABSENT = 0.01;

  /** That share for a source that has not been well for a carry, so that nothing is usual yet. */
  private static final double MANY_ABSENT_AT_FIRST = 0.05;

  /** The phones that switch off in an epoch vary by less than this factor. */
  private static final double USUAL_DOUBT = 1.5;

  /** More than this share of the phones is usual only while it goes on. */
  private static final double MOST_USUAL = 0.03;

  /** Silences or holes that go on for as long as so many troubles have become a habit. */
  private static final int HABIT = 3;

  /** That number for a steady and even source whose phones they have silenced. */
  private static final int HURTFUL_HABIT = 12;

  /** So many reports leave a tenth of an epoch empty by chance once in a million epochs. */
  private static final int ENOUGH_FOR_EVEN = 150;

  private final EpochDraft draft;
  private final Source before;
  private final SourceCount count;
  private final boolean closed;
  private final long lost;
  private final double reach;
  private final boolean says;
  private final int certificate;
  private final int unnamed;
  private final boolean refusesMore;
  private final boolean lostUntold;
  private final boolean lossy;
  private final boolean interrupted;
  private final long phones;

  /** Whether its one trouble is a hole in its times. A feed leaves one before it says it closed. */
  private final boolean mayBeClosing;

  private final int unheardRows;

  /**
   * {@code reach} is the share that can be relied on, of a source that does not say what it sent.
   */
  SourceHealth(
      EpochDraft draft,
      Source before,
      SourceCount count,
      SourceEvidence evidence,
      Set<Integer> revoked,
      double reach) {
    this.draft = draft;
    this.before = before;
    this.count = count;
    int id = before.id();
    boolean wall = draft.parameters().clock() == ClockSource.WALL;
    says = evidence.saysWhatItSent(id);
    certificate = evidence.certificate(id).orElse(before.certificate());
    closed =
        revoked.contains(certificate)
            || evidence.closed(id)
            || (before.closed() && (count.rows() == 0 || !evidence.sources().contains(id)));
    lost = says ? Math.max(0, evidence.sent(id) - count.rows() - count.notices()) : 0;
    this.reach = says || closed ? 1 : reach;
    boolean unaccounted =
        evidence.stuck(id) || evidence.turnedAway(id) || reach < 1 || (!wall && count.rows() == 0);
    unnamed =
        Ints.saturatedCast(
            (long) PER_ROWS * evidence.unnamed(id) / Math.max(1, unshed(count.rows())));
    refusesMore =
        !closed
            && count.rows() > 0
            && before.usual().unnamed() >= 0
            && unnamed > before.usual().unnamed() + MANY_ABSENT * PER_ROWS;
    lostUntold = !closed && !says && unaccounted;
    lossy = lost > 0 || lostUntold;
    boolean silence = count.rows() == 0 || before.heard() < draft.epoch() - 1;
    boolean hole = steady() && before.usual().even() && !even();
    interrupted = wall && !closed && (silence || hole);
    mayBeClosing = interrupted && says && !silence && !lossy && !refusesMore;
    phones = unshed(count.phones() + count.absentPhones() + count.refusedPhones());
    // A short run may have closed within its own epoch.
    boolean unheard = closed ? count.rows() == 0 : count.rows() < evidence.unnamed(id);
    unheardRows = unheard ? evidence.unnamed(id) : 0;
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
    return lossy || interrupted || refusesMore;
  }

  /** Whether it is troubled, and not just between two batches since its phones were forgotten. */
  boolean troubledSinceForgotten() {
    boolean batching = !steady() && before.heard() > before.forgottenIn() && !longSilent();
    return lossy || refusesMore || (interrupted && !batching);
  }

  /** Those of its phones whose reports still stand, as if none had been shed. */
  long countedPhones() {
    return unshed(count.phones());
  }

  /** The reports that it refused without a notice, if they are most of its reports. */
  int unheardRows() {
    return unheardRows;
  }

  boolean saysWhatItSent() {
    return says;
  }

  int certificate() {
    return certificate;
  }

  boolean closed() {
    return closed;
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
    if (refusesMore) {
      return "it refuses more reports than usual as invalid or for their time";
    }
    return lossy ? "some of its reports may have been lost" : "it has been silent";
  }

  /** Whether it has stopped without closing. */
  boolean dead() {
    return troubled() && !closed && count.rows() == 0;
  }

  /** The share of its silent phones that is missing, while it is failing. */
  double missingShare() {
    boolean wasWell = before.usual().through() == draft.epoch() - 1;
    if (mayBeClosing && (wasWell || (endsInAHole() && !wasHurt()))) {
      return 0;
    }
    // A lost report keeps out one phone at most, so any more have switched off.
    double most = draft.carryEpochs() == 0 && lost > 0 ? lost * (1 - newShare()) : lostSoFar();
    most += (double) unnamedPhones() * draft.admitted() / Shedding.ALL;
    return Math.min(1, most / Math.max(1, count.absentPhones()));
  }

  private int lostSoFar() {
    if (mayBeClosing && (before.owed() == 0 || onlyHoles())) {
      return Trouble.UNLESS_IT_CLOSES;
    }
    if (lostUntold || interrupted) {
      return Trouble.ANY_NUMBER;
    }
    return Ints.saturatedCast(lost + (before.owed() > 0 ? before.trouble().lost() : 0));
  }

  /**
   * Refusing a share of the reports keeps out that share of the phones at most. When it ends, they
   * take a carry to come back.
   */
  private int unnamedPhones() {
    double now = refusesMore ? UNNAMED_DOUBT * unshed(count.phones()) * unnamed / PER_ROWS : 0;
    double earlier = before.owed() > 0 ? before.trouble().unnamed() : 0;
    return (int) Math.max(now, earlier * draft.carryEpochs() / (draft.carryEpochs() + 1));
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
    boolean hurt = wasHurt() || longSilent() || manyAbsent();
    int left = closed && onlyHoles() ? 0 : before.owed();
    boolean anew = left == 0 ? troubled() : startsAgain(hurt) && !replaced;
    int owed = anew ? owedAtFirst(draft) : left;
    return new Source(
        before.id(),
        certificate,
        before.first(),
        count.rows() > 0 ? epoch : before.heard(),
        new Trouble(
            dead() && !replaced ? owed : Math.max(0, owed - 1),
            lostSoFar(),
            unnamedPhones(),
            owed > 0 && hurt),
        usual(owed),
        before.forgotten() ? before.phones() : phones,
        Math.max(phones, troubled() || before.forgotten() ? before.peak() : before.phones()),
        closed,
        before.forgottenIn());
  }

  /** Whether a trouble that is not over starts again. One that is a habit must not, for ever. */
  private boolean startsAgain(boolean hurt) {
    if (refusesMore) {
      return lossy || hurt;
    }
    // Closing must not prolong another trouble. If it has not closed, the next epoch shows that.
    boolean again = interrupted && (onlyHoles() || !(mayBeClosing && endsInAHole()));
    return lossy || longSilent() || (again && (!wasHurt() || wellLately()));
  }

  /** If not, its silences and holes are a habit, as of a source that sends in batches. */
  private boolean wellLately() {
    Usual usual = before.usual();
    int troubles = steady() && usual.even() && wasHurt() ? HURTFUL_HABIT : HABIT;
    return usual.through() > usual.from()
        && draft.epoch() - usual.through() <= (long) troubles * owedAtFirst(draft);
  }

  private boolean wasHurt() {
    return before.owed() > 0 && before.trouble().hurt();
  }

  private boolean onlyHoles() {
    return before.trouble().lost() == Trouble.UNLESS_IT_CLOSES;
  }

  /** More refusals that have silenced nobody for a carry become the usual ones. */
  private Usual usual(int owed) {
    Usual was = before.usual();
    boolean learns = count.rows() > 0 && (owed <= 1 || was.unnamed() < 0);
    int refused = learns ? unnamed : was.unnamed();
    if (owed > 0) {
      // What seemed usual may have been a lag that has ended, or a crowd that left.
      long absent = Math.min(was.absent(), Math.max(uncounted(), (long) (MOST_USUAL * phones)));
      return wellLately()
          ? new Usual(absent, was.from(), was.through(), refused, was.even())
          : new Usual(absent, was.through(), was.through(), refused, false);
    }
    long epoch = draft.epoch();
    long justSteady = epoch - draft.carryEpochs() - 1;
    long from = was.through() == epoch - 1 ? was.from() : steady() ? justSteady : epoch;
    if (!even()) {
      return new Usual(uncounted(), Math.max(from, justSteady), epoch, refused, false);
    }
    // A source may have begun in the middle of its first epochs.
    boolean even = was.even() || epoch - from <= 1 || from < justSteady - draft.carryEpochs();
    return new Usual(uncounted(), from, epoch, refused, even && count.rows() >= ENOUGH_FOR_EVEN);
  }

  /** Whether its silent phones are missing, given what {@link #next} made of it. */
  boolean failing(Source next, List<SourceHealth> all) {
    // A feed that says it had nothing to send may only be between two batches.
    boolean notDue =
        all.stream().allMatch(each -> each.count.rows() == 0) && Batches.between(draft);
    boolean down = dead() && (lossy || !(says || notDue));
    // What was turned away or held up may have come again.
    boolean moreAbsent = uncounted() > USUAL_DOUBT * before.usual().absent();
    return next.owed() > 0 && (next.trouble().hurt() || lost > 0 || down || (lossy && moreAbsent));
  }

  private boolean even() {
    return count.tenths() == SourceCount.ALL_TENTHS;
  }

  private boolean endsInAHole() {
    return count.tenths() <= SourceCount.ALL_TENTHS >> 1;
  }

  boolean longSilent() {
    return interrupted && draft.epoch() - before.heard() > draft.carryEpochs();
  }

  /** Whether it has been well for a carry, as one that sends in batches never is. */
  private boolean steady() {
    return before.usual().through() - before.usual().from() > draft.carryEpochs();
  }

  /** Its phones that have run out, whether or not a late report shows them to be on. */
  private long uncounted() {
    return unshed(count.absentPhones() + count.refusedPhones());
  }

  private boolean manyAbsent() {
    Usual usual = before.usual();
    boolean steady = steady();
    // The usual ones of two epochs may have gathered.
    boolean gathered = !steady || draft.before().failing().contains(before.id());
    return uncounted()
        > (steady ? MANY_ABSENT : MANY_ABSENT_AT_FIRST) * phones
            + (USUAL_DOUBT + (gathered ? 1 : 0)) * usual.absent();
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
