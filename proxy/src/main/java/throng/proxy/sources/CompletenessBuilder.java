package throng.proxy.sources;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import throng.model.Completeness;
import throng.model.Completeness.Patch;
import throng.model.Completeness.State;
import throng.proxy.sources.Patches.Key;
import throng.proxy.sources.Patches.Level;
import throng.proxy.sources.Shortfall.Served;
import throng.proxy.sources.SourceNoise.Kind;
import throng.proxy.wire.TileCounts;

/** Sums a {@link Shortfall} over its sources, and lists the patches that it touches. */
final class CompletenessBuilder {
  /** A patch that has kept less of its phones says too little about how many it would have. */
  private static final double LEAST_LEFT = 0.1;

  private final Shortfall shortfall;
  private final Patches patches;
  private final Completeness plain;
  private final Map<Key, Double> present;
  private final Map<Key, Double> missing = new HashMap<>();
  private final Map<Key, State> states = new HashMap<>();

  /** {@code plain} is what holds everywhere. */
  CompletenessBuilder(
      Shortfall shortfall,
      Patches patches,
      Completeness plain,
      Map<Integer, Integer> tiles,
      long stored) {
    this.shortfall = shortfall;
    this.patches = patches;
    this.plain = plain;
    present =
        patches
            .hold(Kind.PRESENT, Shortfall.ALL_SOURCES, patches.sum(TileCounts.of(tiles)))
            .shown();
    present.put(Patches.WHOLE, (double) stored);
  }

  Completeness build() {
    addLosses();
    addRefusedAndUnplaced();
    Set<Key> touched = new HashSet<>(missing.keySet());
    shortfall.served.stream()
        .filter(each -> each.state().compareTo(plain.whole().state()) > 0)
        .forEach(each -> touched.addAll(each.ground()));
    if (touched.isEmpty()) {
      return plain;
    }
    Set<Key> parents = touched.stream().flatMap(patches::upFrom).collect(Collectors.toSet());
    Set<Key> listed = new HashSet<>(parents);
    // Whoever weighs a loss against the phones beside it needs their numbers too.
    if (!missing.isEmpty()) {
      present.keySet().stream()
          .filter(key -> parents.contains(patches.parent(key)))
          .forEach(listed::add);
    }
    listed.forEach(key -> states.put(key, stateOf(key)));
    limit(Level.SQUARE, Completeness.MAX_SQUARES);
    limit(Level.TILE, Completeness.MAX_TILES);
    return new Completeness(
        plain.admitted(),
        plain.reached(),
        patch(Patches.WHOLE),
        list(Level.DISTRICT),
        list(Level.SQUARE),
        list(Level.TILE));
  }

  /**
   * A loss was measured when the crowds were elsewhere. So where enough phones are left, the same
   * share of those that are there now is taken to be missing.
   */
  private void addLosses() {
    double admitted =
        (double) plain.admitted() * plain.reached() / Completeness.WHOLE / Completeness.WHOLE;
    Map<Key, Double> lost = new HashMap<>();
    Map<Key, Double> then = new HashMap<>();
    for (Loss loss : shortfall.losses) {
      patches
          .spread(loss.own(), present)
          .forEach((key, phones) -> lost.merge(key, loss.share() * phones, Double::sum));
      patches.spread(loss.found(), present).forEach((key, phones) -> add(key, admitted * phones));
      loss.everybody().forEach((key, phones) -> then.merge(key, phones, Math::max));
    }
    lost.forEach(
        (key, phones) -> {
          add(key, admitted * phones);
          double left = then.getOrDefault(key, 0.0) - phones;
          if (key.level() == Level.TILE
              && left > Math.max(LEAST_LEFT * (left + phones), 2 * patches.noise().floor())) {
            double now = present.getOrDefault(key, 0.0) + shortfall.unplaced.of(key);
            double change = phones * (now / left - admitted);
            patches.upFrom(key).forEach(each -> add(each, change));
          }
        });
  }

  private void addRefusedAndUnplaced() {
    Map<Key, Double> out = new HashMap<>(patches.spread(shortfall.unplaced, present));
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
    boolean matters =
        out.entrySet().stream()
            .anyMatch(
                each ->
                    each.getValue()
                        > Completeness.MOST_MISSING
                            * (each.getValue() + present.getOrDefault(each.getKey(), 0.0)));
    if (matters || !missing.isEmpty()) {
      out.forEach(this::add);
    }
  }

  private void add(Key key, double phones) {
    missing.merge(key, phones, Double::sum);
  }

  private State stateOf(Key key) {
    return shortfall.served.stream()
        .filter(each -> patches.within(key, each.ground()))
        .map(Served::state)
        .reduce(State.COMPLETE, State::worse);
  }

  /** Leaves the smallest patches of a level to their parents' rest, which takes on their state. */
  private void limit(Level level, int most) {
    Set<Key> smallest =
        states.keySet().stream()
            .filter(key -> key.level() == level)
            .sorted(Comparator.comparingDouble(this::phones).reversed().thenComparingInt(Key::id))
            .skip(most)
            .collect(Collectors.toSet());
    for (Key key :
        Set.copyOf(Sets.filter(states.keySet(), each -> patches.within(each, smallest)))) {
      Key heir =
          patches
              .upFrom(key)
              .filter(each -> each.level().compareTo(level) > 0)
              .findFirst()
              .orElseThrow();
      states.merge(heir, requireNonNull(states.remove(key)), State::worse);
    }
  }

  private double phones(Key key) {
    return present.getOrDefault(key, 0.0) + missing.getOrDefault(key, 0.0);
  }

  private List<Patch> list(Level level) {
    return states.keySet().stream().filter(key -> key.level() == level).map(this::patch).toList();
  }

  private Patch patch(Key key) {
    return new Patch(
        key.id(),
        missing.isEmpty() ? 0 : Math.round(present.getOrDefault(key, 0.0)),
        Math.round(Math.max(0, missing.getOrDefault(key, 0.0))),
        requireNonNull(states.get(key)));
  }
}
