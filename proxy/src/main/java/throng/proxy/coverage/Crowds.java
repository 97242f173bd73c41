package throng.proxy.coverage;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import throng.model.Grid;
import throng.model.Rules;
import throng.proxy.decisions.Ground;

/**
 * Finds the crowds that are worth remembering: those of tiles, and of quarters whose other tiles
 * make one together. It takes numbers that have been held back already.
 */
final class Crowds {
  /** A crowd is so many times k. */
  private static final int CROWD = 20;

  private Crowds() {}

  static SortedMap<Ground, Integer> ofTiles(Grid grid, Rules rules, Map<Integer, Integer> tiles) {
    Map<Integer, Integer> patches = new HashMap<>();
    tiles.forEach(
        (tile, phones) ->
            patches.merge(
                isCrowd(phones, rules) ? Grid.tilePatch(tile) : grid.quarterPatch(tile),
                phones,
                Integer::sum));
    return ofPatches(grid, rules, patches);
  }

  static SortedMap<Ground, Integer> ofPatches(
      Grid grid, Rules rules, Map<Integer, Integer> patches) {
    return byGround(grid, Maps.filterValues(patches, phones -> isCrowd(phones, rules)));
  }

  /** A quarter's patch leaves the listed tiles out, and its ground has their phones too. */
  static SortedMap<Ground, Integer> byGround(Grid grid, Map<Integer, Integer> patches) {
    Map<Integer, Integer> whole = new HashMap<>(patches);
    patches.forEach(
        (patch, phones) -> {
          int quarter = grid.quarterPatch(Grid.tileOfPatch(patch));
          if (quarter != patch) {
            whole.computeIfPresent(quarter, (same, rest) -> rest + phones);
          }
        });
    SortedMap<Ground, Integer> crowds = new TreeMap<>();
    whole.forEach((patch, phones) -> crowds.merge(Ground.of(grid, patch), phones, Math::max));
    return crowds;
  }

  private static boolean isCrowd(long phones, Rules rules) {
    return phones >= (long) CROWD * rules.k();
  }
}
