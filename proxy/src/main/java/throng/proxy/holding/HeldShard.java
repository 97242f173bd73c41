package throng.proxy.holding;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import throng.client.wire.Parcel;
import throng.net.CallException;
import throng.proxy.decisions.Decision;
import throng.proxy.memory.BufferPool;
import throng.proxy.phones.HeldParcel;

/**
 * The parcels that a proxy holds of one shard and epoch. The set only grows, so whatever a holder
 * once tallied is still a prefix of it, however many attempts to seal the epoch came after.
 */
final class HeldShard {
  private final List<HeldParcel> parcels = new ArrayList<>();
  private final LongSet fingerprints = new LongOpenHashSet();

  /** By their digests, sets that another holder has tallied, and that are no prefix of this one. */
  private final Map<Long, List<HeldParcel>> named = new HashMap<>();

  private long digest = Decision.NONE;
  private int rows;

  /** The digest of a set of parcels is the sum of these. It says nothing about any phone. */
  private static long fingerprint(long feed, int sequence) {
    return HashCommon.murmurHash3(feed + HashCommon.murmurHash3(sequence + 1L));
  }

  private static long fingerprint(HeldParcel parcel) {
    return fingerprint(parcel.feed(), parcel.sequence());
  }

  /** Keeps a parcel in an arena, or returns false if it is a resend. */
  boolean add(Parcel parcel, BufferPool.Arena arena) {
    long fingerprint = fingerprint(parcel.feed(), parcel.sequence());
    if (!fingerprints.add(fingerprint)) {
      return false;
    }
    HeldParcel kept = HeldParcel.keep(parcel, arena);
    parcels.add(kept);
    digest += fingerprint;
    rows += kept.size();
    return true;
  }

  long digest() {
    return digest;
  }

  int rows() {
    return rows;
  }

  int count() {
    return parcels.size();
  }

  boolean hasAll(List<Long> some) {
    return fingerprints.containsAll(some);
  }

  long[] fingerprints() {
    return fingerprints.toLongArray();
  }

  /** Those of a set that it has tallied. */
  long[] fingerprints(long tallied) {
    return asOf(tallied).orElseThrow(HeldShard::lacking).stream()
        .mapToLong(HeldShard::fingerprint)
        .toArray();
  }

  /** Remembers some of its parcels as a set, for {@link #asOf} to find. */
  void name(long[] some) {
    LongSet wanted = new LongOpenHashSet(some);
    if (!fingerprints.containsAll(wanted)) {
      throw lacking();
    }
    named.put(
        Decision.NONE + Arrays.stream(some).sum(),
        parcels.stream().filter(parcel -> wanted.contains(fingerprint(parcel))).toList());
  }

  private static CallException lacking() {
    return new CallException(CallException.Code.UNAVAILABLE, "those parcels are not here");
  }

  List<HeldParcel> except(long[] known) {
    LongSet skipped = new LongOpenHashSet(known);
    return parcels.stream().filter(parcel -> !skipped.contains(fingerprint(parcel))).toList();
  }

  List<HeldParcel> parcels() {
    return List.copyOf(parcels);
  }

  /** The parcels with a digest, if this set ever was exactly those, or they were named. */
  Optional<List<HeldParcel>> asOf(long wanted) {
    long sum = digest;
    int size = parcels.size();
    while (sum != wanted && size > 0) {
      sum -= fingerprint(parcels.get(--size));
    }
    return sum == wanted
        ? Optional.of(List.copyOf(parcels.subList(0, size)))
        : Optional.ofNullable(named.get(wanted));
  }
}
