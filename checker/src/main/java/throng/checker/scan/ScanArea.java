package throng.checker.scan;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.model.Bounds;
import throng.model.Grid;

/**
 * The area of a question. Coordinates are whole billionths of a degree, so that an area drawn along
 * the printed edges of regions meets them exactly.
 */
public final class ScanArea {
  static final double UNITS_PER_DEGREE = 1e9;

  /** How far the polygon that stands for a circle here may be from it, in metres. */
  private static final double CHORD_ERROR = 0.01;

  private static final double CLEARLY_PARTIAL = 1e-6;
  private static final int FEWEST_CORNERS = 16;
  private static final GeometryFactory JTS = new GeometryFactory();

  /**
   * How an area meets a region: the share of the region inside, and whether any or all of it is.
   */
  record Overlap(double share, boolean any, boolean all) {
    static final Overlap NONE = new Overlap(0, false, false);
    static final Overlap ALL = new Overlap(1, true, true);
  }

  private final Geometry geometry;
  private final Envelope envelope;
  private final PreparedGeometry prepared;
  private final IndexedPointInAreaLocator locator;
  private final List<Edges> rings;

  private ScanArea(Geometry geometry) {
    this.geometry = geometry;
    this.envelope = geometry.getEnvelopeInternal();
    this.prepared = PreparedGeometryFactory.prepare(geometry);
    this.locator = new IndexedPointInAreaLocator(geometry);
    this.rings = ringsOf(geometry);
  }

  /**
   * Reads a question's {@code area}: a Polygon, a MultiPolygon or a Circle.
   *
   * @param margin metres to add to a circle's radius
   */
  public static ScanArea read(JsonNode json, double margin) {
    JsonNode coordinates = json.path("coordinates");
    return switch (json.path("type").asText()) {
      case "Polygon" -> of(polygon(coordinates));
      case "MultiPolygon" ->
          of(JTS.buildGeometry(coordinates.valueStream().map(ScanArea::polygon).toList()));
      case "Circle" ->
          of(circle(position(json.path("center")), json.path("radius").asDouble() + margin));
      default -> throw new IllegalArgumentException("the scan can't read the area " + json);
    };
  }

  /** Reads the shape of a named place. */
  public static ScanArea read(String wellKnownText) {
    try {
      return of(new WKTReader(JTS).read(wellKnownText));
    } catch (ParseException e) {
      throw new IllegalArgumentException("the scan can't read the shape " + wellKnownText, e);
    }
  }

  private static ScanArea of(Geometry degrees) {
    Geometry units = degrees.copy();
    units.apply((Coordinate c) -> c.setCoordinate(new Coordinate(units(c.x), units(c.y))));
    units.geometryChanged();
    return new ScanArea(units);
  }

  private static Polygon polygon(JsonNode rings) {
    List<LinearRing> all = new ArrayList<>();
    for (JsonNode ring : rings) {
      all.add(
          JTS.createLinearRing(
              ring.valueStream().map(ScanArea::position).toArray(Coordinate[]::new)));
    }
    return JTS.createPolygon(all.get(0), all.subList(1, all.size()).toArray(LinearRing[]::new));
  }

  private static Coordinate position(JsonNode pair) {
    return new Coordinate(pair.path(0).asDouble(), pair.path(1).asDouble());
  }

  private static Polygon circle(Coordinate centre, double metres) {
    int corners = FEWEST_CORNERS + (int) (Math.PI * Math.sqrt(metres / (2 * CHORD_ERROR)));
    Coordinate[] ring = new Coordinate[corners + 1];
    for (int i = 0; i < ring.length; i++) {
      GeodesicData corner =
          Geodesic.WGS84.Direct(centre.y, centre.x, 360.0 * (i % corners) / corners, metres);
      ring[i] = new Coordinate(corner.lon2, corner.lat2);
    }
    return JTS.createPolygon(ring);
  }

  private static double units(double degrees) {
    return Math.rint(degrees * UNITS_PER_DEGREE);
  }

  static Envelope units(Bounds box) {
    return new Envelope(
        units(box.west()), units(box.east()), units(box.south()), units(box.north()));
  }

  /** Whether it overlaps a box, and not just along an edge. */
  public boolean meets(Bounds box) {
    return overlap(units(box)).any();
  }

  /** The numbers of the districts that it overlaps. */
  public BitSet districts(Grid grid) {
    BitSet met = new BitSet();
    for (int district = 0; district < grid.districts(); district++) {
      met.set(district, meets(Frame.degrees(grid, grid.districtBox(district))));
    }
    return met;
  }

  /** The tiles that it overlaps. */
  public BitSet tiles(Grid grid) {
    BitSet met = new BitSet();
    for (int tile = 0; tile < grid.tiles(); tile++) {
      met.set(tile, meets(Frame.degrees(grid, grid.servedTileBox(tile))));
    }
    return met;
  }

