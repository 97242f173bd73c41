package throng.index.estimate;

import com.google.common.primitives.Doubles;
import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.index.counts.OpenGroundRest;
import throng.index.counts.OutlineSum;
import throng.index.counts.OutlineSums;
import throng.index.forecast.Course;
import throng.index.geometry.Figure;
import throng.index.geometry.Share;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.HoldbackSpec;
import throng.model.ManifestPart;
import throng.model.PositionDoubt;
import throng.model.Rules;
import throng.model.VaguePhones;

/**
 * The phones in any area in one epoch of version 2: its objects as {@link TileEstimator} shares
 * them out, and its part of the rest object. That holds about one holdback for each tile that
 * released something, and otherwise the people of the blank tiles. The whole service area gets the
 * total.
 */
public final class AreaEstimator {
  /** Blank tiles beside released ones hold about this share of a leftover. */
  private static final double BLANK_NEIGHBOUR = 0.5;

  /** The error of what an area's blank tiles are given: for each, in leftovers, and in common. */
  private static final double BLANK_TILE_ERROR = 0.35;

  private static final double BLANK_COMMON_ERROR = 0.4;

  /** Movers and GPS error blur any outline. It is a share of the people, in an area of one tile. */
  private static final double EDGE_ERROR = 0.009;

  /** An area holds more than its share more often than less, so the range reaches further up. */
  private static final double GATHERING = 1.2;

  /** The range holds so many times the lean, since a crowd may be densest along its edge. */
  private static final double LEAN_REACH = 2;

  /** A lean of so many deviations is half believed. */
  private static final double CLEAR_LEAN = 2;

  /** The variance was fitted to errors that the spill now explains, up to this share of a reach. */
  private static final double EXPLAINED = 0.2;

  /** No fit is believed of an area up to so many cells broad, and all of it so much above that. */
  private static final double STRIP_CELLS = 0.65;

  private static final double STRIP_FADE = 0.15;

  /** An area may hold so many times its share of the phones with no position. */
  public static final double CROWDED = 2;

  /** Phones that are on but unheard, or have no position, as a share of all. */
  private static final double UNSEEN = 0.003;

  /**
   * What an epoch's objects say about an area.
   *
   * @param users its count without the rest object, plus the shift
   * @param shift how many more are inside than if each object were spread evenly
   * @param lean how many more are inside if the density changes at the outline; may be negative
   * @param tiles the sum of its shares of all tiles
   * @param releasing the same, of those that hold an object
   */
  public record Evidence(
      double users,
      double shift,
      double variance,
      double lean,
      double tiles,
      double releasing,
      Spill spill,
      OutlineFit fit) {
    /** From a count and shares in units of {@link Share#WHOLE}, and one row of the sums. */
    public static Evidence of(long count, OutlineSums sums, int row, long tiles, long releasing) {
      double whole = (double) Share.WHOLE;
      return new Evidence(
          count / whole + sums.get(OutlineSum.SHIFT, row),
          sums.get(OutlineSum.SHIFT, row),
          sums.get(OutlineSum.VARIANCE, row),
          sums.get(OutlineSum.LEAN, row),
          tiles / whole,
          releasing / whole,
          Spill.of(sums, row),
          OutlineFit.of(sums, row));
    }
  }

  private final double leftOver;
  private final double leftOverVariance;

  private final double hidden;
  private final double chance;

  private final int releasingTiles;
  private final int blankTiles;
  private final double inReleasing;
  private final double inBlank;

  /** The positions that are stated to be in no region, for lack of witnesses. */
  private final int withheld;

  /** Whether the rest object also holds the phones on excluded ground, whose number is secret. */
  private final boolean excludes;

  /** What it holds beyond the tiles' part, which only the whole service area gets. */
  private final double surplus;

  private final double admitted;

  private final int minCell;

  /** False for estimator 0, whose closed answers must stay as they are. */
  private final boolean leans;

  /** False for estimators 0 and 1, likewise. */
  private final boolean spills;

  /** From estimator 3. */
  private final boolean third;

  private final boolean followsMovers;
  private final Spill.Arithmetic arithmetic;

  private final VaguePhones vague;

  private final @Nullable UnstatedPositions unstated;

