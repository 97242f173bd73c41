package throng.index.geometry;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateArrays;

/**
 * Edges of a ring that follow each other and all face forwards, or all backwards, for one {@link
 * Translation}. Its points are in the order of their positions across the slide.
 */
final class EdgeRun {
  private final Translation translation;
  private final boolean leads;
  private final Coordinate[] points;
  private final double[] across;

  /** Takes points, and their positions across, in the ring's order. */
  private EdgeRun(Translation translation, Coordinate[] points, double[] across) {
    this.translation = translation;
    this.points = points;
    this.across = across;
    leads = across[1] > across[0];
    if (!leads) {
      CoordinateArrays.reverse(points);
      Doubles.reverse(across);
    }
  }

  /** Cuts a ring with the inside on its left. Edges that run along the slide are left out. */
  static List<EdgeRun> split(Coordinate[] ring, Translation translation) {
    double[] across = new double[ring.length];
    Arrays.setAll(across, i -> translation.across(ring[i]));
    List<EdgeRun> runs = new ArrayList<>();
    int first = 0;
    for (int end = 2; end <= ring.length; end++) {
      double rise = across[end - 1] - across[end - 2];
      if (end == ring.length || rise * (across[end] - across[end - 1]) <= 0) {
        if (rise != 0) {
          Coordinate[] points = Arrays.copyOfRange(ring, first, end);
          runs.add(new EdgeRun(translation, points, Arrays.copyOfRange(across, first, end)));
        }
        first = end - 1;
      }
    }
    return runs;
  }

  /** Orders runs that overlap across the slide, from back to front. */
  static int compareAlong(EdgeRun a, EdgeRun b) {
    double from = Math.max(a.start(), b.start());
    // No round fraction, or symmetric shapes would be probed just where they touch.
    double probe = from + (Math.min(a.end(), b.end()) - from) / Math.E;
    return Double.compare(a.along(probe), b.along(probe));
  }

  /** Whether it faces forwards. */
  boolean leads() {
    return leads;
  }

  double start() {
    return across[0];
  }

  double end() {
    return across[across.length - 1];
  }

  /** How far along the slide the run is, at a position across it. */
  double along(double position) {
    return translation.along(pointAt(position));
  }

  /** The position of the first point after one that is before the run's end. */
  double nextPoint(double position) {
    return across[MonotoneChain.edgeAt(across, position) + 1];
  }

  List<Coordinate> inRingOrder() {
    return leads ? Arrays.asList(points) : Lists.reverse(Arrays.asList(points));
  }

  /** The part between two positions, in the ring's order. */
  List<Coordinate> part(double from, double to) {
    List<Coordinate> part = new ArrayList<>(points.length);
    part.add(pointAt(from));
    for (int i = MonotoneChain.edgeAt(across, from) + 1; across[i] < to; i++) {
      part.add(points[i]);
    }
    part.add(pointAt(to));
    if (!leads) {
      Collections.reverse(part);
    }
    return part;
  }

  private Coordinate pointAt(double position) {
    int edge = MonotoneChain.edgeAt(across, position);
    return translation.pointAt(position, points[edge], points[edge + 1]);
  }
}
