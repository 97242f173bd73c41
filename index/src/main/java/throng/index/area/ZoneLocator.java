package throng.index.area;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.index.geometry.Polygons;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Zone;
import throng.model.Zoning;
import throng.model.flows.ZoneTree;

/**
 * Gives each cell one zone, so that no zone is finer than the cells. That is the first which holds
 * its middle. Outlines seldom meet exactly, so failing that it is the nearest that touches the
 * cell. Threads may share it.
 */
public final class ZoneLocator {
  private final Grid grid;
  private final Zoning zoning;
  private final STRtree outlines = new STRtree();

  private record Indexed(int number, Geometry shape, IndexedPointInAreaLocator locator) {}

  public ZoneLocator(Grid grid, Zoning zoning) {
    this.grid = grid;
    this.zoning = zoning;
    for (int i = 0; i < zoning.zones().size(); i++) {
      Geometry shape = shapeOf(zoning.zones().get(i));
      outlines.insert(
          shape.getEnvelopeInternal(),
          new Indexed(i + 1, shape, new IndexedPointInAreaLocator(shape)));
    }
    outlines.build();
  }

  public static Geometry shapeOf(Zone zone) {
    try {
      return new WKTReader(Polygons.FACTORY).read(zone.shape());
    } catch (ParseException e) {
      throw new IllegalArgumentException("zone '" + zone.id() + "' is not well-known text", e);
    }
  }

  /** The number of a cell's zone, or {@link ZoneTree#ELSEWHERE}. */
  public int zoneOf(long cell) {
    Box box = grid.servedBox(grid.regionOfCell(cell, 0));
    Envelope square =
        new Envelope(
            grid.longitude(box.west()),
            grid.longitude(box.east()),
            grid.latitude(box.south()),
            grid.latitude(box.north()));
    Coordinate middle = square.centre();
    if (zoning.grid() != null) {
      return zoning.grid().zoneAt(middle.x, middle.y);
    }
    List<Indexed> near = new ArrayList<>();
    outlines.query(square, each -> near.add((Indexed) each));
    near.sort(Comparator.comparingInt(Indexed::number));
    for (Indexed zone : near) {
      if (zone.locator.locate(middle) != Location.EXTERIOR) {
        return zone.number;
      }
    }
    Point point = Polygons.FACTORY.createPoint(middle);
    Geometry outline = Polygons.FACTORY.toGeometry(square);
    return near.stream()
        .filter(zone -> outline.intersects(zone.shape))
        .min(Comparator.comparingDouble(zone -> zone.shape.distance(point)))
        .map(Indexed::number)
        .orElse(ZoneTree.ELSEWHERE);
  }

  /** Whether any cell has an operator's zone, which is given by its number. */
  public boolean hasCell(int number) {
    Envelope box = shapeOf(zoning.zones().get(number - 1)).getEnvelopeInternal();
    Box served = grid.extent();
    Box around =
        new Box(
            (int) Math.max(served.west(), grid.x(box.getMinX())),
            (int) Math.max(served.south(), grid.y(box.getMinY())),
            (int) Math.min(served.east(), Math.ceil(grid.x(box.getMaxX()))),
            (int) Math.min(served.north(), Math.ceil(grid.y(box.getMaxY()))));
    return !around.isEmpty() && grid.cells(around).anyMatch(cell -> zoneOf(cell) == number);
  }
}
