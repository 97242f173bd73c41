package throng.proxy.sources;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import throng.model.Box;
import throng.model.Grid;
import throng.proxy.sources.SourceNoise.Counted;
import throng.proxy.wire.TileCounts;

/**
 * The fixed tree of patches that {@link throng.model.Completeness} is stated on, and the counts of
 * one epoch on it. A patch's count includes its children's, and has its own noise.
 */
public record Patches(Grid grid, SourceNoise noise) {
  static final PatchId WHOLE = new PatchId(PatchLevel.WHOLE, 0);

  private static final double DEVIATIONS = 3;

  /** From the finest up. */
  public enum PatchLevel {
    TILE,
    SQUARE,
    DISTRICT,
    WHOLE
  }

  /** A patch. A square goes by its south-west tile. */
  public record PatchId(PatchLevel level, int id) {}

  /** Phones that are in no tile are only in the whole. */
  static PatchId tile(int tile) {
    return tile == TileCounts.NO_TILE ? WHOLE : new PatchId(PatchLevel.TILE, tile);
  }

  PatchId parent(PatchId key) {
    return switch (key.level) {
      case TILE -> new PatchId(PatchLevel.SQUARE, Grid.tileOfPatch(grid.quarterPatch(key.id)));
      case SQUARE -> new PatchId(PatchLevel.DISTRICT, grid.district(key.id));
      case DISTRICT, WHOLE -> WHOLE;
    };
  }

  /** A patch, then each that holds it. */
  Stream<PatchId> upFrom(PatchId key) {
    return key.equals(WHOLE) ? Stream.of(key) : Stream.concat(Stream.of(key), upFrom(parent(key)));
  }

  /** Whether a patch lies in one of some others. */
  boolean within(PatchId key, Set<PatchId> others) {
    return others.contains(key) || (!key.equals(WHOLE) && within(parent(key), others));
  }

  ImmutableListMultimap<PatchId, PatchId> byParent(Collection<PatchId> keys) {
    return Multimaps.index(
        keys.stream().filter(key -> !key.equals(WHOLE)).iterator(), this::parent);
  }

  Box box(PatchId key) {
    return switch (key.level) {
      case TILE -> grid.servedTileBox(key.id);
      case SQUARE -> grid.patchBox(grid.quarterPatch(key.id));
      case DISTRICT -> grid.districtBox(key.id);
      case WHOLE -> grid.extent();
    };
  }

  /** Exact sums. */
  PatchSums sum(TileCounts counts) {
    return new PatchSums(grid, counts);
  }

  /** Each patch's count with its noise, which may leave it negative. */
  ToDoubleFunction<PatchId> noisy(Counted kind, int source, PatchSums exact) {
    return key -> noisy(kind, source, key, exact.of(key));
  }

  double noisy(Counted kind, int source, PatchId key, double exact) {
    return noise.noisyIn(kind, source, key.level, ground(key), exact);
  }

  /** Held back. A patch is left out if it does not show, or its parent does not. */
  Layer hold(Counted kind, int source, PatchSums exact) {
    ToDoubleFunction<PatchId> noisy = noisy(kind, source, exact);
    Map<PatchId, Double> shown = new HashMap<>();
    exact.forEach(
        (key, count) -> {
          double phones = noise.mayShow(count) ? noisy.applyAsDouble(key) : 0;
          if (phones >= noise.floor() && (key.equals(WHOLE) || shown.containsKey(parent(key)))) {
            shown.put(key, phones);
          }
        });
    return new Layer(shown, noisy);
  }

  /** Gives each patch at least the phones of those of its children that have enough to show. */
  void raiseParents(PatchSums sums) {
    for (PatchLevel level : List.of(PatchLevel.TILE, PatchLevel.SQUARE, PatchLevel.DISTRICT)) {
      Map<PatchId, Double> least = new HashMap<>();
      sums.forEach(
          (key, phones) -> {
            if (key.level == level && phones >= noise.floor() / 2) {
              least.merge(parent(key), phones, Double::sum);
            }
          });
      least.forEach((key, phones) -> sums.addTo(key, Math.max(0, phones - sums.of(key))));
    }
  }

  /**
   * The ground that some held-back phones are on: each tile that shows, and each larger patch that
   * has more of them than its smaller ones account for.
   */
  Set<PatchId> footprint(Map<PatchId, Double> shown) {
    return footprint(shown, 0);
  }

  /** The same, where each smaller patch may have been spared so many more than its share. */
  Set<PatchId> footprint(Map<PatchId, Double> shown, double spared) {
    Set<PatchId> found = new HashSet<>();
    cover(WHOLE, shown, spared, byParent(shown.keySet()), found);
    return found;
  }

  /**
   * Adds the patches in which some phones were too few to show, by sharing out what their parents
   * have beyond their other children. {@code present} says where people are.
   */
  Map<PatchId, Double> spread(Layer layer, Map<PatchId, Double> present) {
    return shareOut(layer, present, false);
  }

