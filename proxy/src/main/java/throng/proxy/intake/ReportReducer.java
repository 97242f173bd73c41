package throng.proxy.intake;

import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.cloak.Tally;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.proxy.places.PlaceFinder;
import throng.proxy.wire.HeldRows;

/** Drops a report's exact position and velocity. Nothing else in a server ever reads them. */
final class ReportReducer {
  private final Grid grid;
  private final Motions motions;

  ReportReducer(Parameters parameters) {
    grid = parameters.grid();
    motions = parameters.motions();
  }

  /** Turns a parcel of {@link Rows} into one of {@link HeldRows}, row for row. */
  Parcel reduce(Parcel parcel, PlaceFinder places, long slot) {
    Rows exact = new Rows(parcel.rows());
    int size = exact.size();
    HeldRows held = new HeldRows(new byte[size * HeldRows.BYTES]);
    for (int row = 0; row < size; row++) {
      long phone = exact.phone(row);
      int cell = grid.cellAt(exact.longitude(row), exact.latitude(row));
      if (Shards.of(phone) != parcel.shard()) {
        held.set(row, 0, HeldRows.MISPLACED, 0);
      } else if (cell < 0) {
        held.set(row, 0, HeldRows.OUTSIDE, 0);
      } else {
        int key = Tally.key(cell, motions.classify(exact.speed(row), exact.heading(row)));
        held.set(row, phone, key, places.at(cell, exact.longitude(row), exact.latitude(row), slot));
      }
    }
    return new Parcel(parcel.feed(), parcel.sequence(), parcel.shard(), held.bytes());
  }
}
