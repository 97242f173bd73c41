package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Shortfall.Served;
import throng.proxy.sources.SourceNoise.Counted;

/** Sums a {@link Shortfall} over its sources, and lists the patches that it touches. */
final class CompletenessBuilder {
  private final Shortfall shortfall;
  private final Patches patches;
  private final Completeness plain;

  private final Map<PatchId, Double> present;

  /** In place of {@link Completeness#reached}, where one share would not hold everywhere. */
  private final Map<PatchId, Double> unreached;

  private final int reached;

  private final Map<PatchId, Double> lapsed = new HashMap<>();
  private final Map<PatchId, Double> missing = new HashMap<>();
  private final Map<PatchId, Double> hidden = new HashMap<>();
  private final Map<PatchId, State> states = new HashMap<>();

  /** {@code plain} is what holds everywhere. */
  CompletenessBuilder(Shortfall shortfall, Completeness plain) {
    this.shortfall = shortfall;
    this.plain = plain;
    patches = shortfall.patches;
    present =
        patches.hold(Counted.PRESENT, Shortfall.ALL_SOURCES, shortfall.grounds.present()).shown();
    present.put(Patches.WHOLE, (double) shortfall.facts.stored());
    unreached = shortfall.refill.ifUneven(present);
    reached = unreached.isEmpty() ? plain.reached() : Completeness.WHOLE;
  }

  Completeness build(Layer lapses) {
    lapsed.putAll(patches.spreadAll(lapses, present));
    unreached.forEach(this::add);
    addMissing();
    Set<PatchId> touched = new HashSet<>(Sets.union(missing.keySet(), lapsed.keySet()));
    shortfall.served.stream()
        .filter(each -> each.state().compareTo(plain.whole().state()) > 0)
        .forEach(each -> touched.addAll(each.ground()));
    if (touched.isEmpty()) {
      return plain;
    }
    Set<PatchId> parents = touched.stream().flatMap(patches::upFrom).collect(Collectors.toSet());
    Set<PatchId> listed = new HashSet<>(parents);
    // Whoever weighs a loss against the phones beside it needs their numbers too.
    if (numbered()) {
      present.keySet().stream()
          .filter(key -> parents.contains(patches.parent(key)))
          .forEach(listed::add);
    }
    listed.forEach(key -> states.put(key, stateOf(key)));
    limit(PatchLevel.SQUARE, Completeness.MAX_SQUARES);
    limit(PatchLevel.TILE, Completeness.MAX_TILES);
    return new Completeness(
        plain.admitted(),
        reached,
        patch(Patches.WHOLE),
        list(PatchLevel.DISTRICT),
        list(PatchLevel.SQUARE),
        list(PatchLevel.TILE),
        true);
  }

  private void addMissing() {
    Map<PatchId, Double> out = new HashMap<>(patches.spread(shortfall.unplaced, present));
    double placed = Math.max(1, present.getOrDefault(Patches.WHOLE, 0.0) - shortfall.nowhere);
    if (shortfall.nowhere > 0) {
      present.forEach(
          (key, phones) -> out.merge(key, phones * shortfall.nowhere / placed, Double::sum));
      if (placed <= patches.noise().floor()) {
        shortfall.serve(Set.of(Patches.WHOLE), State.UNKNOWN);
      }
    }
    // The service area's own count has the phones with no position.
    out.remove(Patches.WHOLE);
    Map<PatchId, Double> absent = patches.spread(shortfall.absent, present);
    // They are weighed against the phones that the tables have, which may be only a share.
    double share = (double) reached / Completeness.WHOLE;
    absent.forEach((key, phones) -> out.merge(key, share * phones, Double::sum));
    if (shortfall.hidden > 0) {
      out.merge(Patches.WHOLE, (double) shortfall.hidden, Double::sum);
    }
    if (matters(out)
        || !missing.isEmpty()
        || out.keySet().stream().anyMatch(this::mayBeCrowded)
        || shortfall.served.stream().anyMatch(each -> each.state() == State.SHORT)) {
      out.forEach(this::add);
      hidden.putAll(patches.hiddenBeside(absent, present));
      hidden.keySet().removeAll(shortfall.unplaced.shown().keySet());
    }
  }

