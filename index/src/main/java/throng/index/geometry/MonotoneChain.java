package throng.index.geometry;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;

/**
 * A run of a ring's edges that all head into the same quarter of the compass, or one edge that runs
 * due north or south. It passes through any box at most once, so with a running integral the area
 * under it takes a few binary searches, however many edges it has.
 *
 * <p>Points are kept from west to east, and a falling chain is mirrored north to south, so that
 * both coordinates rise.
 */
final class MonotoneChain {
  /** From {@link #areaUnder}: the chain passes wholly north of the box. */
  static final double ABOVE = -1;

  /** From {@link #areaUnder}: the chain passes wholly south of the box. */
  static final double BELOW = -2;

  final double west;
  final double south;
  final double east;
  final double north;

  /** 1 if the ring runs westward here, so that the inside lies to the south, and otherwise -1. */
  final int sign;

  private final boolean mirrored;
  private final double[] xs;
  private final double[] ys;

  /** The integral of {@code y - ys[0]} up to each point. */
  private final double[] integrals;

  private MonotoneChain(Coordinate[] ring, int first, int last) {
    boolean westward = ring[last].x < ring[first].x;
    sign = westward ? 1 : -1;
    mirrored = westward ? ring[first].y < ring[last].y : ring[last].y < ring[first].y;
    xs = new double[last - first + 1];
    ys = new double[xs.length];
    integrals = new double[xs.length];
    for (int i = 0; i < xs.length; i++) {
      Coordinate point = ring[westward ? last - i : first + i];
      xs[i] = point.x;
      ys[i] = mirrored ? -point.y : point.y;
      integrals[i] = i == 0 ? 0 : integral(i - 1, xs[i], ys[i]);
    }
    west = xs[0];
    east = xs[xs.length - 1];
    south = Math.min(ring[first].y, ring[last].y);
    north = Math.max(ring[first].y, ring[last].y);
  }

  /** Cuts a closed ring, whose inside is on its left, into chains. */
  static List<MonotoneChain> split(Coordinate[] ring) {
    List<MonotoneChain> chains = new ArrayList<>();
    int first = 0;
    for (int i = 1; i < ring.length; i++) {
      int quarter = quarter(ring[i - 1], ring[i]);
      if (i == ring.length - 1 || quarter < 0 || quarter != quarter(ring[i], ring[i + 1])) {
        chains.add(new MonotoneChain(ring, first, i));
        first = i;
      }
    }
    return chains;
  }

  private static int quarter(Coordinate from, Coordinate to) {
    return from.x == to.x ? -1 : (to.x > from.x ? 2 : 0) + (to.y > from.y ? 1 : 0);
  }

  /**
   * The area of a box that lies south of the chain, if the chain passes through the box's interior.
   * The box must lie within the chain's own range from west to east.
   */
  double areaUnder(double w, double s, double e, double n) {
    double low = mirrored ? -n : s;
    double high = mirrored ? -s : n;
    int in = edgeAt(xs, w);
    double inX = w;
    double inY = interpolate(xs, ys, in, w);
    if (inY >= high) {
      return mirrored ? BELOW : ABOVE;
    }
    int out = edgeAt(xs, e);
    double outX = e;
    double outY = interpolate(xs, ys, out, e);
    if (outY <= low) {
      return mirrored ? ABOVE : BELOW;
    }
    if (inY < low) {
      in = edgeAt(ys, low);
      inX = interpolate(ys, xs, in, low);
      inY = low;
    }
    if (outY > high) {
      out = edgeAt(ys, high);
      outX = interpolate(ys, xs, out, high);
      outY = high;
    }
    double area =
        integral(out, outX, outY)
            - integral(in, inX, inY)
            - (low - ys[0]) * (outX - inX)
            + (e - outX) * (n - s);
    return Math.max(0, mirrored ? (e - w) * (n - s) - area : area);
  }

  /**
   * Gives a gate the part of each edge that lies in its box. An edge that runs along the box's side
   * belongs to the box that is outside the area, since that is where people come in from.
   */
  void addEdges(double w, double s, double e, double n, BoundaryFlux flux) {
    double low = mirrored ? -n : s;
    double high = mirrored ? -s : n;
    for (int i = edgeAt(xs, w); i < xs.length - 1 && xs[i] <= e && ys[i] <= high; i++) {
      double dx = xs[i + 1] - xs[i];
      double dy = ys[i + 1] - ys[i];
      double eastward = -sign * dx;
      double northward = mirrored ? sign * dy : -sign * dy;
      double from = 0;
      double to = 1;
      if (dx != 0) {
        from = Math.max(from, (w - xs[i]) / dx);
        to = Math.min(to, (e - xs[i]) / dx);
      } else if (!inRange(xs[i], w, e, northward > 0)) {
        continue;
      }
      if (dy != 0) {
        from = Math.max(from, (low - ys[i]) / dy);
        to = Math.min(to, (high - ys[i]) / dy);
      } else if (!inRange(mirrored ? -ys[i] : ys[i], s, n, eastward < 0)) {
        continue;
      }
      if (from < to) {
        flux.add(eastward * (to - from), northward * (to - from));
      }
    }
  }

  private static boolean inRange(double value, double low, double high, boolean outsideIsHigher) {
    return outsideIsHigher ? low <= value && value < high : low < value && value <= high;
  }

  private double integral(int edge, double x, double y) {
    return integrals[edge] + (x - xs[edge]) * ((ys[edge] + y) / 2 - ys[0]);
  }

  /** The last edge that starts at or before a value, or else the first. */
  static int edgeAt(double[] rising, double value) {
    int edge = 0;
    for (int left = rising.length - 1; left > 1; left -= left >> 1) {
      int probe = edge + (left >> 1);
      edge = rising[probe] <= value ? probe : edge;
    }
    return edge;
  }

  /** Multiplies before it divides, so that an edge through a cell's corner meets it exactly. */
  private static double interpolate(double[] known, double[] wanted, int edge, double value) {
    if (value >= known[edge + 1]) {
      return wanted[edge + 1];
    }
    double rise = wanted[edge + 1] - wanted[edge];
    return wanted[edge] + (value - known[edge]) * rise / (known[edge + 1] - known[edge]);
  }
}
