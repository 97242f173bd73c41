package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;
import throng.proxy.sources.Shortfall.Served;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.PlotCounts;

/** Sums a {@link Shortfall} over its sources, and lists the patches that it touches. */
final class CompletenessBuilder {
  private final Shortfall shortfall;
  private final Patches patches;
  private final Completeness plain;

  /** Summed only if some tile has a loss. */
  private final Supplier<PlotCounts> counted;

  private final PlotCounts found;
  private final Map<PatchId, Double> present;

  /** In place of {@link Completeness#reached}, where one share would not hold everywhere. */
  private final Map<PatchId, Double> unreached;

  private final int reached;
  private final double admitted;
  private final List<Loss> losses;
  private final Map<PatchId, Double> lapsed = new HashMap<>();
  private final Map<PatchId, Double> missing = new HashMap<>();
  private final Map<PatchId, Double> hidden = new HashMap<>();
  private final Map<PatchId, State> states = new HashMap<>();

  /** {@code plain} is what holds everywhere. */
  CompletenessBuilder(
      Shortfall shortfall,
      Patches patches,
      Completeness plain,
      List<PlotCounts> counted,
      PatchSums byPatch,
      long stored) {
    this.shortfall = shortfall;
    this.patches = patches;
    this.plain = plain;
    this.counted = Suppliers.memoize(() -> PlotCounts.sum(counted));
    present = patches.hold(Counted.PRESENT, Shortfall.ALL_SOURCES, byPatch).shown();
    present.put(Patches.WHOLE, (double) stored);
    unreached = shortfall.refill.ifUneven(present);
    reached = unreached.isEmpty() ? plain.reached() : Completeness.WHOLE;
    admitted = (double) plain.admitted() * reached / Completeness.WHOLE / Completeness.WHOLE;
    losses = shortfall.losses.stream().map(loss -> loss.placed(patches, this::unshed)).toList();
    found = PlotCounts.sum(losses.stream().map(Loss::plots).toList());
  }

  Completeness build(Layer lapses) {
    lapsed.putAll(patches.spreadAll(lapses, present));
    unreached.forEach(this::add);
    addLosses();
    if (shortfall.facts.keepsTrends()) {
      hidden.putAll(patches.hiddenBeside(missing, present));
      hidden.keySet().removeAll(shortfall.unplaced.shown().keySet());
    }
    addRefusedAndUnplaced();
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
        list(PatchLevel.TILE));
  }

  private void addLosses() {
    if (shortfall.unlocated > 0) {
      add(Patches.WHOLE, admitted * shortfall.unlocated);
    }
    MissingPhones.of(losses, patches, present, this::unshed)
        .forEach((key, phones) -> add(key, admitted * phones));
  }

  /** The sources' phones in a patch, as if none were shed. */
  private double unshed(PatchId key) {
    // The stored total also has the phones on excluded ground, which no baseline has.
    if (key.equals(Patches.WHOLE)) {
      return shortfall.phones;
    }
    return (present.getOrDefault(key, 0.0)
            + shortfall.unplaced.of(key)
            + unreached.getOrDefault(key, 0.0))
        / Math.max(admitted, 1.0 / Completeness.WHOLE);
  }

  private void addRefusedAndUnplaced() {
    Map<PatchId, Double> out = new HashMap<>(patches.spread(shortfall.unplaced, present));
    double placed = Math.max(1, present.getOrDefault(Patches.WHOLE, 0.0) - shortfall.nowhere);
    if (shortfall.nowhere > 0) {
      present.forEach(
          (key, phones) -> out.merge(key, phones * shortfall.nowhere / placed, Double::sum));
      if (placed <= patches.noise().floor()) {
        shortfall.served.add(new Served(Set.of(Patches.WHOLE), State.UNKNOWN));
      }
    }
    // The service area's own count has the phones with no position.
    out.remove(Patches.WHOLE);
    patches
        .spread(shortfall.refused, present)
        .forEach((key, phones) -> out.merge(key, phones, Double::sum));
    if (matters(out) || !missing.isEmpty()) {
      out.forEach(this::add);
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
        (int) Math.round(Patch.FULL_SPREAD * Math.min(1, spread(key))),
        requireNonNull(states.get(key)));
  }

  private boolean numbered() {
    return !missing.isEmpty() || !lapsed.isEmpty();
  }

  /** How much a tile's loss differs within it. Several causes add up, at worst. */
  private double spread(PatchId key) {
    if (key.level() != PatchLevel.TILE
        || !present.containsKey(key)
        || missing.getOrDefault(key, 0.0) < patches.noise().floor()) {
      return 0;
    }
    double[] here = patches.plots(Counted.PRESENT, Shortfall.ALL_SOURCES, counted.get(), key);
    double[] absent = patches.plots(Counted.ABSENT, Shortfall.ALL_SOURCES, found, key);
    return Spread.of(absent, here, patches.noise())
        + (unreached.isEmpty() ? 0 : shortfall.refill.spread(key, here))
        + losses.stream()
            .mapToDouble(loss -> loss.share() * loss.spreads().getOrDefault(key, 0.0))
            .sum();
  }
}
