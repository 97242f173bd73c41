package throng.cloak;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;
import throng.model.PositionDoubt.Square;

/** Makes an epoch's {@link PositionDoubt} from its tiles, whose numbers are held back already. */
public final class DoubtSummary {
  /** Under one position in so many is what any GPS feed has in doubt. It changes no range. */
  private static final int NEGLIGIBLE_ONE_IN = 50;

  /** Networks size their cells by the usual load, so one with so many times that has a crowd. */
  private static final double CROWDED = 3;

  private DoubtSummary() {}

  /**
   * Nothing is stated if no ground has enough positions in doubt.
   *
   * @param allThin from {@link ThinTiles#heldBack}; they count only in their squares
   */
  public static EpochTotals.V2 state(
      EpochTotals.V2 totals, Grid grid, List<DoubtedRegion> all, List<DoubtedRegion> allThin) {
    Predicate<DoubtedRegion> matters = each -> each.phones() > each.weight() / NEGLIGIBLE_ONE_IN;
    List<DoubtedRegion> regions = all.stream().filter(matters).toList();
    List<DoubtedRegion> allTiles =
        all.stream().filter(each -> grid.level(each.region()) == grid.topLevel()).toList();
    List<DoubtedRegion> tiles = allTiles.stream().filter(matters).toList();
    List<DoubtedRegion> thin = ThinTiles.worthStating(allThin, allTiles, totals, grid);
    if (tiles.isEmpty() && thin.isEmpty()) {
      return totals;
    }
    Map<Integer, List<DoubtedRegion>> bySquare =
        Stream.concat(tiles.stream(), thin.stream())
            .collect(
                groupingBy(
                    tile -> grid.quarterPatch(grid.tile(tile.region())), HashMap::new, toList()));
    Map<Integer, Square> squares =
        new HashMap<>(Maps.transformValues(bySquare, DoubtSummary::square));
    ImmutableSortedMap<Integer, Square> listed =
        ImmutableSortedMap.copyOf(
            squares.entrySet().stream()
                .collect(
                    Comparators.greatest(
                        PositionDoubt.MAX_SQUARES,
                        Map.Entry.<Integer, Square>comparingByValue(comparingInt(Square::phones))
                            .thenComparing(Map.Entry.comparingByKey()))));
    bySquare.keySet().removeAll(listed.keySet());
    RecentFixes recent = new RecentFixes(tiles, totals.rules());
    List<Crowd> crowds = crowds(grid, tiles, regions, recent);
    int named = Math.min(PositionDoubt.maxCrowds(grid), crowds.size());
    return totals.with(
        ManifestPart.POSITION_DOUBT,
        new PositionDoubt(
            listed,
            square(bySquare.values().stream().flatMap(List::stream).toList()),
            ImmutableList.sortedCopyOf(comparingLong(Crowd::region), crowds.subList(0, named)),
            Math.max(
                recent.hidden(), named < crowds.size() ? crowds.get(named).mostChange(grid) : 0),
            tiles.stream()
                .filter(DoubtedRegion::withheld)
                .mapToInt(DoubtedRegion::phones)
                .max()
                .orElse(0)));
  }

  private static Square square(List<DoubtedRegion> tiles) {
    int phones = 0;
    int blurred = 0;
    int withheld = 0;
    double everyone = 0;
    for (DoubtedRegion tile : tiles) {
      phones += tile.phones();
      blurred += tile.blurred();
      withheld += tile.withheld() ? tile.phones() : 0;
      everyone += Math.max(tile.phones(), tile.weight());
    }
    return new Square(
        phones,
        (int) Math.round(100.0 * phones / Math.max(1, everyone)),
        blurMetres(blurred, phones),
        withheld);
  }

  static int blurMetres(double blurred, double phones) {
    double share = Math.max(0, Math.min(1, blurred / Math.max(1, phones)));
    return (int) (share * share * PositionDoubt.MAX_BLUR_METRES);
  }

  /** The greatest change comes first. */
  private static List<Crowd> crowds(
      Grid grid, List<DoubtedRegion> tiles, List<DoubtedRegion> regions, RecentFixes recent) {
    long phones = 0;
    long logs = 0;
    for (DoubtedRegion tile : tiles) {
      phones += tile.phones();
      logs += Math.round(tile.phones() * StrictMath.log1p(load(grid, crowd(tile, 0))));
    }
    double usualLoad = StrictMath.exp((double) logs / phones);
    List<Crowd> crowds = new ArrayList<>();
    for (DoubtedRegion each : regions) {
      int change = recent.change(each);
      // A blank tile may really hold under k, so it is never named.
      if (each.weight() > 0 && (change != 0 || load(grid, crowd(each, 0)) > CROWDED * usualLoad)) {
        crowds.add(crowd(each, change));
      }
    }
    crowds.sort(
        comparingInt((Crowd crowd) -> -crowd.mostChange(grid)).thenComparingLong(Crowd::region));
    return crowds;
  }

  private static Crowd crowd(DoubtedRegion of, int change) {
    return new Crowd(of.region(), of.phones(), blurMetres(of.blurred(), of.phones()), change);
  }

  /** About how many of its phones share a cell. */
  private static double load(Grid grid, Crowd crowd) {
    double across =
        Math.min(1, 2.0 * crowd.blurMetres() / (grid.minCell() << grid.level(crowd.region())));
    return crowd.phones() * across * across;
  }
}
