package throng.proxy.sources;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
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
import throng.proxy.sources.SourceNoise.Kind;
import throng.proxy.wire.TileCounts;

/**
 * The fixed tree of patches that {@link throng.model.Completeness} is stated on, and the counts of
 * one epoch on it. A patch's count includes its children's, and has its own noise.
 */
public record Patches(Grid grid, SourceNoise noise) {
  static final Key WHOLE = new Key(Level.WHOLE, 0);

  private static final double DEVIATIONS = 3;

  /** From the finest up. */
  public enum Level {
    TILE,
    SQUARE,
    DISTRICT,
    WHOLE
  }

  /** A patch. A square goes by its south-west tile. */
  public record Key(Level level, int id) {}

  static Key tile(int tile) {
    return new Key(Level.TILE, tile);
  }

  Key parent(Key key) {
    return switch (key.level) {
      case TILE -> new Key(Level.SQUARE, Grid.tileOfPatch(grid.quarterPatch(key.id)));
      case SQUARE -> new Key(Level.DISTRICT, grid.district(key.id));
      case DISTRICT, WHOLE -> WHOLE;
    };
  }

  /** A patch, then each that holds it. */
  Stream<Key> upFrom(Key key) {
    return key.equals(WHOLE) ? Stream.of(key) : Stream.concat(Stream.of(key), upFrom(parent(key)));
  }

  /** Whether a patch lies in one of some others. */
  boolean within(Key key, Set<Key> others) {
    return upFrom(key).anyMatch(others::contains);
  }

  ImmutableListMultimap<Key, Key> byParent(Collection<Key> keys) {
    return Multimaps.index(
        keys.stream().filter(key -> !key.equals(WHOLE)).iterator(), this::parent);
  }

  Box box(Key key) {
    return switch (key.level) {
      case TILE -> grid.servedTileBox(key.id);
      case SQUARE -> grid.patchBox(grid.quarterPatch(key.id));
      case DISTRICT -> grid.districtBox(key.id);
      case WHOLE -> grid.extent();
    };
  }

  /**
   * The patches that have the ground of one of another service area, each with its share of that.
   */
  Map<Key, Double> moved(Key key, Patches from) {
    Box old = from.box(key);
    double west = grid.x(from.grid.longitude(old.west()));
    double east = grid.x(from.grid.longitude(old.east()));
    double south = grid.y(from.grid.latitude(old.south()));
    double north = grid.y(from.grid.latitude(old.north()));
    Map<Key, Double> shares = new HashMap<>();
    // A tile at the edge has a strip joined to it, which a wider area gives to the next.
    for (double x : new double[] {west + 1, east - 1}) {
      for (double y : new double[] {south + 1, north - 1}) {
        Key now =
            upFrom(tile(grid.nearestTile(x, y)))
                .filter(each -> each.level == key.level)
                .findFirst()
                .orElseThrow();
        Box box = box(now);
        double width = Math.min(east, box.east()) - Math.max(west, box.west());
        double height = Math.min(north, box.north()) - Math.max(south, box.south());
        shares.put(now, Math.max(1, width) * Math.max(1, height) / (east - west) / (north - south));
      }
    }
    return shares;
  }

  /** Exact sums. Phones that are in no tile are only in the whole. */
  Map<Key, Double> sum(TileCounts counts) {
    Map<Key, Double> sums = new HashMap<>();
    for (int i = 0; i < counts.tiles().length; i++) {
      add(sums, counts.tiles()[i], counts.counts()[i]);
    }
    return sums;
  }

  void add(Map<Key, Double> sums, int tile, double phones) {
    upFrom(tile == TileCounts.NO_TILE ? WHOLE : tile(tile))
        .forEach(key -> sums.merge(key, phones, Double::sum));
  }

  /** Held back. A patch is left out if it does not show, or its parent does not. */
  Layer hold(Kind kind, int source, Map<Key, Double> exact) {
    ToDoubleFunction<Key> noisy =
        key -> noise.noisyIn(kind, source, key.level, ground(key), exact.getOrDefault(key, 0.0));
    Map<Key, Double> shown = new HashMap<>();
    exact.forEach(
        (key, count) -> {
          double phones = noisy.applyAsDouble(key);
          if (noise.shows(count, phones)) {
            shown.put(key, phones);
          }
        });
    Set<Key> all = Set.copyOf(shown.keySet());
    shown.keySet().removeIf(key -> !upFrom(key).allMatch(all::contains));
    return new Layer(shown, noisy);
  }

  /**
   * The ground that some held-back phones are on: each tile that shows, and each larger patch that
   * has more of them than its smaller ones account for.
   */
  Set<Key> footprint(Map<Key, Double> shown) {
    Set<Key> found = new HashSet<>();
    cover(WHOLE, shown, byParent(shown.keySet()), found);
    return found;
  }

  /**
   * Adds the patches in which some phones were too few to show, by sharing out what their parents
   * have beyond their other children. {@code present} says where people are.
   */
  Map<Key, Double> spread(Layer layer, Map<Key, Double> present) {
    Map<Key, Double> shown = layer.shown();
    Map<Key, Double> all = new HashMap<>(shown);
    ImmutableListMultimap<Key, Key> listed = byParent(shown.keySet());
    ImmutableListMultimap<Key, Key> peopled = byParent(present.keySet());
    for (Level level : new Level[] {Level.WHOLE, Level.DISTRICT, Level.SQUARE}) {
      for (Key key : all.keySet().stream().filter(each -> each.level == level).toList()) {
        double rest = all.getOrDefault(key, 0.0) - total(listed.get(key), shown);
        if (!shown.containsKey(key) || beyondNoise(rest, listed.get(key).size())) {
          List<Key> blank =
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
  private double refine(Layer layer, Key key, double guess) {
    double sd = noise.patchSd();
    double capped = Math.min(guess, noise.floor() + sd);
    if (layer.faint() == null || capped <= 0) {
      return Math.max(0, capped);
    }
    double trust = capped * capped / (capped * capped + sd * sd);
    return Math.max(0, capped + trust * (layer.faint().applyAsDouble(key) - capped));
  }

  /** The phones that the footprint has within a patch, as a sum of so many noisy counts. */
  private record Covered(double phones, int terms) {}

  private Covered cover(
      Key key, Map<Key, Double> shown, ImmutableListMultimap<Key, Key> children, Set<Key> found) {
    double phones = 0;
    int terms = 0;
    for (Key child : children.get(key)) {
      Covered some = cover(child, shown, children, found);
      phones += some.phones;
      terms += some.terms;
    }
    double own = shown.getOrDefault(key, 0.0);
    if (key.level == Level.TILE || beyondNoise(own - phones, terms)) {
      found.add(key);
      return new Covered(own, 1);
    }
    return new Covered(phones, terms);
  }

  /** Whether a count less so many others stands for phones. */
  private boolean beyondNoise(double difference, int others) {
    return difference
        > Math.max(noise.floor(), DEVIATIONS * noise.patchSd() * Math.sqrt(1 + others));
  }

  private static double total(Collection<Key> keys, Map<Key, Double> counts) {
    return keys.stream().mapToDouble(key -> counts.getOrDefault(key, 0.0)).sum();
  }

  private long ground(Key key) {
    return switch (key.level) {
      case TILE, SQUARE -> grid.globalTile(key.id);
      case DISTRICT -> grid.globalDistrict(key.id);
      case WHOLE -> 0;
    };
  }
}
