package throng.proxy.catalog;

import java.util.stream.IntStream;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.buffer.BufferOp;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.simplify.DouglasPeuckerSimplifier;

/**
 * A thread is ground too narrow to hold a crowd. It can be laid where nobody goes, to give one room
 * the minimum area, or to tie the room to a distant field.
 */
final class ThinGround {
  /** A platform 10 m wide is no thread with the default cell, even once its corners are rounded. */
  static final double WIDTH_IN_CELLS = 0.08;

  private static final int SIDES_PER_QUARTER = 2;

  private ThinGround() {}

  /**
   * Whether taking the threads from a polygon, in metres, leaves nothing, or a piece with under
   * half a cell's area. Pieces within a cell of each other count as one.
   */
  static boolean isNeededBy(Geometry polygon, double cell) {
    double half = cell * WIDTH_IN_CELLS / 2;
    Geometry core = buffer(DouglasPeuckerSimplifier.simplify(polygon, half / 10), -half);
    Geometry wide = buffer(core, half);
    Geometry groups =
        buffer(
            DouglasPeuckerSimplifier.simplify(buffer(core, 2 * half), half / 2), cell / 2 - half);
    return wide.isEmpty()
        || IntStream.range(0, groups.getNumGeometries())
            .mapToObj(
                i -> OverlayNGRobust.overlay(wide, groups.getGeometryN(i), OverlayNG.INTERSECTION))
            .anyMatch(piece -> piece.getArea() < cell * cell / 2);
  }

  private static Geometry buffer(Geometry shape, double metres) {
    return BufferOp.bufferOp(shape, metres, SIDES_PER_QUARTER);
  }
}
