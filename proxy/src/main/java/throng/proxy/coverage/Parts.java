package throng.proxy.coverage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Sorts a district's pieces into parts, whose shares of missing phones clearly differ. */
final class Parts {
  /** A difference must stand out from the noise by so many deviations. */
  static final double DEVIATIONS = 4;

  /** A piece that is so many deviations from every group starts one. */
  private static final double OUTLYING = 3;

  private static final int MAX_GROUPS = 16;

  /** A group is cut in two so many times over, at most. */
  private static final int MAX_CUTS = 2;

  /** Parts whose missing shares differ by less are listed as one. */
  private static final double LEAST_DIFFERENCE = 0.02;

  private Parts() {}

  /**
   * Groups find the single pieces that stand out, starting with the least noisy. Cuts then find
   * many thin ones that do so only together.
   */
  static List<List<Piece>> of(List<Piece> pieces) {
    List<Group> groups = new ArrayList<>();
    pieces.stream()
        .sorted(Comparator.comparingDouble(each -> each.sd() / each.noisyAll()))
        .forEach(piece -> groupFor(piece, groups).add(piece));
    return groups.stream().flatMap(group -> cut(group.byShare(), MAX_CUTS).stream()).toList();
  }

  /** The likeliest group that a piece fits, or a new one. */
  private static Group groupFor(Piece piece, List<Group> groups) {
    Optional<Group> likeliest =
        groups.stream()
            .filter(group -> group.deviations(piece) < OUTLYING)
            .max(Comparator.comparingDouble(group -> group.likelihood(piece)));
    if (likeliest.isEmpty() && groups.size() < MAX_GROUPS) {
      groups.add(new Group());
      return groups.get(groups.size() - 1);
    }
    return likeliest.orElseGet(
        () -> Collections.min(groups, Comparator.comparingDouble(each -> each.deviations(piece))));
  }

  /** Pieces with about the same missing share. */
  private static final class Group {
    private final List<Piece> pieces = new ArrayList<>();
    private double all;
    private double missing;

    void add(Piece piece) {
      pieces.add(piece);
      all += piece.noisyAll();
      missing += piece.noisyMissing();
    }

    double deviations(Piece piece) {
      return Math.abs(piece.noisyMissing() - piece.noisyAll() * missing / all)
          / Math.hypot(
              piece.sdOfLoss(missing / all), piece.noisyAll() * LEAST_DIFFERENCE / DEVIATIONS);
    }

    /** As a logarithm. A larger group is the likelier home of a piece that fits several. */
    double likelihood(Piece piece) {
      return Math.log(pieces.size()) - Math.pow(deviations(piece), 2) / 2;
    }

    List<Piece> byShare() {
      return pieces.stream().sorted(Comparator.comparingDouble(Piece::share)).toList();
    }
  }

  /** Cuts pieces, which are in the order of their missing shares, where those differ the most. */
  private static List<List<Piece>> cut(List<Piece> pieces, int cuts) {
    double all = pieces.stream().mapToDouble(Piece::noisyAll).sum();
    double missing = pieces.stream().mapToDouble(Piece::noisyMissing).sum();
    double sds = pieces.stream().mapToDouble(Piece::sd).sum();
    double best = 0;
    int at = 0;
    double lowAll = 0;
    double lowMissing = 0;
    double lowSds = 0;
    for (int i = 1; cuts > 0 && i < pieces.size(); i++) {
      lowAll += pieces.get(i - 1).noisyAll();
      lowMissing += pieces.get(i - 1).noisyMissing();
      lowSds += pieces.get(i - 1).sd();
      // So many missing phones would be put in the wrong part, without this cut.
      double misplaced = lowAll * missing / all - lowMissing;
      double difference = (missing - lowMissing) / (all - lowAll) - lowMissing / lowAll;
      int fewer = Math.min(i, pieces.size() - i);
      double sd = (fewer == i ? lowSds : sds - lowSds) / fewer;
      if (misplaced > Math.max(best, sd * byNoise(fewer, pieces.size()))
          && difference > LEAST_DIFFERENCE) {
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

  /** The most deviations that noise is likely to put on one side of a cut that is sorted by it. */
  private static double byNoise(int fewer, int pieces) {
    double extreme = Math.sqrt(2 * Math.log((double) pieces / fewer));
    return fewer * extreme + DEVIATIONS * Math.sqrt(fewer);
  }
}
