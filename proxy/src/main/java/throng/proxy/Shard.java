package throng.proxy;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import throng.client.wire.Parcel;

/**
 * The parcels that a proxy holds of one shard and epoch. The set only grows, so whatever a holder
 * once tallied is still a prefix of it, however many attempts to seal the epoch came after.
 */
final class Shard {
  /** The digest of no parcels. */
  static final long EMPTY = 0;

  private final List<Parcel> parcels = new ArrayList<>();
  private final LongSet fingerprints = new LongOpenHashSet();
  private long digest = EMPTY;
  private int rows;

  /** The digest of a set of parcels is the sum of these. It says nothing about any phone. */
  static long fingerprint(Parcel parcel) {
    return HashCommon.murmurHash3(parcel.feed() + HashCommon.murmurHash3(parcel.sequence() + 1L));
  }

  static int rows(Parcel parcel) {
    return parcel.rows().length / HeldRows.BYTES;
  }

  /** Adds a parcel, or returns false if it is a resend. */
  boolean add(Parcel parcel) {
    long fingerprint = fingerprint(parcel);
    if (!fingerprints.add(fingerprint)) {
      return false;
    }
    parcels.add(parcel);
    digest += fingerprint;
    rows += rows(parcel);
    return true;
  }

  long digest() {
    return digest;
  }

  int rows() {
    return rows;
  }

  long[] fingerprints() {
    return fingerprints.toLongArray();
  }

  List<Parcel> except(long[] known) {
    LongSet skipped = new LongOpenHashSet(known);
    return parcels.stream().filter(parcel -> !skipped.contains(fingerprint(parcel))).toList();
  }

  List<Parcel> parcels() {
    return List.copyOf(parcels);
  }

  /** The parcels with a digest, if this set ever was exactly those. */
  Optional<List<Parcel>> asOf(long wanted) {
    long sum = digest;
    int size = parcels.size();
    while (sum != wanted && size > 0) {
      sum -= fingerprint(parcels.get(--size));
    }
    return sum == wanted ? Optional.of(List.copyOf(parcels.subList(0, size))) : Optional.empty();
  }
}
