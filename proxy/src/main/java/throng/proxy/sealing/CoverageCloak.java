package throng.proxy.sealing;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.EpochCoverage;
import throng.model.EpochCoverage.District;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;

/**
 * An epoch's coverage as storage may see it: its phones are held back like any count. A district
 * whose patches lost clearly different shares is listed in parts, so that a loss shows where it is.
 */
final class CoverageCloak {
  /** A district is cut in two so many times over, at most. */
  private static final int MAX_CUTS = 2;

  /** Parts whose missing shares differ by less are listed as one. */
  private static final double LEAST_DIFFERENCE = 0.02;

  /** A cut must stand out from the noise by so many deviations. */
  private static final double DEVIATIONS = 4;

  /** When patches are chosen, a missing phone weighs as much as so many others. */
  private static final int MISSING_WEIGHT = 4;

  private final Grid grid;
  private final TileNoise noise;

  /** Exact numbers, which never leave this class. */
  private record Phones(double present, double missing) {
    static final Phones NONE = new Phones(0, 0);

    Phones plus(Phones other) {
      return new Phones(present + other.present, missing + other.missing);
    }

    double all() {
      return present + missing;
    }
  }

  /** A listed patch, or the rest of a district. Every choice goes by its noisy numbers. */
  private record Piece(
      int district, @Nullable Patch patch, Phones exact, double noisyAll, double noisyMissing) {
    double share() {
      return noisyMissing / noisyAll;
    }

    double rank() {
      return noisyAll + MISSING_WEIGHT * noisyMissing;
    }
  }

  CoverageCloak(Grid grid, TileNoise noise) {
    this.grid = grid;
    this.noise = noise;
  }

  /** Lists nothing unless some district shows missing phones. */
  EpochCoverage apply(int admitted, Map<Integer, Integer> present, Map<Integer, Double> missing) {
    Map<Integer, Phones> tiles = new HashMap<>();
    missing.forEach((tile, phones) -> tiles.put(tile, new Phones(0, phones)));
    boolean shows =
        sums(tiles, grid::district).entrySet().stream()
            .anyMatch(each -> noise.shownMissing(each.getKey(), 0, each.getValue().missing) > 0);
    List<District> districts = new ArrayList<>();
    if (shows) {
      present.forEach((tile, phones) -> tiles.merge(tile, new Phones(phones, 0), Phones::plus));
      ListMultimap<Integer, Piece> pieces = Multimaps.index(pieces(tiles), Piece::district);
      for (int district : pieces.keySet()) {
        List<List<Piece>> parts =
            cut(
                pieces.get(district).stream()
                    .sorted(Comparator.comparingDouble(Piece::share))
                    .toList(),
                MAX_CUTS);
        for (int part = 0; part < parts.size(); part++) {
          districts.add(shown(district, part, parts.get(part)));
        }
      }
      districts.removeIf(each -> each.present() + each.missing() == 0);
    }
    return new EpochCoverage(admitted, EpochCoverage.WHOLE, districts);
  }

  private District shown(int district, int part, List<Piece> pieces) {
    Phones sum = pieces.stream().map(Piece::exact).reduce(Phones.NONE, Phones::plus);
    return new District(
        district,
        noise.shownPresent(district, part, sum.present),
        noise.shownMissing(district, part, sum.missing),
        patches(pieces));
  }

  /** The fullest tiles, then the quarters that are fullest without those, and each rest. */
  private List<Piece> pieces(Map<Integer, Phones> tiles) {
    Map<Integer, Phones> left = new HashMap<>(tiles);
    List<Piece> pieces = new ArrayList<>(takeFullest(left, Grid::tilePatch));
    pieces.addAll(takeFullest(left, grid::quarterPatch));
    Map<Integer, Phones> rests = sums(left, grid::district);
    // Whether a rest has any phone must change nothing.
    pieces.forEach(piece -> rests.putIfAbsent(piece.district, Phones.NONE));
    rests.forEach(
        (district, phones) ->
            pieces.add(
                new Piece(
                    district,
                    null,
                    phones,
                    Math.max(
                        1 + DEVIATIONS * noise.sd(), noise.phonesOfRest(district, phones.all())),
                    noise.missingOfRest(district, phones.missing))));
    return pieces;
  }

  /** Removes their tiles. */
  private List<Piece> takeFullest(Map<Integer, Phones> tiles, IntUnaryOperator patchOfTile) {
    List<Piece> shown = new ArrayList<>();
    new TreeMap<>(sums(tiles, patchOfTile))
        .forEach(
            (patch, phones) -> {
              int all = noise.shownPatch(patch, phones.all());
              if (all > 0) {
                int district = grid.district(Grid.tileOfPatch(patch));
                double missing = noise.missingOfPatch(patch, phones.missing);
                shown.add(new Piece(district, new Patch(patch, all), phones, all, missing));
              }
            });
    shown.sort(Comparator.comparingDouble(Piece::rank).reversed());
    List<Piece> fullest =
        shown.subList(0, Math.min(shown.size(), EpochCoverage.maxPatches(grid) / 2));
    Set<Integer> taken = patches(fullest).stream().map(Patch::patch).collect(Collectors.toSet());
    tiles.keySet().removeIf(tile -> taken.contains(patchOfTile.applyAsInt(tile)));
    return fullest;
  }

  private static List<Patch> patches(List<Piece> pieces) {
    return pieces.stream().flatMap(piece -> Stream.ofNullable(piece.patch)).toList();
  }

  /** Cuts pieces, which are in the order of their missing shares, where those differ the most. */
  private List<List<Piece>> cut(List<Piece> pieces, int cuts) {
    double all = pieces.stream().mapToDouble(Piece::noisyAll).sum();
    double missing = pieces.stream().mapToDouble(Piece::noisyMissing).sum();
    double best = 0;
    int at = 0;
    double lowAll = 0;
    double lowMissing = 0;
    for (int i = 1; cuts > 0 && i < pieces.size(); i++) {
      lowAll += pieces.get(i - 1).noisyAll;
      lowMissing += pieces.get(i - 1).noisyMissing;
      // So many missing phones would be put in the wrong part, without this cut.
      double misplaced = lowAll * missing / all - lowMissing;
      double difference = (missing - lowMissing) / (all - lowAll) - lowMissing / lowAll;
      if (misplaced > Math.max(best, byNoise(i, pieces.size())) && difference > LEAST_DIFFERENCE) {
        best = misplaced;
        at = i;
      }
    }
    if (at == 0) {
      return List.of(pieces);
    }
    List<List<Piece>> parts = new ArrayList<>(cut(pieces.subList(0, at), cuts - 1));
    parts.addAll(cut(pieces.subList(at, pieces.size()), cuts - 1));
    return parts;
  }

  /** The most that noise is likely to put on one side of a cut, among pieces sorted by it. */
  private double byNoise(int below, int pieces) {
    int fewer = Math.min(below, pieces - below);
    double extreme = Math.sqrt(2 * Math.log((double) pieces / fewer));
    return noise.sd() * (fewer * extreme + DEVIATIONS * Math.sqrt(fewer));
  }

  private static Map<Integer, Phones> sums(Map<Integer, Phones> tiles, IntUnaryOperator keyOfTile) {
    Map<Integer, Phones> sums = new HashMap<>();
    tiles.forEach((tile, phones) -> sums.merge(keyOfTile.applyAsInt(tile), phones, Phones::plus));
    return sums;
  }
}
