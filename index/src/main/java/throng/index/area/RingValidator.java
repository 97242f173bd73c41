package throng.index.area;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.locationtech.jts.algorithm.InteriorPointArea;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.valid.IsValidOp;
import org.locationtech.jts.operation.valid.TopologyValidationError;
import throng.index.geometry.Polygons;

/** Turns the rings of one area into one valid geometry, or says where they go wrong. */
final class RingValidator {
  /** Decimal degrees can't put a hole's vertex exactly on a slanted edge. It may poke through. */
  private static final double NEGLIGIBLE_PART_OF_A_HOLE = 1e-6;

  private final Crossings crossings = new Crossings();

  /** The area within a shell and outside its holes. */
  List<Polygon> polygon(List<LinearRing> rings, String field) {
    Polygon polygon = Polygons.polygon(rings);
    crossings.checkOverlaps(polygon, field);
    // To JTS, a ring that goes along two sides and back again is a rectangle too.
    if ((polygon.isRectangle() && polygon.getArea() > 0) || polygon.isValid()) {
      return List.of(polygon);
    }
    List<Polygon> filled = rings.stream().map(Polygons.FACTORY::createPolygon).toList();
    for (int i = 0; i < filled.size(); i++) {
      checkRing(filled.get(i), field + "[" + i + "]");
    }
    crossings.add(filled, field);
    Geometry holes = OverlayNGRobust.union(List.<Geometry>copyOf(filled.subList(1, filled.size())));
    Geometry stray = OverlayNGRobust.overlay(holes, filled.get(0), OverlayNG.DIFFERENCE);
    if (stray.getArea() > NEGLIGIBLE_PART_OF_A_HOLE * holes.getArea()) {
      throw AreaException.invalid(
          field, "has a hole outside its outer ring, at " + text(stray.getCoordinate()));
    }
    checkIslands(filled, field);
    return Polygons.parts(OverlayNGRobust.overlay(filled.get(0), holes, OverlayNG.DIFFERENCE));
  }

  Geometry union(List<Polygon> polygons, String field) {
    if (polygons.size() == 1) {
      return polygons.get(0);
    }
    crossings.add(polygons, field);
    Crossings.checkOverlaps(polygons, field);
    return OverlayNGRobust.union(List.<Geometry>copyOf(polygons));
  }

  private static void checkRing(Polygon ring, String field) {
    TopologyValidationError error = new IsValidOp(ring).getValidationError();
    if (error != null) {
      throw AreaException.invalid(
          field,
          ring.convexHull().getDimension() < 2
              ? "is a line, and encloses no area"
              : "crosses or touches itself at " + text(error.getCoordinate()));
    }
  }

  /** A ring inside a hole is drawn as an island by most programs, but would be part of the hole. */
  private static void checkIslands(List<Polygon> rings, String field) {
    List<Polygon> holes = rings.subList(1, rings.size());
    List<IndexedPointInAreaLocator> locators =
        holes.stream().map(IndexedPointInAreaLocator::new).toList();
    double[] areas = holes.stream().mapToDouble(Polygon::getArea).toArray();
    for (int i = 0; i < holes.size(); i++) {
      Coordinate inside = InteriorPointArea.getInteriorPoint(holes.get(i));
      for (int j = 0; j < holes.size(); j++) {
        if (areas[j] * (1 - NEGLIGIBLE_PART_OF_A_HOLE) > areas[i]
            && holes.get(j).getEnvelopeInternal().covers(inside)
            && locators.get(j).locate(inside) == Location.INTERIOR
            && holdsEveryVertex(locators.get(j), holes.get(i))) {
          throw AreaException.invalid(
              field + "[" + (i + 1) + "]",
              "lies inside a hole, at %s; make an island a polygon of its own in a MultiPolygon"
                  .formatted(text(inside)));
        }
      }
    }
  }

  /** One that only crosses a hole is a hole too. */
  private static boolean holdsEveryVertex(IndexedPointInAreaLocator hole, Polygon ring) {
    return Arrays.stream(ring.getCoordinates())
        .noneMatch(vertex -> hole.locate(vertex) == Location.EXTERIOR);
  }

  static String text(Coordinate point) {
    return String.format(Locale.ROOT, "[%.7f, %.7f]", point.x, point.y);
  }
}
