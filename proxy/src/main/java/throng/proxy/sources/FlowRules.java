package throng.proxy.sources;

import throng.model.Completeness;
import throng.model.Parameters;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.wire.SourceCount;

/** Looks for holes and silences in the rows of a part, or of a whole source. */
record FlowRules(Subject subject, Findings findings) {
  private static final long USUAL_EPOCH_MILLIS = 10_000;

  /** Judges the longest hole that has just ended, given the longest wait for a row. */
  void judgeHole(Rhythm before, long holeMillis, long silenceMillis, int part, boolean whole) {
    EpochFacts facts = subject.facts();
    Failure hole = new Failure(SourceRule.HOLE, part, Double.NaN);
    boolean overMaxDelay = holeMillis > longestGap() && (whole || judgedAlone(before));
    boolean longHole = SourceCount.SELDOM_PARTS * holeMillis > facts.rules().carryMillis();
    if (overMaxDelay && longHole) {
      findings.hold(hole);
      return;
    }
    if (overMaxDelay) {
      // Its phones still stand, but those that moved meanwhile have yet to say so.
      findings.fail(hole);
      findings.settleThrough(facts.epoch() + holeMillis / facts.epochMillis());
    } else if (!before.unusualHole(holeMillis, facts.epochMillis())) {
      return;
    }
    double harm =
        longHole || !Parameters.isLongCarry(facts.rules().carryMillis()) ? 1 : harm(before);
    // A hole of the whole source is one of each part too.
    boolean many =
        findings.miss(whole ? 0 : harm * subject.shareOf(before) * before.excess(holeMillis));
    if (many || facts.matters(harm * (double) holeMillis)) {
      long unseen =
          overMaxDelay ? subject.newcomersAmong(before.rowsIn(holeMillis, facts.epochMillis())) : 0;
      findings.interrupt(
          new Interruption(hole, facts.heldThrough(), subject.phonesOf(before), unseen));
    } else if (overMaxDelay || before.clearlyBroken(holeMillis, silenceMillis)) {
      findings.suspect(hole, subject.phonesOf(before));
    }
  }

  /**
   * The weight of a short hole's time, from 0 to 1. It makes the hole matter once the vital rows
   * that were due in it are as many as the phones that an area may lack.
   */
  private double harm(Rhythm rhythm) {
    EpochFacts facts = subject.facts();
    double vital =
        subject.before().marks().vitalShare()
            * rhythm.rowsIn(facts.rules().carryMillis(), facts.epochMillis());
    return Math.min(
        1,
        vital / Math.max(1, subject.phonesOf(rhythm)) * Subject.SLACK / Completeness.MOST_MISSING);
  }

  /** Judges the silence at the epoch's end. It leaves no trace if a backlog then fills it. */
  void judgeSilence(Rhythm rhythm, int part, boolean whole) {
    EpochFacts facts = subject.facts();
    Failure silent = new Failure(SourceRule.SILENT, part, Double.NaN);
    if (pastMaxDelay(rhythm.arrivalMillis()) && (whole || judgedAlone(rhythm))) {
      findings.fail(silent);
    }
    // A phone that was due after the middle, and reports once a carry, still stands.
    long harmless = facts.rules().carryMillis() < facts.epochMillis() ? 0 : facts.epochMillis() / 2;
    if (rhythm.overdue(facts.endMillis(), facts.epochMillis()) > harmless) {
      boolean flowing = rhythm.arrivalMillis() > facts.endMillis() - harmless;
      Failure cause = flowing ? new Failure(SourceRule.DELAYED, part, Double.NaN) : silent;
      findings.interrupt(new Interruption(cause, facts.epoch(), subject.phonesOf(rhythm), 0));
    }
  }

  boolean pastMaxDelay(long millis) {
    return subject.facts().endMillis() - millis > longestGap();
  }

  /** A source may send once an epoch, so a longer epoch than the usual adds to its max-delay. */
  private long longestGap() {
    return subject.limits().maxDelayMillis()
        + Math.max(0, subject.facts().epochMillis() - USUAL_EPOCH_MILLIS);
  }

  /** A part with few rows is silent by chance now and then, so it is judged with the rest. */
  private boolean judgedAlone(Rhythm rhythm) {
    return rhythm.tells(longestGap(), subject.facts().epochMillis());
  }
}
