package throng.index.estimate;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.index.counts.Approximation;
import throng.index.geometry.Figure;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;
import throng.model.PositionDoubt.Square;
import throng.model.VaguePhones;

/**
 * The coarse positions around an area whose phones may really be in it. A network puts all of a
 * cell's phones at one point, so a crowd near a cell's edge may have no position in its own area.
 *
 * @param most all that may be in the squares of tiles that reach it, and in the blank ones around
 * @param density the sum of such squares' for each square metre, since a crowd may use several
 *     cells
 * @param blurMetres their typical accuracy
 * @param worstBlurMetres the same, if the holdback has lowered it
 * @param inCrowds those of the named crowds beside it, that are within their own accuracy of it
 * @param bound all that may be within reach of it; 0 before estimator 3
 */
public record Strays(
    double most,
    double density,
    double blurMetres,
    double worstBlurMetres,
    double inCrowds,
    double bound) {
  static final Strays NONE = new Strays(0, 0, 0, 0, 0, 0);

  /** A square's positions may all be in a quarter of it. */
  private static final double MOST_CONCENTRATED = 4;

  /** A crowd at a corner may be too thin to show in three of its four squares. */
  private static final double UNSTATED_SQUARES = 3;

  private static final double TILES_ACROSS = 4;

  /** Takes the crowds that are within their accuracy of the shape. */
  static Strays of(EpochTotals.V2 totals, Grid grid, Shape shape, List<Crowd> crowds) {
    PositionDoubt stated = PositionDoubt.of(totals);
    HoldbackSpec holdback = VaguePhones.HOLDBACK.scaled(totals.rules().holdback());
    // Every position in doubt is also among those with no velocity.
    double everywhere = VaguePhones.of(totals).withoutVelocity() + 2 * holdback.sd();
    double unstated = everywhere;
    Rectangle area = shape.envelope();
    int tile = grid.nearestTile(area.west(), area.south());
    double perMetreEast = grid.unitsPerMetreEast(tile);
    double perMetreNorth = grid.unitsPerMetreNorth(tile);
    double side = TILES_ACROSS * (grid.minCell() << grid.topLevel());
    double most = 0;
    double phones = 0;
    double blur = 0;
    double worstBlur = 0;
    for (Map.Entry<Integer, Square> listed : stated.squares().entrySet()) {
      Square square = listed.getValue();
      Box box = grid.patchBox(listed.getKey());
      double worst = worstBlur(square, holdback);
      double east = PositionDoubt.REACH * square.blurMetres() * perMetreEast;
      double north = PositionDoubt.REACH * square.blurMetres() * perMetreNorth;
      double inReach =
          overlap(box.west(), box.east(), area.west() - east, area.east() + east)
              * overlap(box.south(), box.north(), area.south() - north, area.north() + north);
      double near = square.phones() * Math.min(1, MOST_CONCENTRATED * inReach);
      most += inReach > 0 ? square.phones() : 0;
      phones += near;
      blur += near * square.blurMetres();
      worstBlur += near * worst;
      unstated -= square.phones();
    }
    // Any square within reach may have as many more as the holdback can hide.
    double reach = 2 * PositionDoubt.REACH * blur / Math.max(1, phones);
    double squaresInReach =
        (1 + ((area.east() - area.west()) / perMetreEast + reach) / side)
            * (1 + ((area.north() - area.south()) / perMetreNorth + reach) / side);
    double hidden = squaresInReach * (holdback.most() + totals.rules().k());
    return new Strays(
        most + Doubles.constrainToRange(unstated, 0, UNSTATED_SQUARES * most),
        phones / (side * side),
        blur / Math.max(1, phones),
        worstBlur / Math.max(1, phones),
        outside(crowds, grid, shape),
        totals.estimator() < 3 || most == 0
            ? 0
            : Math.min(phones + hidden, Math.max(phones, everywhere)));
  }

  /**
   * A blur is the square of a share of marked phones, and each tile's marks have their own noise.
   */
  private static double worstBlur(Square square, HoldbackSpec holdback) {
    double phones = Math.max(1, square.phones());
    double tiles = Math.min(TILES_ACROSS * TILES_ACROSS, phones / holdback.mean());
    double share =
        Math.sqrt((double) square.blurMetres() / PositionDoubt.MAX_BLUR_METRES)
            + Approximation.REACH * holdback.sd() * Math.sqrt(tiles) / phones;
    return share * share * PositionDoubt.MAX_BLUR_METRES;
  }

  /** The share of one stretch that lies in another. */
  private static double overlap(double start, double end, double from, double to) {
    return Math.max(0, Math.min(end, to) - Math.max(start, from)) / (end - start);
  }

  /** A tile may be named as well as its parts, and their phones count once. */
  private static double outside(List<Crowd> crowds, Grid grid, Shape shape) {
    Map<Integer, Double> wholes = new TreeMap<>();
    Map<Integer, Double> parts = new TreeMap<>();
    for (Crowd crowd : crowds) {
      double inside =
          (double) Share.count(shape.share(grid.servedBox(crowd.region()))) / Share.WHOLE;
      (grid.level(crowd.region()) == grid.topLevel() ? wholes : parts)
          .merge(grid.tile(crowd.region()), crowd.phones() * (1 - inside), Double::sum);
    }
    parts.forEach((tile, phones) -> wholes.merge(tile, phones, Math::max));
    return wholes.values().stream().reduce(0.0, Double::sum);
  }

  /** Whether an area is so much narrower than the fixes around it that its own tell nothing. */
  boolean areBoundIn(Figure area) {
    return bound > 0 && worstBlurMetres >= Math.max(AreaDoubt.WIDE_CELL_METRES, area.breadth() / 2);
  }

  /** The most of them that may stand together in an area. */
  double gatheredIn(Figure area) {
    if (areBoundIn(area)) {
      return bound;
    }
    double even = density * area.squareMetres();
    return most == 0
        ? 0
        : Math.min(most, even * (AreaDoubt.ifGathered(worstBlurMetres / area.breadth()) - 1));
  }
}