  public boolean holds(Bounds box) {
    return overlap(units(box)).all();
  }

  /** Where a position is: {@link Location#INTERIOR}, {@code BOUNDARY} or {@code EXTERIOR}. */
  public int locate(double longitude, double latitude) {
    double x = units(longitude);
    double y = units(latitude);
    return envelope.contains(x, y) ? locator.locate(new Coordinate(x, y)) : Location.EXTERIOR;
  }

  /** As {@link #locate(double, double)}, for a position that may be off by some degrees. */
  public int locate(double longitude, double latitude, double doubt) {
    if (doubt > 0) {
      Envelope around =
          new Envelope(
              units(longitude - doubt),
              units(longitude + doubt),
              units(latitude - doubt),
              units(latitude + doubt));
      if (envelope.intersects(around)
          && sumNear(around, (from, to) -> Edges.shareIn(around, from, to)) > 0) {
        return Location.BOUNDARY;
      }
    }
    return locate(longitude, latitude);
  }

  /** The part of this area that is inside a box. */
  ScanArea clip(Bounds bounds) {
    Envelope box = units(bounds);
    return box.covers(envelope) ? this : new ScanArea(intersection(JTS.toGeometry(box)));
  }

  /** The box around this area. What does not meet it adds nothing to any number. */
  Envelope box() {
    return envelope;
  }

  /** A region that only touches the area does not overlap it. */
  Overlap overlap(Envelope region) {
    if (!envelope.intersects(region)) {
      return Overlap.NONE;
    }
    double share = 0;
    for (Edges ring : rings) {
      share += ring.areaUnder(region) / region.getArea();
    }
    if (share > CLEARLY_PARTIAL && share < 1 - CLEARLY_PARTIAL) {
      return new Overlap(share, true, false);
    }
    Envelope around = region.copy();
    around.expandBy(1);
    if (sumNear(around, (from, to) -> Edges.shareIn(around, from, to)) == 0) {
      return share > CLEARLY_PARTIAL ? Overlap.ALL : Overlap.NONE;
    }
    return closeCall(region);
  }

  /** Rounding hides whether a share is exactly none or all, so JTS decides. */
  private Overlap closeCall(Envelope region) {
    Geometry box = JTS.toGeometry(region);
    if (prepared.covers(box)) {
      return Overlap.ALL;
    }
    double inside = intersection(box).getArea();
    return new Overlap(inside / region.getArea(), inside > 0, false);
  }

  /** Every point that this area covers while it slides from one offset to another. */
  ScanArea sweep(SweptArea sweep) {
    return new ScanArea(sweep.of(geometry, rings));
  }

  /** How many times a step carries a point, anywhere in a region, into this area. */
  double entries(Envelope region, Coordinate step) {
    return sumNear(region, (from, to) -> crossing(from, to, region, step)) / region.getArea();
  }

  private static double crossing(Coordinate from, Coordinate to, Envelope region, Coordinate step) {
    double inwardX = to.y - from.y;
    double inwardY = from.x - to.x;
    double flow = step.x * inwardX + step.y * inwardY;
    // An edge along a side belongs to the region on its outer side.
    double outsideX = from.x - Math.signum(inwardX);
    double outsideY = from.y - Math.signum(inwardY);
    boolean alongside =
        (inwardY == 0 && (outsideX < region.getMinX() || outsideX > region.getMaxX()))
            || (inwardX == 0 && (outsideY < region.getMinY() || outsideY > region.getMaxY()));
    return flow > 0 && !alongside ? flow * Edges.shareIn(region, from, to) : 0;
  }

  private double sumNear(Envelope region, ToDoubleBiFunction<Coordinate, Coordinate> measure) {
    double sum = 0;
    for (Edges ring : rings) {
      sum += ring.sumNear(region, measure);
    }
    return sum;
  }

  private static List<Edges> ringsOf(Geometry geometry) {
    Geometry rings = geometry.norm().getBoundary();
    return IntStream.range(0, rings.getNumGeometries())
        .mapToObj(ring -> rings.getGeometryN(ring).getCoordinates())
        .map(corners -> new Edges(CoordinateArrays.removeRepeatedPoints(corners)))
        .toList();
  }

  private Geometry intersection(Geometry box) {
    return polygonsOf(OverlayNGRobust.overlay(geometry, box, OverlayNG.INTERSECTION));
  }

  /** An overlay also gives the lines and points where shapes only touch. */
  static Geometry polygonsOf(Geometry overlay) {
    List<Polygon> polygons = new ArrayList<>();
    overlay.apply(new PolygonExtracter(polygons));
    return JTS.createMultiPolygon(polygons.toArray(Polygon[]::new));
  }
}
