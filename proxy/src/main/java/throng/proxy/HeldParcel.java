package throng.proxy;

import throng.client.wire.Parcel;

/** A {@link Parcel} as a holder keeps it. */
record HeldParcel(long feed, int sequence, HeldRows rows) {
  Parcel copy(int shard) {
    return new Parcel(feed, sequence, shard, rows.copy(0, rows.size()));
  }
}
