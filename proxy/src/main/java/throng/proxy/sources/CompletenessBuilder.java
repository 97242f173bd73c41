package throng.proxy.sources;

import com.google.common.collect.Comparators;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.model.Completeness;
import throng.model.Completeness.Doubt;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Shortfall.Served;
import throng.proxy.wire.PlotCounts;

/** Sums a {@link Shortfall} over its sources, and lists the patches that it touches. */
final class CompletenessBuilder {
  private final Shortfall shortfall;
  private final Patches patches;
  private final Completeness plain;
  private final PatchSums present;
  private final PatchSums lapsed;
  private final PatchSums missing;
  private final int reached;
  private final PatchSums hidden;

  /** The patches that are stated, with their counted and missing phones. */
  private final PatchSums listed;

  private final Map<PatchId, State> states = new HashMap<>();
  private final Map<PatchId, Doubt> doubts = new HashMap<>();

  /** {@code plain} is what holds everywhere. */
  CompletenessBuilder(Shortfall shortfall, Completeness plain, Layer lapses) {
    this.shortfall = shortfall;
    this.plain = plain;
    patches = shortfall.patches;
    present = shortfall.grounds.held().shown().copy();
    present.put(Patches.WHOLE, (double) shortfall.facts.stored());
    // It takes the place of one share that is reached, where that would not hold everywhere.
    missing = shortfall.refill.ifUneven(present);
    reached = missing.isEmpty() ? plain.reached() : Completeness.WHOLE;
    lapsed = lapses.spreadAll(present);
    hidden = patches.empty();
    listed = patches.empty();
  }

  Completeness build() {
    addMissing();
    missing.forEach((key, phones) -> list(key));
    lapsed.forEach((key, phones) -> list(key));
    shortfall.served.stream()
        .filter(each -> each.state().compareTo(plain.whole().state()) > 0)
        .forEach(each -> each.ground().forEach(key -> list(key, each)));
    if (listed.isEmpty()) {
      return plain;
    }
    // A slight lack has no state, and so matters only beside a doubt.
    if (!doubts.isEmpty()) {
      shortfall.served.stream()
          .filter(each -> each.state() == State.COMPLETE && each.phones() > 0)
          .forEach(each -> each.ground().forEach(key -> list(key, each)));
    }
    // Whoever weighs a loss against the phones beside it needs their numbers too.
    if (numbered()) {
      present.those(key -> listed.has(key.parent())).forEach(this::list);
    }
    findStates();
    limit(PatchLevel.SQUARE, Completeness.MAX_SQUARES);
    limit(PatchLevel.TILE, Completeness.MAX_TILES);
    return new Completeness(
        plain.admitted(),
        reached,
        state(PatchLevel.WHOLE).get(0),
        state(PatchLevel.DISTRICT),
        state(PatchLevel.SQUARE),
        state(PatchLevel.TILE),
        true);
  }

  private void list(PatchId key, Served served) {
    list(key);
    if (served.phones() > 0) {
      long phones = Math.max(shortfall.facts.rules().k(), Math.round(served.phones()));
      doubts.merge(key, new Doubt(phones, served.state()), Doubt::plus);
    }
  }

  private void list(PatchId patch) {
    for (PatchId key = patch; !listed.has(key); key = key.parent()) {
      listed.put(key, present.of(key) + missing.of(key));
    }
  }

  private void addMissing() {
    PatchSums out = shortfall.unplaced.spread(present);
    double placed = Math.max(1, present.of(Patches.WHOLE) - shortfall.nowhere);
    if (shortfall.nowhere > 0) {
      present.forEach((key, phones) -> out.addTo(key, phones * shortfall.nowhere / placed));
      if (placed <= patches.noise().floor()) {
        shortfall.serve(Set.of(Patches.WHOLE), State.UNKNOWN);
      }
    }
    // The service area's own count has the phones with no position.
    out.remove(Patches.WHOLE);
    PatchSums absent = shortfall.absent.spread(present);
    // They are weighed against the phones that the tables have, which may be only a share.
    double share = (double) reached / Completeness.WHOLE;
    absent.forEach((key, phones) -> out.addTo(key, share * phones));
    if (shortfall.hidden > 0) {
      out.addTo(Patches.WHOLE, (double) shortfall.hidden);
    }
    if (!missing.isEmpty()
        || shortfall.served.stream().anyMatch(each -> each.state() == State.SHORT)
        || out.any(this::mayBeCrowded)
        || matters(out)) {
      out.forEach(missing::addTo);
      HiddenPhones.of(patches, shortfall.grounds.held(), present, absent)
          .forEach((key, phones) -> hidden.put(key, shortfall.unplaced.of(key) > 0 ? 0 : phones));
    }
  }

