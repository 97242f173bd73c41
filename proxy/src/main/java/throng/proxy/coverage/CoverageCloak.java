package throng.proxy.coverage;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;

/**
 * An epoch's coverage as storage may see it: its phones are held back like any count. A district
 * whose patches lost clearly different shares is listed in parts, so that a loss shows where it is.
 */
final class CoverageCloak {
  /** When patches are chosen, a missing phone weighs as much as so many others. */
  private static final int MISSING_WEIGHT = 4;

  /** And a patch with no other loss around it is still worth this much of one with the most. */
  private static final double LEAST_CONTRAST = 0.01;

  private static final int TILES_OF_QUARTER = 4;
  private static final int TILES_OF_DISTRICT = 16;

  private final Grid grid;
  private final TileNoise noise;
  private final Contrasts contrasts;
  private final Map<Integer, Phones> totals;

  /** The listed tiles, those that matter most first. */
  private final List<Piece> tiles;

  /** The listed quarters, and each district's rest. */
  private final List<Piece> others = new ArrayList<>();

  CoverageCloak(
      Grid grid, TileNoise noise, Map<Integer, Integer> present, Map<Integer, Double> missing) {
    this.grid = grid;
    this.noise = noise;
    contrasts = new Contrasts(grid);
    Map<Integer, Phones> left = ofMissing(missing);
    present.forEach((tile, phones) -> left.merge(tile, new Phones(phones, 0), Phones::plus));
    totals = sums(left, grid::district);
    tiles = take(left, Grid::tilePatch, 1, EpochCoverage.maxTiles(grid));
    others.addAll(
        take(left, grid::quarterPatch, TILES_OF_QUARTER, EpochCoverage.maxQuarters(grid)));
    addRests(sums(left, grid::district));
  }

  /** Whether some district shows missing phones. An epoch lists nothing otherwise. */
  static boolean shows(Grid grid, TileNoise noise, Map<Integer, Double> missing) {
    return sums(ofMissing(missing), grid::district).entrySet().stream()
        .anyMatch(each -> noise.shownMissing(each.getKey(), each.getValue().missing()) > 0);
  }

  /** The tiles that are listed, those that matter most first. */
  List<Integer> tiles() {
    return tiles.stream().map(piece -> piece.tile(grid)).toList();
  }

  List<District> byTiles() {
    return byCells(Set.of(), new TreeMap<>());
  }

  /** {@code cells} has the phones of the tiles that may be {@code split}. */
  List<District> byCells(Set<Integer> split, NavigableMap<Long, Phones> cells) {
    List<Piece> pieces = new ArrayList<>(others);
    List<Piece> whole = new ArrayList<>();
    tiles.forEach(piece -> (split.contains(piece.tile(grid)) ? whole : pieces).add(piece));
    pieces.addAll(new TileSplitter(grid, noise, cells).split(whole, contrasts));
    List<District> districts = new ArrayList<>();
    ListMultimap<Integer, Piece> byDistrict = Multimaps.index(pieces, Piece::district);
    for (int district : byDistrict.keySet()) {
      districts.addAll(shown(district, Parts.of(byDistrict.get(district))));
    }
    districts.removeIf(each -> each.present() + each.missing() == 0);
    return districts;
  }

  /**
   * No part is an exact sum: a piece that moved between two would show its phones, since their slow
   * noise would stay. Parts add up their pieces' noisy numbers, and the largest has what is left.
   */
  private List<District> shown(int district, List<List<Piece>> parts) {
    Phones total = totals.getOrDefault(district, Phones.NONE);
    double present = noise.shownPresent(district, total.present());
    double missing = noise.shownMissing(district, total.missing());
    List<List<Piece>> bySize =
        parts.stream().sorted(Comparator.comparingDouble(CoverageCloak::phones)).toList();
    List<District> shown = new ArrayList<>();
    for (List<Piece> part : bySize.subList(0, parts.size() - 1)) {
      double lost = part.stream().mapToDouble(Piece::ownMissing).sum();
      shown.add(shown(district, phones(part) - lost, lost, part));
      present -= phones(part) - lost;
      missing -= lost;
    }
    shown.add(shown(district, present, missing, bySize.get(parts.size() - 1)));
    return shown;
  }

  private District shown(int district, double present, double missing, List<Piece> part) {
    return new District(district, noise.orBlank(present), noise.orBlank(missing), patches(part));
  }

  private static double phones(List<Piece> part) {
    return part.stream().mapToDouble(Piece::noisyAll).sum();
  }

  private void addRests(Map<Integer, Phones> rests) {
    // Whether a rest has any phone must change nothing.
    Stream.concat(tiles.stream(), others.stream())
        .forEach(piece -> rests.putIfAbsent(piece.district(), Phones.NONE));
    rests.forEach(
        (district, phones) -> {
          double all =
              Math.max(
                  1 + Parts.DEVIATIONS * noise.sd(), noise.phonesOfRest(district, phones.all()));
          double missing = noise.missingOfRest(district, phones.missing());
          Piece rest = new Piece(district, null, all, missing, noise.sd());
          others.add(rest);
          contrasts.add(rest, TILES_OF_DISTRICT);
        });
  }

  /** The patches that matter most, of those that are so many tiles wide. Removes their tiles. */
  private List<Piece> take(
      Map<Integer, Phones> left, IntUnaryOperator patchOfTile, int width, int most) {
    List<Piece> shown = new ArrayList<>();
    new TreeMap<>(sums(left, patchOfTile))
        .forEach(
            (patch, phones) -> {
              int all = noise.shownPatch(patch, phones.all());
              if (all > 0) {
                int district = grid.district(Grid.tileOfPatch(patch));
                double missing = noise.missingOfPatch(patch, phones.missing());
                shown.add(new Piece(district, new Patch(patch, all), all, missing, noise.sd()));
              }
            });
    List<Piece> pooled = width == 1 ? Neighbours.pool(grid, shown) : shown;
    pooled.forEach(piece -> contrasts.add(piece, width));
    List<Piece> first =
        pooled.stream()
            .map(piece -> Map.entry(piece, rank(piece)))
            .sorted(Map.Entry.<Piece, Double>comparingByValue().reversed())
            .limit(most)
            .map(Map.Entry::getKey)
            .toList();
    Set<Long> taken = patches(first).stream().map(Patch::patch).collect(Collectors.toSet());
    left.keySet().removeIf(tile -> taken.contains((long) patchOfTile.applyAsInt(tile)));
    return first;
  }

  private double rank(Piece piece) {
    return (piece.noisyAll() + MISSING_WEIGHT * piece.noisyMissing())
        * (LEAST_CONTRAST + contrasts.around(piece));
  }

  private static Map<Integer, Phones> ofMissing(Map<Integer, Double> missing) {
    return new HashMap<>(Maps.transformValues(missing, phones -> new Phones(0, phones)));
  }

  private static List<Patch> patches(List<Piece> pieces) {
    return pieces.stream().flatMap(piece -> Stream.ofNullable(piece.patch())).toList();
  }

  private static Map<Integer, Phones> sums(Map<Integer, Phones> tiles, IntUnaryOperator keyOfTile) {
    Map<Integer, Phones> sums = new HashMap<>();
    tiles.forEach((tile, phones) -> sums.merge(keyOfTile.applyAsInt(tile), phones, Phones::plus));
    return sums;
  }
}
