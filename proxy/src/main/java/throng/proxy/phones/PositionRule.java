package throng.proxy.phones;

import static throng.proxy.phones.SortedReports.high;
import static throng.proxy.phones.SortedReports.pack;

import throng.client.wire.Rows;
import throng.index.area.ExcludedCells;
import throng.model.Grid;
import throng.proxy.wire.TileCounts;

/**
 * Where a position puts its phone in one epoch: in a cell, outside the service area, or on excluded
 * ground. A position's high half is its latitude.
 */
record PositionRule(Grid grid, ExcludedCells excluded) {
  /** The position of a phone that has left. No service area holds it, however it is widened. */
  static final long LEFT = pack(Rows.NO_POSITION, 0);

  /** The position of a phone that is in the service area, and not even roughly anywhere. */
  static final long NOWHERE = pack(Rows.NO_POSITION, 1);

  /** The position of a phone on excluded ground. Where on it is not kept. */
  static final long HIDDEN = pack(Rows.NO_POSITION, 2);

  /** In place of a cell: the phone has left, and is not carried. */
  static final long OUTSIDE = -1;

  /**
   * In place of a cell: the phone is in the rest object alone. It is carried there, or each of its
   * silences would show in the exact total, as no other phone's does.
   */
  static final long EXCLUDED = -2;

  /** The cell, as {@link Grid#cellAt} numbers it, {@link #OUTSIDE} or {@link #EXCLUDED}. */
  long cellOf(long position) {
    if (position == HIDDEN) {
      return EXCLUDED;
    }
    long cell = grid.cellAt((int) position, high(position));
    return cell < 0 ? OUTSIDE : excluded.contains(cell) ? EXCLUDED : cell;
  }

  /**
   * Where a phone that reported from a cell is some time later. Only a report takes it out of the
   * cells: the total would show the service area's edge, and a guess is no visit to excluded
   * ground.
   */
  long move(long position, int speed, int heading, int millis) {
    long moved = DeadReckoning.move(position, speed, heading, millis);
    return cellOf(moved) < 0 ? position : moved;
  }

  /** The point of a row with no position, from the words of its longitude and velocity. */
  static long poorFix(int rough, int remainder) {
    return rough == Rows.NOT_EVEN_ROUGHLY
        ? NOWHERE
        : pack(
            Rows.roughLatitude(rough) + (remainder >> Short.SIZE),
            Rows.roughLongitude(rough) + (short) remainder);
  }

  int nearestTile(long position) {
    return position == NOWHERE
        ? TileCounts.NO_TILE
        : grid.nearestTileTo((int) position, high(position));
  }
}
