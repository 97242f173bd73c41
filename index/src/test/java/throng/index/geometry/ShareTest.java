package throng.index.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.index.IndexSamples;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.Grid;

/** Holds our own geometry to that of JTS. */
public class ShareTest {
  @Test
  void polygonsMeasureRegionsAsJtsDoes() {
    IndexSamples.forSeeds(
        300,
        samples -> {
          Area area = samples.polygon();
          Geometry geometry = samples.onGrid(area);
          for (int i = 0; i < 60; i++) {
            Box box = near(samples, area);
            long share = area.shape().share(box);
            Geometry region = polygon(box);
            IntersectionMatrix relation = geometry.relate(region);
            assertThat(share == Share.WHOLE).isEqualTo(relation.isCovers());
            assertThat(share != Share.OUTSIDE)
                .isEqualTo(relation.get(Location.INTERIOR, Location.INTERIOR) >= 0);
            assertThat(fraction(share)).isCloseTo(part(geometry, region), within(1e-9));
          }
        });
  }

  @Test
  void aDecodedAreaMeasuresTheSame() {
    IndexSamples.forSeeds(
        200,
        samples -> {
          Area area = samples.area();
          Area decoded = Area.decode(samples.frame, area.encode());
          assertThat(decoded.clipped()).isEqualTo(area.clipped());
          assertThat(decoded.encode()).isEqualTo(area.encode());
          for (int i = 0; i < 60; i++) {
            Box box = near(samples, area);
            assertThat(decoded.shape().share(box)).isEqualTo(area.shape().share(box));
          }
        });
  }

  @Test
  void aSweptAreaIsTheUnionOfTheAreaAndItsEdgesPaths() {
    IndexSamples.forSeeds(
        200,
        samples -> {
          Area area = samples.polygon();
          int motion = samples.random.nextInt(1, samples.frame.motions().size());
          double from = samples.random.nextDouble(3);
          double to = from + Math.exp(samples.random.nextDouble(-1, 5));
          Geometry start = slid(samples, area, motion, from);
          List<Geometry> pieces = new ArrayList<>(List.of(start));
          List<Coordinate[]> starts = Polygons.rings(start);
          List<Coordinate[]> ends = Polygons.rings(slid(samples, area, motion, to));
          for (int ring = 0; ring < starts.size(); ring++) {
            Coordinate[] a = starts.get(ring);
            Coordinate[] b = ends.get(ring);
            for (int i = 1; i < a.length; i++) {
              Coordinate[] corners = {a[i - 1], a[i], b[i - 1], b[i]};
              Geometry path = Polygons.FACTORY.createMultiPointFromCoords(corners).convexHull();
              pieces.addAll(Polygons.parts(path));
            }
          }
          Geometry expected = OverlayNGRobust.union(pieces);
          Shape swept = area.swept(samples.frame.zone(0), motion, from, to);
          for (int i = 0; i < 60; i++) {
            Box box = near(samples, area);
            long share = swept.share(box);
            assertThat(fraction(share)).isCloseTo(part(expected, polygon(box)), within(1e-8));
            // Edges in the slide's direction are exact only for the four main headings.
            Geometry region = polygon(box).buffer(motion % 2 == 1 ? 0 : 1e-3);
            double part = part(expected, region);
            if (part == 0) {
              assertThat(share).isEqualTo(Share.OUTSIDE);
            } else if (expected.covers(region)) {
              assertThat(share).isEqualTo(Share.WHOLE);
            }
          }
        });
  }

  /** Everyone who enters an area in a short time lies in the strip that sweeping adds to it. */
  @Test
  void aGatesRateIsHowFastTheSweptShareGrows() {
    IndexSamples.forSeeds(
        300,
        samples -> {
          Area area = samples.polygon();
          int motion = samples.random.nextInt(1, samples.frame.motions().size());
          ReferenceFrame frame = samples.frame;
          double moment =
              0.1 / Math.hypot(frame.zone(0).stepEast(motion), frame.zone(0).stepNorth(motion));
          Shape swept = area.swept(samples.frame.zone(0), motion, 0, moment);
          for (int i = 0; i < 60; i++) {
            Box box = near(samples, area);
            double growth = fraction(swept.share(box)) - fraction(area.shape().share(box));
            double rate =
                Math.scalb((double) area.flux(0, box).rate(motion), -BoundaryFlux.RATE_BITS);
            assertThat(rate).isCloseTo(growth / moment, within(0.002 + 0.02 * rate));
          }
        });
  }

  private static Geometry slid(IndexSamples samples, Area area, int motion, double epochs) {
    return Polygons.map(
        samples.onGrid(area),
        x -> x - samples.frame.zone(0).stepEast(motion) * epochs,
        y -> y - samples.frame.zone(0).stepNorth(motion) * epochs);
  }

  /** A region in or just around an area's envelope. */
  static Box near(IndexSamples samples, Area area) {
    Grid grid = samples.grid;
    Rectangle around = area.shape().envelope();
    double cell = grid.cellWidth(0);
    double x = samples.random.nextDouble(around.west() - cell, around.east() + cell);
    double y = samples.random.nextDouble(around.south() - cell, around.north() + cell);
    return grid.servedBox(
        grid.regionOfCell(
            grid.nearestCell((int) x, (int) y), samples.random.nextInt(grid.topLevel() + 1)));
  }

  public static Geometry polygon(Box box) {
    return Polygons.FACTORY.toGeometry(
        new Envelope(box.west(), box.east(), box.south(), box.north()));
  }

  static double part(Geometry area, Geometry region) {
    return OverlayNGRobust.overlay(area, region, OverlayNG.INTERSECTION).getArea()
        / region.getArea();
  }

  public static double fraction(long share) {
    return (double) Share.count(share) / Share.WHOLE;
  }
}
