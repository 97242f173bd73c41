package throng.proxy.holding;

import throng.client.wire.Parcel;
import throng.proxy.wire.HeldRows;

/** A {@link Parcel} as a holder keeps it. */
record HeldParcel(long feed, int sequence, HeldRows rows) {
  Parcel copy(int shard) {
    return new Parcel(feed, sequence, shard, rows.copy(0, rows.size()));
  }
}
