package throng.proxy.holding;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import throng.client.Verdict;
import throng.client.wire.FeedProtocol.Ruling;
import throng.cloak.Tally;
import throng.model.Grid;
import throng.proxy.wire.HeldRows;

/**
 * One shard's parcels, with one winning row for each phone: the first by feed, sequence and row.
 * Any holder of the same parcels finds the same winners, and so the same verdicts.
 */
final class Winners {
  private static final int NONE = -1;

  private final List<HeldParcel> parcels;

  /** Rows are numbered through all the parcels, in order. */
  private final BitSet beaten = new BitSet();

  private final Int2IntMap winnersKey = new Int2IntOpenHashMap();

  Winners(List<HeldParcel> unordered) {
    parcels =
        unordered.stream()
            .sorted(
                Comparator.comparingLong(HeldParcel::feed).thenComparingInt(HeldParcel::sequence))
            .toList();
    List<HeldRows> all = parcels.stream().map(HeldParcel::rows).toList();
    int size = all.stream().mapToInt(HeldRows::size).sum();
    Sieve sieve = new Sieve(size);
    all.forEach(rows -> sift(rows, sieve));
    Long2IntMap winners = new Long2IntOpenHashMap(size / 64);
    winners.defaultReturnValue(NONE);
    int first = 0;
    for (HeldRows rows : all) {
      enter(rows, first, sieve, winners);
      first += rows.size();
    }
  }

  int duplicates() {
    return winnersKey.size();
  }

  /** Adds each winner's key to {@code keys}, and its row to {@code visits} if it is in a place. */
  void collect(IntArrayList keys, ByteArrayOutputStream visits) {
    int first = 0;
    for (HeldParcel parcel : parcels) {
      HeldRows rows = parcel.rows();
      for (int row = 0, size = rows.size(); row < size; row++) {
        if (rows.key(row) >= 0 && !beaten.get(first + row)) {
          keys.add(rows.key(row));
          if (rows.place(row) != 0) {
            visits.writeBytes(rows.copy(row, 1));
          }
        }
      }
      first += rows.size();
    }
  }

  /** Each feed's ruling, given the tiles that were released. */
  Map<Long, Ruling> rule(int shard, Grid grid, BitSet tiles) {
    Map<Long, Ruling> rulings = new HashMap<>();
    IntArrayList included = new IntArrayList();
    IntArrayList exceptions = new IntArrayList();
    int first = 0;
    for (int i = 0; i < parcels.size(); i++) {
      HeldParcel parcel = parcels.get(i);
      HeldRows rows = parcel.rows();
      included.add(parcel.sequence());
      for (int row = 0, size = rows.size(); row < size; row++) {
        Verdict verdict = verdict(rows.key(row), first + row, grid, tiles);
        if (verdict != Verdict.COUNTED) {
          exceptions.add(parcel.sequence());
          exceptions.add(row);
          exceptions.add(verdict.code());
        }
      }
      first += rows.size();
      if (i + 1 == parcels.size() || parcels.get(i + 1).feed() != parcel.feed()) {
        rulings.put(
            parcel.feed(), new Ruling(shard, included.toIntArray(), exceptions.toIntArray()));
        included.clear();
        exceptions.clear();
      }
    }
    return rulings;
  }

  private static void sift(HeldRows rows, Sieve sieve) {
    for (int row = 0, size = rows.size(); row < size; row++) {
      sieve.add(rows.phone(row));
    }
  }

  private void enter(HeldRows rows, int first, Sieve sieve, Long2IntMap winners) {
    for (int row = 0, size = rows.size(); row < size; row++) {
      if (sieve.suspects(rows.phone(row)) && rows.key(row) >= 0) {
        int earlier = winners.putIfAbsent(rows.phone(row), rows.key(row));
        if (earlier != NONE) {
          beaten.set(first + row);
          winnersKey.put(first + row, earlier);
        }
      }
    }
  }

  private Verdict verdict(int key, int number, Grid grid, BitSet tiles) {
    if (key < 0) {
      return key == HeldRows.OUTSIDE ? Verdict.OUTSIDE : Verdict.INVALID;
    }
    if (beaten.get(number)) {
      return tiles.get(Tally.tile(grid, winnersKey.get(number)))
          ? Verdict.DUPLICATE
          : Verdict.SPARSE;
    }
    return tiles.get(Tally.tile(grid, key)) ? Verdict.COUNTED : Verdict.SPARSE;
  }
}
