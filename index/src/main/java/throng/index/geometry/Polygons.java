package throng.index.geometry;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.CoordinateSequenceFilter;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;

/** The few things that areas need from JTS polygons. */
public final class Polygons {
  public static final GeometryFactory FACTORY = new GeometryFactory();

  /** Vertices lie on hundredths of a unit (about 0.1 mm), so that encoding them loses nothing. */
  private static final int STEPS_PER_UNIT = 100;

  public static final double STEP = 1.0 / STEPS_PER_UNIT;

  private static final PrecisionModel PRECISION = new PrecisionModel(STEPS_PER_UNIT);
  private static final int SHORTEST_RING = 3;

  private Polygons() {}

  public static double snap(double units) {
    return PRECISION.makePrecise(units);
  }

  @SuppressWarnings("unchecked")
  public // JTS has no generics.
  static List<Polygon> parts(Geometry geometry) {
    List<Polygon> parts = PolygonExtracter.getPolygons(geometry);
    return parts.stream().filter(part -> !part.isEmpty()).toList();
  }

  public static Geometry collect(List<Polygon> parts) {
    return parts.size() == 1
        ? parts.get(0)
        : FACTORY.createMultiPolygon(parts.toArray(Polygon[]::new));
  }

  public static Polygon polygon(List<LinearRing> shellAndHoles) {
    return FACTORY.createPolygon(
        shellAndHoles.get(0), shellAndHoles.stream().skip(1).toArray(LinearRing[]::new));
  }

  /** A copy with each axis mapped. */
  public static Geometry map(Geometry geometry, DoubleUnaryOperator x, DoubleUnaryOperator y) {
    Geometry copy = geometry.copy();
    copy.apply(
        new CoordinateSequenceFilter() {
          @Override
          public void filter(CoordinateSequence points, int i) {
            points.setOrdinate(i, CoordinateSequence.X, x.applyAsDouble(points.getX(i)));
            points.setOrdinate(i, CoordinateSequence.Y, y.applyAsDouble(points.getY(i)));
          }

          @Override
          public boolean isDone() {
            return false;
          }

          @Override
          public boolean isGeometryChanged() {
            return true;
          }
        });
    return copy;
  }

  public static Geometry clip(Geometry geometry, Rectangle to) {
    // Rounding may have pushed a touching hole through its shell.
    Geometry valid = geometry.isValid() ? geometry : GeometryFixer.fix(geometry);
    Geometry window = FACTORY.toGeometry(to.toEnvelope());
    return collect(parts(OverlayNG.overlay(valid, window, OverlayNG.INTERSECTION, PRECISION)));
  }

  /**
   * Every ring, closed, without repeated points, and with the inside on its left. Those that
   * rounding has shrunk to a point or an edge are left out.
   */
  public static List<Coordinate[]> rings(Geometry geometry) {
    List<Coordinate[]> rings = new ArrayList<>();
    for (Polygon part : parts(geometry)) {
      rings.add(oriented(part.getExteriorRing(), true));
      for (int hole = 0; hole < part.getNumInteriorRing(); hole++) {
        rings.add(oriented(part.getInteriorRingN(hole), false));
      }
    }
    rings.removeIf(ring -> ring.length <= SHORTEST_RING);
    return rings;
  }

  private static Coordinate[] oriented(LinearRing ring, boolean anticlockwise) {
    Coordinate[] points = CoordinateArrays.removeRepeatedPoints(ring.getCoordinates()).clone();
    if (Orientation.isCCWArea(points) != anticlockwise) {
      CoordinateArrays.reverse(points);
    }
    return points;
  }

  /** Writes polygons, rings and vertices after their numbers, each vertex as a step. */
  public static void write(Geometry geometry, Output out) {
    List<Polygon> parts = parts(geometry);
    out.unsigned(parts.size());
    for (Polygon part : parts) {
      out.unsigned(part.getNumInteriorRing());
      write(part.getExteriorRing().getCoordinates(), out);
      for (int hole = 0; hole < part.getNumInteriorRing(); hole++) {
        write(part.getInteriorRingN(hole).getCoordinates(), out);
      }
    }
  }

  private static void write(Coordinate[] ring, Output out) {
    out.unsigned(ring.length - 1L);
    long x = 0;
    long y = 0;
    for (int i = 0; i < ring.length - 1; i++) {
      long nextX = Math.round(ring[i].x * STEPS_PER_UNIT);
      long nextY = Math.round(ring[i].y * STEPS_PER_UNIT);
      out.signed(nextX - x).signed(nextY - y);
      x = nextX;
      y = nextY;
    }
  }

  public static Geometry read(Input in) {
    List<Polygon> parts = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      List<LinearRing> rings = new ArrayList<>();
      for (int holes = in.length(); holes >= 0; holes--) {
        rings.add(readRing(in));
      }
      parts.add(polygon(rings));
    }
    return collect(parts);
  }

  private static LinearRing readRing(Input in) {
    int vertices = in.length();
    if (vertices < SHORTEST_RING) {
      throw FormatException.corrupt("a ring has too few vertices");
    }
    Coordinate[] ring = new Coordinate[vertices + 1];
    long x = 0;
    long y = 0;
    for (int i = 0; i < vertices; i++) {
      x += in.signed();
      y += in.signed();
      ring[i] = new Coordinate((double) x / STEPS_PER_UNIT, (double) y / STEPS_PER_UNIT);
    }
    ring[vertices] = ring[0].copy();
    return FACTORY.createLinearRing(ring);
  }
}
