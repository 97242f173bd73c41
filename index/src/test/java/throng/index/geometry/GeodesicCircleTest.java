package throng.index.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import throng.index.IndexSamples;
import throng.index.area.Area;
import throng.model.Box;
import throng.model.Grid;

/** Holds circles to GeographicLib's geodesics. */
class GeodesicCircleTest {
  /** A circle of 30 m to 900 km whose edge passes through the service area. */
  private record Sample(Grid grid, double longitude, double latitude, double radius, Area area) {
    static Sample draw(IndexSamples samples, double largest) {
      Grid grid = samples.grid;
      double radius = Math.exp(samples.random.nextDouble(Math.log(30), Math.log(largest)));
      GeodesicData centre =
          Geodesic.WGS84.Direct(
              grid.latitude(grid.extent().north() / 2.0),
              grid.longitude(grid.extent().east() / 2.0),
              samples.random.nextDouble(360),
              radius);
      Area area = Area.circle(samples.frame, centre.lon2, centre.lat2, radius, "area");
      return new Sample(grid, centre.lon2, centre.lat2, radius, area);
    }

    Coordinate onGrid(double azimuth, double distance) {
      GeodesicData point = Geodesic.WGS84.Direct(latitude, longitude, azimuth, distance);
      double middle = grid.longitude(0);
      return new Coordinate(
          grid.x(middle + Math.IEEEremainder(point.lon2 - middle, 360)), grid.y(point.lat2));
    }

    double azimuthTo(double x, double y) {
      return Geodesic.WGS84.Inverse(latitude, longitude, grid.latitude(y), grid.longitude(x)).azi1;
    }
  }

  @Test
  void aPointJustInsideIsNeverInARegionThatIsOutsideAndTheOtherWayRound() {
    IndexSamples.forSeeds(
        300,
        samples -> {
          Sample circle = Sample.draw(samples, 900_000);
          Rectangle extent = samples.frame.extent();
          double azimuth = circle.azimuthTo(extent.east() / 2, extent.north() / 2);
          double side = 1e-3;
          for (int i = 0; i < 50; i++) {
            double bearing = azimuth + samples.random.nextGaussian() * 1e4 / circle.radius;
            Coordinate in = circle.onGrid(bearing, circle.radius - 0.001);
            Coordinate out = circle.onGrid(bearing, circle.radius + 0.001);
            Shape shape = circle.area.shape();
            if (extent.holds(in.x, in.y, in.x + side, in.y + side)) {
              assertThat(shape.share(in.x, in.y, in.x + side, in.y + side))
                  .isNotEqualTo(Share.OUTSIDE);
            }
            assertThat(shape.share(out.x, out.y, out.x + side, out.y + side))
                .isNotEqualTo(Share.WHOLE);
          }
        });
  }

  @Test
  void sharesAndRelationsAreThoseOfTheExactCircle() {
    IndexSamples.forSeeds(
        30,
        samples -> {
          Sample circle = Sample.draw(samples, 20_000);
          Coordinate[] ring = new Coordinate[4001];
          for (int i = 0; i < ring.length; i++) {
            ring[i] = circle.onGrid(i % 4000 * 0.09, circle.radius);
          }
          Geometry exact = Polygons.FACTORY.createPolygon(ring);
          for (int i = 0; i < 60; i++) {
            Box box = ShareTest.near(samples, circle.area);
            Geometry region = ShareTest.polygon(box);
            long share = circle.area.shape().share(box);
            assertThat(ShareTest.fraction(share))
                .isCloseTo(ShareTest.part(exact, region), within(1e-3));
            assertThat(share == Share.WHOLE).isEqualTo(exact.covers(region));
            assertThat(share != Share.OUTSIDE).isEqualTo(exact.intersects(region));
          }
        });
  }
}