  /**
   * Whether they are too many in a patch, or in those of its parts that each have too few to show.
   */
  private boolean matters(Map<PatchId, Double> out) {
    Map<PatchId, Double> restOut = rests(out);
    Map<PatchId, Double> restPresent = rests(present);
    ListMultimap<PatchId, PatchId> children = patches.byParent(out.keySet());
    return out.keySet().stream()
        .anyMatch(
            key ->
                tooMany(key, out, present)
                    || (patches.beyondNoise(
                            restOut.getOrDefault(key, 0.0), children.get(key).size())
                        && tooMany(key, restOut, restPresent)));
  }

  private static boolean tooMany(
      PatchId key, Map<PatchId, Double> out, Map<PatchId, Double> others) {
    double some = out.getOrDefault(key, 0.0);
    return some > Completeness.MOST_MISSING * (some + Math.max(0, others.getOrDefault(key, 0.0)));
  }

  /** What each patch has beyond its children. */
  private Map<PatchId, Double> rests(Map<PatchId, Double> phones) {
    Map<PatchId, Double> rests = new HashMap<>(phones);
    phones.forEach(
        (key, some) -> {
          if (!key.equals(Patches.WHOLE)) {
            rests.merge(patches.parent(key), -some, Double::sum);
          }
        });
    return rests;
  }

  private void add(PatchId key, double phones) {
    missing.merge(key, phones, Double::sum);
  }

  private State stateOf(PatchId key) {
    return shortfall.served.stream()
        .filter(each -> patches.within(key, each.ground()))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }

  /** Leaves the smallest patches of a level to their parents' rest, which takes on their state. */
  private void limit(PatchLevel level, int most) {
    Set<PatchId> smallest =
        states.keySet().stream()
            .filter(key -> key.level() == level)
            .map(key -> Map.entry(key, -phones(key)))
            .sorted(
                Map.Entry.<PatchId, Double>comparingByValue()
                    .thenComparingInt(each -> each.getKey().id()))
            .skip(most)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    for (PatchId key :
        Set.copyOf(Sets.filter(states.keySet(), each -> patches.within(each, smallest)))) {
      PatchId heir =
          patches
              .upFrom(key)
              .filter(each -> each.level().compareTo(level) > 0)
              .findFirst()
              .orElseThrow();
      states.merge(heir, requireNonNull(states.remove(key)), State::worse);
    }
  }

  private double phones(PatchId key) {
    return present.getOrDefault(key, 0.0) + missing.getOrDefault(key, 0.0);
  }

  private List<Patch> list(PatchLevel level) {
    return states.keySet().stream().filter(key -> key.level() == level).map(this::patch).toList();
  }

  private Patch patch(PatchId key) {
    return new Patch(
        key.id(),
        numbered()
            ? Math.round(present.getOrDefault(key, 0.0))
                + patches.noise().stated(hidden.getOrDefault(key, 0.0))
            : 0,
        patches.noise().stated(missing.getOrDefault(key, 0.0)),
        patches.noise().stated(lapsed.getOrDefault(key, 0.0)),
        Math.max(mayBeCrowded(key) ? 1 : 0, (int) Math.round(Patch.FULL_SPREAD * spread(key))),
        requireNonNull(states.get(key)));
  }

  /** How much a tile's loss differs within it. */
  private double spread(PatchId key) {
    double counted = present.getOrDefault(key, 0.0);
    if (hasUnplacedCrowd(key)) {
      return 1;
    } else if (key.level() != PatchLevel.TILE
        || counted == 0
        || missing.getOrDefault(key, 0.0) < patches.noise().floor()) {
      return 0;
    }
    double absent = Spread.of(shortfall.facts, patches, key, shortfall.absent.of(key) / counted);
    return Math.min(1, Math.hypot(absent, shortfall.refill.spread(key)));
  }

  private boolean numbered() {
    return !missing.isEmpty() || !lapsed.isEmpty();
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
            * present.getOrDefault(key, 0.0)
            / Math.max(1, present.getOrDefault(Patches.WHOLE, 0.0));
    return key.level() == PatchLevel.TILE && shortfall.unplaced.of(key) > 2 * evenly;
  }
}
