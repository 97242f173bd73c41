package throng.proxy.sources;

import com.google.common.collect.Maps;
import com.google.common.primitives.Doubles;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Account;
import throng.client.wire.Shedding;
import throng.model.SourceRule;
import throng.proxy.sources.Declarations.Declared;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Shares.Share;
import throng.proxy.wire.PlotCounts;

/**
 * An estimate of the phones that an incomplete source lacks, as if none were shed. They are a share
 * of one layer, and all of another.
 *
 * @param own its phones, when it was complete
 * @param everybody the phones of all sources, then
 * @param found missing phones that the tables know the last places of
 * @param spreads how unevenly its own lay within each tile, then
 * @param plots where within their tiles the found ones were, exactly
 * @param trace what the tables know of it, until it is {@link #placed}
 * @param moved its phones that other sources have taken since
 */
record Loss(
    double share,
    Layer own,
    Map<PatchId, Double> everybody,
    Layer found,
    Map<PatchId, Double> spreads,
    PlotCounts plots,
    @Nullable Trace trace,
    double moved) {
  /** Until then, missing phones are still about where they last were. */
  private static final long FRESH_MILLIS = 180_000;

  /** By then, people's own coming and going outweighs what is left of a source. */
  private static final long PARTIAL_MILLIS = 15 * 60_000;

  /** Within this share, two counts of a source agree. */
  private static final double TOLERANCE = 0.02;

  private static final double DEVIATIONS = 2.5;

  private static final Loss NONE =
      new Loss(0, Layer.NONE, Map.of(), Layer.NONE, Map.of(), PlotCounts.NONE, null, 0);

  /**
   * Nothing if the loss can't be told.
   *
   * @param others the phones that all other sources have now, as if none were shed
   */
  static Optional<Loss> of(Subject subject, SourceState state, Patches patches, double others) {
    Baseline then = state.baseline();
    EpochFacts facts = subject.facts();
    if (then == null || !comparable(subject, state, then)) {
      return Optional.empty();
    }
    double lost = then.phones() - then.moved() - state.phones();
    // A new neighbour's phones make up the number, but are not those that are missing.
    if (state.parts().stream().anyMatch(part -> part.handover() != null)
        && new SourceGround(subject).emptied() > 2 * Math.max(0, lost)) {
      return Optional.empty();
    }
    if (lost <= 0) {
      return Optional.of(NONE);
    }
    // Shedding leaves a noisier count, and shrinks any error of the coverage by as much.
    double slack =
        (patches.noise().floor() + TOLERANCE * (double) then.phones()) / facts.admittedShare();
    // Phones that its faults can't account for have switched off, and nobody knows how many more.
    if (then.shares() == null || lost - (double) then.mostLost() > slack) {
      return Optional.empty();
    }
    Map<PatchId, Double> taken = then.shares().on(patches, facts, Share::own);
    Map<PatchId, Double> beside = then.shares().on(patches, facts, Share::others);
    double gained = others - beside.getOrDefault(Patches.WHOLE, 0.0) - then.moved();
    if (!then.traced() && lost > patches.noise().floor() && gained > lost / 2) {
      // Its phones may be coming through another source, and no table can tell.
      return Optional.empty();
    }
    double growth =
        then.phones() / Math.max(1, taken.getOrDefault(Patches.WHOLE, (double) then.phones()));
    Map<PatchId, Double> own =
        new HashMap<>(Maps.transformValues(taken, phones -> phones * growth));
    own.put(Patches.WHOLE, (double) then.phones());
    Map<PatchId, Double> everybody = new HashMap<>(own);
    beside.forEach((key, phones) -> everybody.merge(key, phones * growth, Double::sum));
    Loss even =
        new Loss(
            lost / Math.max(1, then.phones()),
            new Layer(own, null),
            everybody,
            Layer.NONE,
            then.shares().on(patches, facts, Share::spread),
            PlotCounts.NONE,
            null,
            lost > slack ? (double) Math.max(0, then.moved()) : 0);
    boolean fresh = facts.millisSince(then.epoch()) <= FRESH_MILLIS;
    if (!then.traced()) {
      if (then.lastSeen() == null || !canBeLocated(state)) {
        return Optional.of(even);
      }
      Layer seen = new Layer(then.lastSeen().on(patches, facts, Share::own), null);
      boolean all = state.phones() == 0 && lost - seen.of(Patches.WHOLE) <= slack;
      return Optional.of(
          all
              ? even.with(new Trace(seen, PlotCounts.NONE, false))
              : state.phones() == 0 ? even.withStrayed(seen) : even);
    }
    // Under shedding the tables have a fair sample of them, of a size between these two.
    Layer sample = subject.absent(patches);
    Layer absent =
        sample.times(
            Doubles.constrainToRange(
                lost / Math.max(1, sample.of(Patches.WHOLE)),
                (double) Shedding.ALL / Math.max(1, facts.admitted()),
                (double) Shedding.ALL
                    / Math.max(1, Math.min(facts.admitted(), then.leastAdmitted()))));
    // Phones that are neither counted nor absent have said that they left, rightly or not.
    double unaccounted = lost - absent.of(Patches.WHOLE);
    return unaccounted > slack
        ? Optional.empty()
        : Optional.of(even.with(new Trace(absent, subject.count().absent(), fresh)));
  }

  /** Whether the tables still have a source's missing phones, or its shares say where they are. */
  static boolean canBeLocated(SourceState state) {
    Baseline then = state.baseline();
    return then != null && (state.phones() == 0 || then.traced() || then.even());
  }

  boolean isEmpty() {
    return share == 0 && found.isEmpty();
  }

  /** Whether the difference between the source's phones then and now is what it lacks. */
  private static boolean comparable(Subject subject, SourceState state, Baseline then) {
    EpochFacts facts = subject.facts();
    if (state.phones() == 0) {
      return true;
    }
    if (state.fails(SourceRule.CARRY_TOO_SHORT)
        || state.fails(SourceRule.FALLEN)
        || facts.millisSince(then.epoch()) > PARTIAL_MILLIS) {
      return false;
    }
    // Phones that run out after a brief loss of rows may just as well be a crowd that has left.
    Interruption interruption = state.interruption();
    if (interruption != null
        && then.mostLost() < Long.MAX_VALUE
        && state.failures().stream().anyMatch(interruption::onlySuspects)) {
      return false;
    }
    // A surge that is shed loses nobody else, though its phones are new.
    if (facts.shed()
        && !state.failing()
        && facts.epoch() - then.epoch() <= facts.carryEpochs() + 1) {
      return true;
    }
    // A surge's phones may have left as fast as they came, and the fault hides whether they did.
    Fall.Usual usual = state.marks().usual();
    if (usual != null
        && (then.leastAdmitted() < Shedding.ALL || then.wasEbbing())
        && then.mostLost() == Long.MAX_VALUE
        && (1 - Fall.LARGE) * (double) then.phones() > usual.counted()) {
      return false;
    }
    if (hasExtraBadRows(subject, then)) {
      return false;
    }
    double left = (double) (state.phones() + then.moved()) / Math.max(1, then.phones());
    boolean grown = (left - 1 - TOLERANCE) * then.phones() > subject.noise().floor();
    // Refused rows that no loss accounts for are copies, or of phones that were never counted.
    long fewest = Math.min(state.phones(), subject.before().phones()) + then.moved();
    boolean unexplained =
        state.marks().refusingSince() < facts.epoch() - facts.carryEpochs()
            && subject.declared().refusedShare()
                > 1 - (double) fewest / Math.max(1, then.phones()) + TOLERANCE;
    boolean neverFixed = subject.fixlessShare() > Math.max(0, 1 - left) + TOLERANCE;
    return !grown && !unexplained && !neverFixed;
  }

  /** Bad rows that come on top of the usual ones are copies, or of phones that were not counted. */
  private static boolean hasExtraBadRows(Subject subject, Baseline then) {
    Baseline.Flow flow = then.flow();
    // After a pause they may be its backlog.
    if (flow == null || then.mostLost() == Long.MAX_VALUE) {
      return false;
    }
    double rows = (double) subject.received();
    double bad =
        subject.declared().refusedShare() * rows
            + (double) Declared.sum(subject.declared().all(), Account::delayed);
    double more = rows - (double) flow.mostRows();
    return bad > TOLERANCE * rows
        && more > Math.max(bad / 2, DEVIATIONS * Math.sqrt(rows) - bad / 2);
  }

  /**
   * Goes by where the phones ran out, if that was lately, or if their loss is clearly uneven. An
   * even one is otherwise better told by shares, which stay right as crowds move.
   *
   * @param now all that a patch has of the sources' phones
   */
  Loss placed(Patches patches, ToDoubleFunction<PatchId> now) {
    if (trace == null) {
      return this;
    }
    Layer where = trace.missing(this, patches, now);
    return trace.fresh() || Trace.isUneven(where, this, patches)
        ? new Loss(0, own, everybody, where, Map.of(), trace.plots(), null, moved)
        : withStrayed(where);
  }

  private Loss with(Trace known) {
    return new Loss(share, own, everybody, found, spreads, plots, known, moved);
  }

  /** Its shares lack the ground that its phones had come to since they were taken. */
  private Loss withStrayed(Layer where) {
    Map<PatchId, Double> strayed =
        Maps.filterKeys(where.shown(), key -> !own.shown().containsKey(key));
    return new Loss(
        share,
        own,
        everybody,
        new Layer(Map.copyOf(strayed), null),
        spreads,
        PlotCounts.NONE,
        null,
        moved);
  }
}
