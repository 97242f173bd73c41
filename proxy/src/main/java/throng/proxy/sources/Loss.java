package throng.proxy.sources;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import throng.model.SourceRule;
import throng.model.SourceStatus.Failure;
import throng.proxy.sources.Patches.Key;
import throng.proxy.sources.Patches.Level;
import throng.proxy.sources.Shares.Share;

/**
 * An estimate of the phones that an incomplete source lacks, by patch, as if none were shed.
 *
 * @param everybody the phones of all sources, when this one was complete; none if the loss was
 *     found where it is, and not spread by shares
 */
record Loss(Map<Key, Double> missing, Map<Key, Double> everybody) {
  /** By then, people's own coming and going outweighs what is left of a source. */
  private static final long PARTIAL_MILLIS = 15 * 60_000;

  /** Within this share, two counts of a source agree. */
  private static final double TOLERANCE = 0.02;

  /** A loss is uneven from this share of the contrast that it would have if it took whole towns. */
  private static final double UNEVEN = 0.25;

  private static final double DEVIATIONS = 2.5;

  /**
   * Nothing if the loss can't be told.
   *
   * @param others the phones that all other sources have now, as if none were shed
   */
  static Optional<Loss> of(Subject subject, SourceState state, Patches patches, double others) {
    Baseline then = state.baseline();
    if (then == null || then.shares() == null || !comparable(subject, state, then)) {
      return Optional.empty();
    }
    Map<Key, Double> taken = then.shares().on(patches, subject.facts(), Share::own);
    double growth =
        then.phones() / Math.max(1, taken.getOrDefault(Patches.WHOLE, (double) then.phones()));
    Map<Key, Double> own = new HashMap<>(Maps.transformValues(taken, phones -> phones * growth));
    own.put(Patches.WHOLE, (double) then.phones());
    Map<Key, Double> everybody = new HashMap<>(own);
    Map<Key, Double> beside = then.shares().on(patches, subject.facts(), Share::others);
    beside.forEach((key, phones) -> everybody.merge(key, phones * growth, Double::sum));

    double lost = Math.max(0, then.phones() - then.moved() - state.phones());
    double gained = others - beside.getOrDefault(Patches.WHOLE, 0.0);
    if (!then.traced() && lost > patches.noise().floor() && gained > lost / 2) {
      // Its phones may be coming through another source, and no table can tell.
      return Optional.empty();
    }
    double share = lost / Math.max(1, then.phones());
    Map<Key, Double> even = Maps.transformValues(own, phones -> phones * share);
    Loss spread = new Loss(lost > 0 ? Map.copyOf(even) : Map.of(), everybody);
    return Optional.of(
        then.traced() && lost > 0 ? spread.locate(subject, patches, own, share) : spread);
  }

  /** Whether the difference between the source's phones then and now is what it lacks. */
  private static boolean comparable(Subject subject, SourceState state, Baseline then) {
    EpochFacts facts = subject.facts();
    if (state.phones() == 0) {
      return true;
    }
    double left = (double) state.phones() / Math.max(1, then.phones());
    boolean grown = state.phones() > (1 + TOLERANCE) * then.phones() + subject.noise().floor();
    // Refused rows that no loss accounts for are copies, or of phones that were never counted.
    boolean unexplained =
        facts.epoch() - then.epoch() > facts.carryEpochs()
            && state.fails(SourceRule.REFUSED)
            && subject.declared().refusedShare() > 1 - left + TOLERANCE;
    boolean unplaceable = !then.traced() && state.failures().stream().anyMatch(Loss::mayBeLocal);
    return !grown
        && !unexplained
        && !unplaceable
        && !state.fails(SourceRule.CARRY_TOO_SHORT)
        && facts.millisSince(then.epoch()) <= PARTIAL_MILLIS;
  }

  /** What the proxies lose, they lose by the phones' hashes, and so evenly. */
  private static boolean mayBeLocal(Failure failure) {
    return switch (failure.rule()) {
      case REFUSED, DELAYED, SILENT, HOLE, MIN_PHONES -> true;
      default -> false;
    };
  }

  /**
   * This even spread, unless the phones that ran out were clearly elsewhere. An even loss is better
   * told by shares, which stay right as crowds move.
   */
  private Loss locate(Subject subject, Patches patches, Map<Key, Double> own, double share) {
    Map<Key, Double> absent = subject.absent(patches);
    double lost = missing.getOrDefault(Patches.WHOLE, 0.0);
    // Those beyond the loss have switched off, as they do everywhere.
    double off =
        Math.max(0, absent.getOrDefault(Patches.WHOLE, 0.0) - lost)
            / Math.max(1, own.getOrDefault(Patches.WHOLE, 0.0));
    Map<Key, Double> found =
        new HashMap<>(
            Maps.transformEntries(
                absent, (key, phones) -> Math.max(0, phones - off * own.getOrDefault(key, 0.0))));
    found.put(Patches.WHOLE, lost);
    Map<Level, Double> excess = new HashMap<>();
    double noise = DEVIATIONS * patches.noise().patchSd();
    found.forEach(
        (key, phones) ->
            excess.merge(
                key.level(),
                Math.max(0, phones - missing.getOrDefault(key, 0.0) - noise),
                Double::sum));
    boolean uneven = excess.values().stream().anyMatch(each -> each > UNEVEN * lost * (1 - share));
    if (uneven && share < 1) {
      return new Loss(found, Map.of());
    }
    // Its shares lack the ground that its phones have come to since.
    found.putAll(missing);
    return new Loss(found, everybody);
  }
}
