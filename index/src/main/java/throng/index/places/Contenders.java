package throng.index.places;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The points that no other outdoes. One outdoes another if its lead in x makes up for all that it
 * is behind by in y and z. Of equal points it keeps the first.
 */
final class Contenders {
  /** A point's three numbers, and then its id. */
  private static final int WIDTH = 4;

  private long[] points = new long[8 * WIDTH];
  private int end;

  void add(long x, long y, long z, int id) {
    for (int at = 0; at < end; at += WIDTH) {
      if (outdoes(points[at], points[at + 1], points[at + 2], x, y, z)) {
        return;
      }
    }
    int before = end;
    end = 0;
    for (int at = 0; at < before; at += WIDTH) {
      if (!outdoes(x, y, z, points[at], points[at + 1], points[at + 2])) {
        append(points[at], points[at + 1], points[at + 2], points[at + 3]);
      }
    }
    append(x, y, z, id);
  }

  void markIn(BitSet ids) {
    for (int at = 0; at < end; at += WIDTH) {
      ids.set((int) points[at + 3]);
    }
  }

  /** The numbers are noisy, so a branch for each would often be mispredicted. */
  private static boolean outdoes(long x, long y, long z, long otherX, long otherY, long otherZ) {
    long lead = x - otherX;
    long withY = lead + y - otherY;
    return (lead | withY | (lead + z - otherZ) | (withY + z - otherZ)) >= 0;
  }

  private void append(long x, long y, long z, long id) {
    if (end == points.length) {
      points = Arrays.copyOf(points, 2 * end);
    }
    points[end++] = x;
    points[end++] = y;
    points[end++] = z;
    points[end++] = id;
  }
}
