package throng.gateway.camara;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.spatial4j.context.SpatialContext;
import org.locationtech.spatial4j.io.GeohashUtils;
import org.locationtech.spatial4j.shape.Rectangle;

/** Cuts a polygon into the cells of the geohash grid. */
final class Geohashes {
  private Geohashes() {}

  /**
   * The cells that overlap a polygon, in order, or nothing if there are more than {@code limit}.
   * Every such cell has one within it, so no coarser level has more, and the work is bounded.
   */
  static Optional<List<String>> covering(Polygon polygon, int precision, int limit) {
    PreparedGeometry prepared = PreparedGeometryFactory.prepare(polygon);
    List<String> cells = List.of("");
    for (int level = 0; level < precision; level++) {
      cells =
          cells.stream()
              .flatMap(cell -> Arrays.stream(GeohashUtils.getSubGeohashes(cell)))
              .filter(cell -> overlaps(prepared, box(cell)))
              .limit(limit + 1L)
              .toList();
      if (cells.size() > limit) {
        return Optional.empty();
      }
    }
    return Optional.of(cells);
  }

  /** A cell, in longitude and latitude. */
  static Geometry box(String geohash) {
    Rectangle box = GeohashUtils.decodeBoundary(geohash, SpatialContext.GEO);
    return CamaraShapes.GEOMETRY.toGeometry(
        new Envelope(box.getMinX(), box.getMaxX(), box.getMinY(), box.getMaxY()));
  }

  private static boolean overlaps(PreparedGeometry polygon, Geometry box) {
    return polygon.intersects(box) && (polygon.containsProperly(box) || !polygon.touches(box));
  }
}