  /**
   * Whether they are too many in a patch, or in those of its parts that each have too few to show.
   */
  private boolean matters(PatchSums out) {
    PatchSums children = out.ofChildren((key, phones) -> 1);
    PatchSums theirOut = out.ofChildren((key, phones) -> phones);
    PatchSums theirPresent = present.ofChildren((key, phones) -> phones);
    return out.any(
        key -> {
          double rest = out.of(key) - theirOut.of(key);
          return tooMany(out.of(key), present.of(key))
              || (patches.beyondNoise(rest, children.of(key))
                  && tooMany(rest, present.of(key) - theirPresent.of(key)));
        });
  }

  private static boolean tooMany(double some, double others) {
    return some > Completeness.MOST_MISSING * (some + Math.max(0, others));
  }

  private void findStates() {
    for (Served each : shortfall.served) {
      if (each.phones() == 0) {
        each.ground().forEach(key -> worsen(key, each.state()));
      }
    }
    listed.forEach((key, phones) -> worsen(key, stateOf(key.parent())));
  }

  private void worsen(PatchId key, State state) {
    if (state != State.COMPLETE) {
      states.merge(key, state, State::worse);
    }
  }

  private State stateOf(PatchId key) {
    return states.getOrDefault(key, State.COMPLETE);
  }

  /** Leaves the smallest patches of a level to their parents' rest, with their state and doubt. */
  private void limit(PatchLevel level, int most) {
    List<PatchId> all = listed.at(level);
    if (all.size() <= most) {
      return;
    }
    Comparator<PatchId> order =
        Comparator.comparingDouble(listed::of).thenComparingInt(key -> -key.id());
    PatchSums kept = patches.empty();
    all.stream().collect(Comparators.greatest(most, order)).forEach(key -> kept.put(key, 1));
    listed.forEachUpwards(
        (key, phones) -> {
          PatchId judged = key.level().compareTo(level) < 0 ? key.parent() : key;
          if (judged.level() == level && !kept.has(judged)) {
            worsen(key.parent(), stateOf(key));
            doubts.merge(key.parent(), doubts.getOrDefault(key, Doubt.NONE), Doubt::plus);
            listed.remove(key);
          }
        });
  }

  private List<Patch> state(PatchLevel level) {
    List<PatchId> keys = listed.at(level);
    List<PatchId> measured = keys.stream().filter(this::hasSpread).toList();
    double[] found = patches.noise().forEach(measured, 2 * PlotCounts.COUNTS, this::spread);
    PatchSums spreads = patches.empty();
    for (int at = 0; at < found.length; at++) {
      spreads.put(measured.get(at), found[at]);
    }
    return keys.stream().map(key -> patch(key, spreads.of(key))).toList();
  }

  private Patch patch(PatchId key, double spread) {
    int hundredths = (int) Math.round(Patch.FULL_SPREAD * (hasUnplacedCrowd(key) ? 1 : spread));
    return new Patch(
        key.id(),
        numbered() ? Math.round(present.of(key)) + patches.noise().stated(hidden.of(key)) : 0,
        patches.noise().stated(missing.of(key)),
        patches.noise().stated(lapsed.of(key)),
        Math.max(mayBeCrowded(key) ? 1 : 0, hundredths),
        stateOf(key),
        doubts.getOrDefault(key, Doubt.NONE));
  }

  private boolean hasSpread(PatchId key) {
    return key.level() == PatchLevel.TILE
        && present.of(key) > 0
        && missing.of(key) >= patches.noise().floor();
  }

  /** How much a tile's loss differs within it. */
  private double spread(SourceNoise noise, PatchId key) {
    double loss = shortfall.absent.of(key) / present.of(key);
    double absent = loss == 0 ? 0 : Spread.of(shortfall.facts, patches, noise, key, loss);
    return Math.min(1, Math.hypot(absent, shortfall.refill.spread(key)));
  }

  private boolean numbered() {
    return !missing.isEmpty() || !lapsed.isEmpty() || !doubts.isEmpty();
  }

  /** Whether a tile's missing phones may all be in one small area, however few they are in it. */
  private boolean mayBeCrowded(PatchId key) {
    return (key.level() == PatchLevel.TILE && shortfall.senderLacks && shortfall.absent.of(key) > 0)
        || hasUnplacedCrowd(key);
  }

  /**
   * Whether a tile has far more than its share of the phones with no position, which have no plot.
   */
  private boolean hasUnplacedCrowd(PatchId key) {
    double evenly =
        shortfall.unplaced.of(Patches.WHOLE)
            * present.of(key)
            / Math.max(1, present.of(Patches.WHOLE));
    return key.level() == PatchLevel.TILE && shortfall.unplaced.of(key) > 2 * evenly;
  }
}
