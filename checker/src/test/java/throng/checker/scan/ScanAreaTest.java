package throng.checker.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.checker.scan.ScanArea.Overlap;

/** Holds the scan's own arithmetic to JTS, which is too slow to judge every answer. */
class ScanAreaTest {
  private static final GeometryFactory JTS = new GeometryFactory();

  /** In units. Boxes lie on a grid of this size, so that their sides often coincide. */
  private static final double CELL = 1e6;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void anOverlapEqualsAnOverlay() {
    for (int trial = 0; trial < 200; trial++) {
      Geometry shape = shape(trial);
      ScanArea area = area(shape);
      for (int i = 0; i < 20; i++) {
        Geometry region = box();
        assertThat(area.overlap(region.getEnvelopeInternal()))
            .as("trial %d, region %d", trial, i)
            .usingRecursiveComparison()
            .withEqualsForType((a, b) -> Math.abs(a - b) < 1e-9, Double.class)
            .isEqualTo(
                new Overlap(
                    share(shape, region), shape.relate(region, "T********"), shape.covers(region)));
      }
    }
  }

  @Test
  void aSweepEqualsTheUnionOfWhatEachEdgePassesOver() {
    for (int trial = 0; trial < 120; trial++) {
      Geometry shape = shape(trial);
      double heading = random.nextInt(8) * Math.PI / 4;
      double length = CELL * random.nextDouble(0.1, 8);
      Coordinate to = new Coordinate(length * Math.sin(heading), length * Math.cos(heading));
      ScanArea swept = area(shape).sweep(new SweptArea(new Coordinate(0, 0), to));
      Geometry expected = sweptEdgeByEdge(shape, to);
      for (int i = 0; i < 20; i++) {
        Geometry region = box();
        assertThat(swept.overlap(region.getEnvelopeInternal()).share())
            .as("trial %d, region %d", trial, i)
            .isCloseTo(share(expected, region), within(1e-7));
      }
    }
  }

  @Test
  void theShareOfAnEdgeEqualsAnOverlay() {
    for (int trial = 0; trial < 1000; trial++) {
      Coordinate[] corners = shape(trial).getCoordinates();
      Geometry edge = JTS.createLineString(new Coordinate[] {corners[0], corners[1]});
      Geometry region = box();
      assertThat(Edges.shareIn(region.getEnvelopeInternal(), corners[0], corners[1]))
          .isCloseTo(edge.intersection(region).getLength() / edge.getLength(), within(1e-9));
    }
  }

  /** By turns: a box, boxes with holes and islands, a ragged polygon and a round one. */
  private Geometry shape(int trial) {
    return switch (trial % 4) {
      case 0 -> box();
      case 1 -> box().symDifference(box()).union(box());
      case 2 -> star(random.nextInt(5, 30), 0.2);
      default -> star(60, 1);
    };
  }

  private Geometry box() {
    int west = random.nextInt(-6, 5);
    int south = random.nextInt(-6, 5);
    int side = random.nextInt(1, 7);
    return JTS.toGeometry(
        new Envelope(west * CELL, (west + side) * CELL, south * CELL, (south + side) * CELL));
  }

  private Geometry star(int corners, double leastReach) {
    Coordinate[] ring = new Coordinate[corners + 1];
    for (int i = 0; i < corners; i++) {
      double reach = 5 * CELL * (leastReach + (1 - leastReach) * random.nextDouble());
      double angle = 2 * Math.PI * i / corners;
      ring[i] =
          new Coordinate(Math.rint(reach * Math.cos(angle)), Math.rint(reach * Math.sin(angle)));
    }
    ring[corners] = ring[0];
    return JTS.createPolygon(ring);
  }

  private static Geometry sweptEdgeByEdge(Geometry shape, Coordinate to) {
    AffineTransformation shift = AffineTransformation.translationInstance(to.x, to.y);
    List<Geometry> parts = new ArrayList<>(List.of(shape));
    Geometry rings = shape.getBoundary();
    for (int r = 0; r < rings.getNumGeometries(); r++) {
      Coordinate[] ring = rings.getGeometryN(r).getCoordinates();
      for (int i = 1; i < ring.length; i++) {
        Geometry edge = JTS.createLineString(new Coordinate[] {ring[i - 1], ring[i]});
        parts.add(JTS.buildGeometry(List.of(edge, shift.transform(edge))).convexHull());
      }
    }
    parts.removeIf(part -> part.getDimension() < 2);
    return OverlayNGRobust.union(parts);
  }

  private static double share(Geometry shape, Geometry region) {
    return OverlayNGRobust.overlay(shape, region, OverlayNG.INTERSECTION).getArea()
        / region.getArea();
  }

  private static ScanArea area(Geometry units) {
    double degrees = 1 / ScanArea.UNITS_PER_DEGREE;
    return ScanArea.read(
        AffineTransformation.scaleInstance(degrees, degrees).transform(units).toText());
  }
}