  /** Takes the number of tiles in the epoch's service area, and a cell's side in metres. */
  public AreaEstimator(EpochTotals.V2 totals, int tiles, int minCell) {
    this.minCell = minCell;
    Rules rules = totals.rules();
    leftOver = OpenGroundRest.leftOver(rules);
    leftOverVariance = leftOverVariance(rules);
    hidden = hidden(rules);
    chance = Spills.chance(rules);
    releasingTiles = totals.releasingTiles();
    blankTiles = tiles - releasingTiles;
    vague = VaguePhones.of(totals);
    int shared = OpenGroundRest.weight(totals);
    int placed = shared - vague.withoutPosition();
    withheld = Math.min(placed, PositionDoubt.of(totals).withheld());
    int rest = placed - withheld;
    double beyond = Math.max(0, rest - leftOver * releasingTiles);
    inBlank = Math.min(beyond, leftOver * blankTiles);
    excludes = totals.parts().get(ManifestPart.IN_BLANK_TILES).isPresent();
    surplus = totals.restWeight() - shared;
    inReleasing = rest - inBlank;
    admitted = admitted(totals);
    leans = totals.estimator() != 0;
    spills = totals.needsSpills();
    third = totals.estimator() >= 3;
    followsMovers = RegionUsers.followsMovers(rules);
    arithmetic = third ? Spill.Arithmetic.ROOTS : Spill.Arithmetic.POWERS;
    unstated = totals.estimator() == 0 ? new UnstatedPositions(totals, inBlank) : null;
  }

  /** The share of phones that were not shed, which estimates are scaled up by. */
  public static double admitted(EpochTotals totals) {
    return totals instanceof EpochTotals.V2 second
        ? (double) Math.max(1, second.coverage().admitted()) / Completeness.WHOLE
        : 1;
  }

  /** Of what one pool passes up. */
  static double leftOverVariance(Rules rules) {
    double sd = HoldbackSpec.STILL.scaled(rules.holdback()).sd();
    return sd * sd + (double) rules.k() * rules.k() / 12;
  }

  /** The largest crowd that often releases nothing of its own. */
  public static double hidden(Rules rules) {
    HoldbackSpec spec = HoldbackSpec.STILL.scaled(rules.holdback());
    return spec.mean() + rules.k() + spec.sd();
  }

  /** Whether an area lies in blank tiles alone, and is not all that the rest object stands for. */
  public boolean isBlank(Evidence area) {
    return area.releasing == 0 && (area.tiles < blankTiles || inBlank == 0);
  }

  /** With no position in doubt. */
  public Approximation estimate(Evidence area, Figure figure, long min, long max) {
    return estimate(area, figure, min, max, AreaDoubt.NONE);
  }

