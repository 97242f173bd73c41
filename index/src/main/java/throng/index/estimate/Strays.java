package throng.index.estimate;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.index.geometry.Figure;
import throng.index.geometry.Rectangle;
import throng.index.geometry.Shape;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.Grid;
import throng.model.PositionDoubt;
import throng.model.PositionDoubt.Crowd;
import throng.model.PositionDoubt.Square;

/**
 * The coarse positions around an area whose phones may really be in it. A network puts all of a
 * cell's phones at one point, so a crowd near a cell's edge may have no position in its own area.
 *
 * @param most all that are in the squares of tiles within their accuracy of it
 * @param density the sum of such squares' for each square metre, since a crowd may use several
 *     cells
 * @param blurMetres their typical accuracy
 * @param inCrowds those of the named crowds beside it, that are within their own accuracy of it
 */
public record Strays(double most, double density, double blurMetres, double inCrowds) {
  static final Strays NONE = new Strays(0, 0, 0, 0);

  /** A square's positions may all be in a quarter of it. */
  private static final double MOST_CONCENTRATED = 4;

  private static final double TILES_ACROSS = 4;

  /** Takes the crowds that are within their accuracy of the shape. */
  static Strays of(PositionDoubt stated, Grid grid, Shape shape, List<Crowd> crowds) {
    Rectangle area = shape.envelope();
    int tile = grid.nearestTile(area.west(), area.south());
    double side = TILES_ACROSS * (grid.minCell() << grid.topLevel());
    double most = 0;
    double phones = 0;
    double blur = 0;
    for (Map.Entry<Integer, Square> listed : stated.squares().entrySet()) {
      Square square = listed.getValue();
      Box box = grid.patchBox(listed.getKey());
      double east = square.blurMetres() * grid.unitsPerMetreEast(tile);
      double north = square.blurMetres() * grid.unitsPerMetreNorth(tile);
      double inReach =
          overlap(box.west(), box.east(), area.west() - east, area.east() + east)
              * overlap(box.south(), box.north(), area.south() - north, area.north() + north);
      double near = square.phones() * Math.min(1, MOST_CONCENTRATED * inReach);
      most += inReach > 0 ? square.phones() : 0;
      phones += near;
      blur += near * square.blurMetres();
    }
    return new Strays(
        most, phones / (side * side), blur / Math.max(1, phones), outside(crowds, grid, shape));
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

  /** The most of them that may stand together in an area. */
  double gatheredIn(Figure area) {
    double even = density * area.squareMetres();
    return most == 0
        ? 0
        : Math.min(most, even * (AreaDoubt.ifGathered(blurMetres / area.breadth()) - 1));
  }
}