  /** As {@link #spread}, even where noise could explain the rest, so that no area has too few. */
  Map<PatchId, Double> spreadAll(Layer layer, Map<PatchId, Double> present) {
    return shareOut(layer, present, true);
  }

  private Map<PatchId, Double> shareOut(Layer layer, Map<PatchId, Double> present, boolean any) {
    if (layer.isEmpty()) {
      return Map.of();
    }
    Map<PatchId, Double> shown = layer.shown();
    Map<PatchId, Double> all = new HashMap<>(shown);
    ImmutableListMultimap<PatchId, PatchId> listed = byParent(shown.keySet());
    ImmutableListMultimap<PatchId, PatchId> peopled = byParent(present.keySet());
    for (PatchLevel level :
        new PatchLevel[] {PatchLevel.WHOLE, PatchLevel.DISTRICT, PatchLevel.SQUARE}) {
      for (PatchId key : all.keySet().stream().filter(each -> each.level == level).toList()) {
        double rest = all.getOrDefault(key, 0.0) - total(listed.get(key), shown);
        if (any || listed.get(key).isEmpty() || beyondNoise(rest, listed.get(key).size())) {
          List<PatchId> blank =
              peopled.get(key).stream().filter(each -> !shown.containsKey(each)).toList();
          double people =
              Math.max(
                  total(blank, present),
                  present.getOrDefault(key, 0.0) - total(listed.get(key), present));
          blank.forEach(
              each ->
                  all.put(
                      each, refine(layer, each, rest * present.getOrDefault(each, 0.0) / people)));
        }
      }
    }
    return all;
  }

  /**
   * The larger a guess is beside the noise, the more does the patch's own faint count correct it.
   */
  private double refine(Layer layer, PatchId key, double guess) {
    double sd = noise.patchSd();
    double capped = Math.min(guess, noise.floor() + sd);
    if (layer.faint() == null || capped <= 0) {
      return Math.max(0, capped);
    }
    double trust = capped * capped / (capped * capped + sd * sd);
    return Math.max(0, capped + trust * (layer.faint().applyAsDouble(key) - capped));
  }

  /**
   * Guesses the counted phones of patches that show only missing ones, if they may have lost the
   * same share as those beside them. Otherwise an even loss would seem to have taken all there, and
   * none in the rest of their parent. The guess is made from numbers that are stated anyway.
   */
  Map<PatchId, Double> hiddenBeside(Map<PatchId, Double> missing, Map<PatchId, Double> present) {
    Map<PatchId, Double> guesses = new HashMap<>();
    ImmutableListMultimap<PatchId, PatchId> peopled = byParent(present.keySet());
    ImmutableListMultimap<PatchId, PatchId> blank =
        byParent(Sets.difference(missing.keySet(), present.keySet()));
    for (PatchId parent : blank.keySet()) {
      double shown = total(peopled.get(parent), present);
      double left = shown / Math.max(1, total(peopled.get(parent), missing));
      List<PatchId> alike =
          blank.get(parent).stream()
              .filter(key -> left * missing.getOrDefault(key, 0.0) <= mostHidden())
              .toList();
      double rest = Math.max(0, present.getOrDefault(parent, 0.0) - shown);
      double each = Math.min(left, rest / Math.max(1, total(alike, missing)));
      alike.forEach(key -> guesses.put(key, each * missing.getOrDefault(key, 0.0)));
    }
    return guesses;
  }

  private double mostHidden() {
    return noise.floor() + DEVIATIONS * noise.patchSd();
  }

  /** The phones that the footprint has within a patch, as a sum of so many noisy counts. */
  private record Covered(double phones, int terms) {}

  private Covered cover(
      PatchId key,
      Map<PatchId, Double> shown,
      double spared,
      ImmutableListMultimap<PatchId, PatchId> children,
      Set<PatchId> found) {
    double phones = 0;
    int terms = 0;
    for (PatchId child : children.get(key)) {
      Covered some = cover(child, shown, spared, children, found);
      phones += some.phones;
      terms += some.terms;
    }
    double own = shown.getOrDefault(key, 0.0);
    if (key.level == PatchLevel.TILE || beyondNoise(own - phones - spared * terms, terms)) {
      found.add(key);
      return new Covered(own, 1);
    }
    return new Covered(phones, terms);
  }

  /** Whether a count less so many others stands for phones. */
  boolean beyondNoise(double difference, int others) {
    return difference
        > Math.max(noise.floor(), DEVIATIONS * noise.patchSd() * Math.sqrt(1 + others));
  }

  private static double total(Collection<PatchId> keys, Map<PatchId, Double> counts) {
    return keys.stream().mapToDouble(key -> counts.getOrDefault(key, 0.0)).sum();
  }

  long ground(PatchId key) {
    return switch (key.level) {
      case TILE, SQUARE -> grid.globalTile(key.id);
      case DISTRICT -> grid.globalDistrict(key.id);
      case WHOLE -> 0;
    };
  }
}
