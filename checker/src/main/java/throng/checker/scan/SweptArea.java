package throng.checker.scan;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateList;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.noding.snap.SnappingNoder;
import org.locationtech.jts.operation.overlayng.OverlayNG;

/** Finds every point that an area covers while it slides from one offset to another. */
record SweptArea(Coordinate from, Coordinate to) {
  /**
   * In units. Rounding would leave cracks between the parts, so their edges are snapped together.
   */
  private static final double WIDEST_CRACK = 1e-3;

  /** The area at the start, and the band that each run of its leading edges passes over. */
  Geometry of(Geometry area, List<Edges> rings) {
    List<List<Coordinate>> fronts =
        rings.stream().flatMap(ring -> fronts(ring.corners()).stream()).toList();
    if (rings.size() == 1 && fronts.size() == 1) {
      return area.getFactory().createPolygon(stretched(rings.get(0).corners()));
    }
    Geometry covered = AffineTransformation.translationInstance(from.x, from.y).transform(area);
    for (List<Coordinate> front : fronts) {
      Geometry band = area.getFactory().createPolygon(band(front));
      covered =
          ScanArea.polygonsOf(
              OverlayNG.overlay(covered, band, OverlayNG.UNION, new SnappingNoder(WIDEST_CRACK)));
    }
    return covered;
  }

  /** The corners of each unbroken run of leading edges. */
  private List<List<Coordinate>> fronts(List<Coordinate> ring) {
    List<List<Coordinate>> fronts = new ArrayList<>();
    int edges = ring.size() - 1;
    for (int first = 0; first < edges; first++) {
      if (leads(ring, first) && !leads(ring, (first + edges - 1) % edges)) {
        List<Coordinate> front = new ArrayList<>(List.of(ring.get(first)));
        for (int edge = first; leads(ring, edge); edge = (edge + 1) % edges) {
          front.add(ring.get(edge + 1));
        }
        fronts.add(front);
      }
    }
    return fronts;
  }

  /** With only one front, nothing overlaps: the front ends up ahead, and the back stays behind. */
  private Coordinate[] stretched(List<Coordinate> ring) {
    CoordinateList outline = new CoordinateList();
    for (int edge = 0; edge + 1 < ring.size(); edge++) {
      Coordinate offset = leads(ring, edge) ? to : from;
      outline.add(plus(ring.get(edge), offset), false);
      outline.add(plus(ring.get(edge + 1), offset), false);
    }
    outline.closeRing();
    return outline.toCoordinateArray();
  }

  private Coordinate[] band(List<Coordinate> front) {
    CoordinateList outline = new CoordinateList();
    front.forEach(corner -> outline.add(plus(corner, to), false));
    for (int i = front.size() - 1; i >= 0; i--) {
      outline.add(plus(front.get(i), from), false);
    }
    outline.closeRing();
    return outline.toCoordinateArray();
  }

  /** Whether an edge slides to its left, which is away from the area. */
  private boolean leads(List<Coordinate> ring, int edge) {
    Coordinate start = ring.get(edge);
    Coordinate end = ring.get(edge + 1);
    return (end.x - start.x) * (to.y - from.y) > (end.y - start.y) * (to.x - from.x);
  }

  private static Coordinate plus(Coordinate point, Coordinate offset) {
    return new Coordinate(point.x + offset.x, point.y + offset.y);
  }
}
