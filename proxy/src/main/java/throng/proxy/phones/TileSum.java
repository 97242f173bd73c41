package throng.proxy.phones;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import throng.cloak.RadixSort;
import throng.proxy.wire.TileCounts;

/**
 * Phones by tile, as they are added up. A network's feed has phones in every tile of a country, so
 * nothing is hashed: single changes are listed and sorted, and whole sums are merged in order.
 */
final class TileSum {
  /** So many changes are sorted within the cache. */
  private static final int MOST_CHANGES = 1 << 15;

  /** No shard has so many phones that their number needs more. */
  private static final int COUNT_BITS = Integer.SIZE - 1;

  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  private final List<TileCounts> parts = new ArrayList<>(0);

  /** Each is a tile (high half), and its phones. */
  private final LongArrayList changes = new LongArrayList(0);

  void addTo(int tile, int phones) {
    changes.add(Halves.pack(tile, phones));
    if (changes.size() == MOST_CHANGES) {
      parts.add(sumOfChanges());
      changes.clear();
    }
  }

  /** It leaves the other as it is. */
  void add(TileSum other) {
    parts.addAll(other.parts);
    if (!other.changes.isEmpty()) {
      parts.add(other.sumOfChanges());
    }
  }

  /** Adds it all up, so that no later reader has to. */
  void settle() {
    if (!changes.isEmpty()) {
      parts.add(sumOfChanges());
    }
    changes.clear();
    changes.trim();
    if (parts.size() > 1) {
      TileCounts all = TileCounts.sum(parts).withoutZeros();
      parts.clear();
      parts.add(all);
    }
  }

  /** Once it is settled. */
  TileCounts counts() {
    return TileCounts.sum(parts);
  }

  /** It has no zeros. */
  private TileCounts sumOfChanges() {
    long[] keys = changes.toLongArray();
    int least = Integer.MAX_VALUE;
    for (long key : keys) {
      least = Math.min(least, Halves.high(key));
    }
    // A tile may take all 32 bits, and a key has no sign.
    for (int i = 0; i < keys.length; i++) {
      keys[i] = ((long) Halves.high(keys[i]) - least) << COUNT_BITS | (keys[i] & COUNT_MASK);
    }
    long[] sorted = RadixSort.sort(keys, new long[keys.length], keys.length, COUNT_BITS);
    int[] tiles = new int[keys.length + 1];
    int[] counts = new int[keys.length + 1];
    int size = 0;
    int sum = 0;
    long last = -1;
    for (long key : sorted) {
      long tile = key >>> COUNT_BITS;
      int isNew = (int) ((last - tile) >> 63);
      size += (isNew & (sum | -sum)) >>> 31;
      sum = (sum & ~isNew) + ((int) key << 1 >> 1);
      tiles[size] = (int) (tile + least);
      counts[size] = sum;
      last = tile;
    }
    size += sum == 0 ? 0 : 1;
    return new TileCounts(Arrays.copyOf(tiles, size), Arrays.copyOf(counts, size));
  }
}
