package throng.index.area;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.algorithm.LineIntersector;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.noding.BasicSegmentString;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.NodingIntersectionFinder;
import org.locationtech.jts.noding.SegmentIntersector;
import org.locationtech.jts.noding.SegmentString;
import throng.index.geometry.Polygons;

/**
 * Counts where one area's edges meet, before any overlay makes a vertex of each place. Two combs of
 * a few thousand teeth cross millions of times.
 */
final class Crossings {
  /** Rounded edges that meet are far dearer to mend than others. */
  static final int MAX_AFTER_ROUNDING = 2000;

  /** Each such pair costs time when shapes are checked or joined, and memory if it touches. */
  private static final int MAX_OVERLAPS = 1_000_000;

  /** Twenty pairs of edges meet at a corner of four squares. */
  private static final int MAX_MEETING_PAIRS = 20 * Area.MAX_VERTICES;

  private final Set<Coordinate> places = new HashSet<>();
  private int meetingPairs;
  private int overlapsWithinPolygons;

  /** Throws once this polygon, and all that were checked before, are too dear to validate. */
  void checkOverlaps(Polygon polygon, String field) {
    overlapsWithinPolygons = overlaps(polygon, overlapsWithinPolygons, field);
  }

  /** Throws if these polygons, which are the whole area, are too dear to join. */
  static void checkOverlaps(List<Polygon> polygons, String field) {
    overlaps(Polygons.collect(polygons), 0, field);
  }

  private static int overlaps(Geometry geometry, int before, String field) {
    Overlaps overlaps = new Overlaps(before, field);
    visit(geometry, 0, overlaps);
    return overlaps.pairs;
  }

  /** Throws once these rings, and all that were added before, meet too often. */
  void add(List<Polygon> polygons, String field) {
    LineIntersector edges = new RobustLineIntersector();
    NodingIntersectionFinder finder =
        new NodingIntersectionFinder(edges) {
          @Override
          public void processIntersections(SegmentString a, int i, SegmentString b, int j) {
            int before = count();
            super.processIntersections(a, i, b, j);
            if (count() > before) {
              meet(edges.getIntersection(0), field);
            }
          }
        };
    finder.setFindAllIntersections(true);
    finder.setKeepIntersections(false);
    visit(Polygons.collect(polygons), 0, finder);
  }

  private void meet(Coordinate place, String field) {
    if (places.add(place.copy()) && places.size() > Area.MAX_VERTICES) {
      throw AreaException.invalid(
          field, "has rings that meet more than " + Area.MAX_VERTICES + " times");
    }
    if (++meetingPairs > MAX_MEETING_PAIRS) {
      throw AreaException.invalid(
          field,
          "is too tangled: over %d pairs of its edges meet; simplify it"
              .formatted(MAX_MEETING_PAIRS));
    }
  }

  /** Throws if too many edges cross once they are rounded, or would when they are clipped. */
  static void checkRounded(Geometry projected, String field) {
    visit(projected, Polygons.STEP, new Overlaps(0, field));
    visit(projected, Polygons.STEP, new NearEdges(field));
  }

  private static void visit(Geometry geometry, double within, SegmentIntersector pairs) {
    new MCIndexNoder(pairs, within)
        .computeNodes(
            Polygons.rings(geometry).stream()
                .map(ring -> new BasicSegmentString(ring, null))
                .toList());
  }

  /** Counts the pairs of edges that JTS compares: those in stretches whose boxes overlap. */
  private static final class Overlaps implements SegmentIntersector {
    private final String field;
    private int pairs;

    Overlaps(int before, String field) {
      pairs = before;
      this.field = field;
    }

    @Override
    public void processIntersections(SegmentString one, int i, SegmentString other, int j) {
      if (++pairs > MAX_OVERLAPS) {
        throw AreaException.invalid(
            field,
            "is too tangled: over %d pairs of its edges would have to be compared; simplify it"
                .formatted(MAX_OVERLAPS));
      }
    }

    @Override
    public boolean isDone() {
      return false;
    }
  }

  /** Counts the pairs of edges that come within a step, other than at one shared vertex. */
  private static final class NearEdges implements SegmentIntersector {
    private final String field;
    private int pairs;

    NearEdges(String field) {
      this.field = field;
    }

    @Override
    public void processIntersections(SegmentString one, int i, SegmentString other, int j) {
      Coordinate a = one.getCoordinate(i);
      Coordinate b = one.getCoordinate(i + 1);
      Coordinate c = other.getCoordinate(j);
      Coordinate d = other.getCoordinate(j + 1);
      boolean joined = (a.equals2D(c) || a.equals2D(d)) != (b.equals2D(c) || b.equals2D(d));
      if (!joined
          && Distance.segmentToSegment(a, b, c, d) < Polygons.STEP
          && ++pairs > MAX_AFTER_ROUNDING) {
        throw AreaException.invalid(
            field,
            "reaches outside the service area, and has over %d pairs of edges within 0.1 mm of each other"
                .formatted(MAX_AFTER_ROUNDING));
      }
    }

    @Override
    public boolean isDone() {
      return false;
    }
  }
}