  /** The estimate, which is kept within the area's bounds before shedding is made up for. */
  public Approximation estimate(Evidence area, Figure figure, long min, long max, AreaDoubt doubt) {
    double blank = Math.max(0, area.tiles - area.releasing);
    double ofReleasing = releasingTiles == 0 ? 0 : area.releasing / releasingTiles;
    double ofBlank = blankTiles == 0 ? 0 : Math.min(1, blank / blankTiles);
    // In a country most blank tiles are empty, and those with people lie around the released ones.
    double inItsBlank =
        Math.max(
            inBlank * ofBlank, Math.min(inBlank * ofReleasing, BLANK_NEIGHBOUR * leftOver * blank));
    boolean everywhere = area.tiles >= releasingTiles + blankTiles;
    double users =
        area.users + inReleasing * ofReleasing + inItsBlank + (everywhere ? surplus + withheld : 0);
    if (third && followsMovers) {
      // The shift gives a region's pool to its busy quarters, whose movers it would be. But coarse
      // positions wait there because their own quarters lack witnesses.
      users -= area.shift * doubt.coarse(minCell);
    }
    // The tiles' leftovers have a known sum, unless excluded phones are mixed in with them.
    boolean mixed = excludes && !everywhere;
    double variance =
        area.variance
            + leftOverVariance
                * area.releasing
                * Math.min(1, area.releasing)
                * (mixed ? 1 : 1 - ofReleasing)
            + square(BLANK_TILE_ERROR * leftOver) * blank * Math.min(1, blank) * (1 - ofBlank)
            + square(BLANK_COMMON_ERROR * inItsBlank * (1 - ofBlank))
            + square(EDGE_ERROR * users * (1 - ofReleasing)) / Math.max(1, area.releasing);
    // Areas are drawn where people gather, so many of them err alike, and each may hide a crowd.
    double reach = Approximation.REACH * Math.sqrt(Math.max(0, variance) * figure.pieces());
    Approximation counted = new Approximation(users, reach, GATHERING * reach);
    if (unstated != null) {
      counted = unstated.widen(counted, area, inItsBlank, ofReleasing);
    }
    if (spills && !everywhere) {
      counted = withSpill(counted, area, figure, 1 - doubt.share());
    }
    if (leans) {
      // A crowd may end at the outline or straddle it, so the range holds both.
      counted =
          counted
              .holding(users + LEAN_REACH * area.lean)
              .at(users + believedLean(area, figure, reach / Approximation.REACH));
    }
    if (spills && !everywhere) {
      // A narrow strip cuts the same regions as the one beside it, so either may have the crowd.
      double distinct =
          Doubles.constrainToRange((figure.breadth() / minCell - STRIP_CELLS) / STRIP_FADE, 0, 1);
      // The fit would add those who stream past a broad venue, whose edge the lean has found.
      double unsettled =
          broad(figure) < 1 ? 1 : 1 - Course.belief(area.lean, reach / Approximation.REACH);
      counted =
          withFit(counted, users + area.fit.shift(), distinct * unsettled * area.fit.belief());
    }
    if (third && !everywhere) {
      counted = RangeTable.stretch(counted, figure.breadth(), hidden);
    }
    counted = counted.holding(Math.max(counted.high(), hidden * figure.pieces()));
    if (!everywhere && blank > 0 && withheld > 0) {
      counted = counted.plus(doubt.withheld());
    }
    // The bounds are of the positions that were counted, wherever their phones really were.
    counted = counted.within((double) min, (double) max);
    counted = everywhere ? counted : doubt.widen(counted, figure);
    Approximation all =
        unstated == null
            ? withUnplaced(counted)
            : counted.holding(
                counted.value() + unstated.beyondBounds(area, inItsBlank, ofReleasing));
    return all.blurred(Math.sqrt(square(UNSEEN * all.value()) + all.value() * (1 - admitted)))
        .times(1 / admitted);
  }

  /**
   * A range that holds a crowd's ending at the outline, on either side of it. It takes the share of
   * fine positions, since {@link AreaDoubt} allows for the others.
   */
  private Approximation withSpill(Approximation even, Evidence area, Figure figure, double fine) {
    double others =
        Math.sqrt(Math.max(0, square(even.below()) - square(Approximation.REACH) * area.variance));
    double fewer =
        fine
            * area.spill.mayBeOutside(
                figure.breadth(), even.value() - area.users, chance, arithmetic);
    double more =
        fine
            * area.spill.mayBeInside(
                figure.breadth(), Math.min(inBlank, hidden), chance, arithmetic);
    return new Approximation(
        even.value(),
        reach(even.below(), others, fewer),
        reach(even.above(), GATHERING * others, more));
  }

  /**
   * Takes one side's reach by the variance, the part of it that is not the cut regions', and the
   * spill.
   */
  private double reach(double even, double others, double spill) {
    return Math.max(even - EXPLAINED * Math.min(even, spill), arithmetic.hypot(others, spill));
  }

  /**
   * Moves the value to all of a crowd, as far as the objects show that the area was drawn around
   * it.
   */
  private static Approximation withFit(Approximation counted, double whole, double belief) {
    double more = belief * Math.max(0, whole - counted.value());
    return counted.at(counted.value() + more).holding(counted.value() + GATHERING * more);
  }

  /**
   * A lean far beyond the error of spreading evenly shows that the outline follows a crowd's edge.
   * But every small area in a packed cell leans towards all its crowd, so one that is no broader
   * than a cell gets none, and it takes two cells to get it all.
   */
  private double believedLean(Evidence area, Figure figure, double sd) {
    return area.lean * broad(figure) * Course.belief(area.lean, CLEAR_LEAN * sd);
  }

  private double broad(Figure figure) {
    return Doubles.constrainToRange(figure.breadth() / minCell - 1, 0, 1);
  }

  /** Phones with no position are taken to be where the others are, though they may not be. */
  private Approximation withUnplaced(Approximation placed) {
    double share = Math.min(1, placed.value() / vague.placed());
    return placed.plusAlike(
        Approximation.between(share * share, share, Math.min(1, CROWDED * share))
            .times(vague.withoutPosition()));
  }

  private static double square(double value) {
    return value * value;
  }
}
