package throng.proxy.wire;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import throng.model.Input;
import throng.model.Output;

/** Phones by tile, in order of the tiles. A country has too many tiles to send them as a map. */
@SuppressWarnings("ArrayRecordComponent")
public record TileCounts(int[] tiles, int[] counts) {
  /** In place of the tile of phones that are not known to be in any. */
  public static final int NO_TILE = -1;

  public static final TileCounts NONE = of(Map.of());

  public static TileCounts of(Map<Integer, Integer> byTile) {
    LongArrayList packed = new LongArrayList(byTile.size());
    byTile.forEach((tile, count) -> packed.add(pack(tile, count)));
    return ofPacked(packed);
  }

  /** As it travels: each step to the next tile, and its count, mostly in a byte each. */
  @JsonValue
  byte[] encode() {
    Output out = new Output().unsigned(tiles.length);
    for (int i = 0; i < tiles.length; i++) {
      out.unsigned(Integer.toUnsignedLong(tiles[i] - (i == 0 ? NO_TILE : tiles[i - 1])));
      out.unsigned(Integer.toUnsignedLong(counts[i]));
    }
    return out.toByteArray();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static TileCounts decode(byte[] bytes) {
    Input in = new Input(bytes);
    int[] tiles = new int[in.length()];
    int[] counts = new int[tiles.length];
    for (int i = 0, tile = NO_TILE; i < tiles.length; i++) {
      tile += (int) in.unsigned();
      tiles[i] = tile;
      counts[i] = (int) in.unsigned();
    }
    return new TileCounts(tiles, counts);
  }

  static long pack(int tile, int count) {
    return (long) tile << Integer.SIZE | Integer.toUnsignedLong(count);
  }

  /** Takes {@linkplain #pack packed} counts of different tiles, in any order. */
  static TileCounts ofPacked(LongList packed) {
    long[] sorted = packed.toLongArray();
    Arrays.sort(sorted);
    TileCounts all = new TileCounts(new int[sorted.length], new int[sorted.length]);
    for (int i = 0; i < sorted.length; i++) {
      all.tiles[i] = (int) (sorted[i] >> Integer.SIZE);
      all.counts[i] = (int) sorted[i];
    }
    return all;
  }

  public static TileCounts sum(List<TileCounts> some) {
    if (some.size() <= 1) {
      return some.isEmpty() ? NONE : some.get(0);
    }
    int half = some.size() / 2;
    return sum(some.subList(0, half)).plus(sum(some.subList(half, some.size())));
  }

  private TileCounts plus(TileCounts other) {
    int[] both = new int[tiles.length + other.tiles.length];
    int[] sums = new int[both.length];
    int size = 0;
    for (int i = 0, j = 0; i + j < both.length; size++) {
      long own = i < tiles.length ? tiles[i] : Long.MAX_VALUE;
      long others = j < other.tiles.length ? other.tiles[j] : Long.MAX_VALUE;
      both[size] = (int) Math.min(own, others);
      sums[size] = (own <= others ? counts[i++] : 0) + (others <= own ? other.counts[j++] : 0);
    }
    return new TileCounts(Arrays.copyOf(both, size), Arrays.copyOf(sums, size));
  }

  public TileCounts withoutZeros() {
    int[] kept = IntStream.range(0, tiles.length).filter(i -> counts[i] != 0).toArray();
    TileCounts some = new TileCounts(new int[kept.length], new int[kept.length]);
    for (int i = 0; i < kept.length; i++) {
      some.tiles[i] = tiles[kept[i]];
      some.counts[i] = counts[kept[i]];
    }
    return some;
  }

  /** Their sum. It keeps the tiles' order, which is the quickest to look others up in. */
  public static Map<Integer, Integer> byTile(List<TileCounts> some) {
    Int2IntLinkedOpenHashMap sums = new Int2IntLinkedOpenHashMap();
    for (TileCounts each : some) {
      for (int i = 0; i < each.tiles.length; i++) {
        sums.addTo(each.tiles[i], each.counts[i]);
      }
    }
    return sums;
  }

  public int in(int tile) {
    int at = Arrays.binarySearch(tiles, tile);
    return at < 0 ? 0 : counts[at];
  }

  public TileCounts only(IntPredicate tile) {
    int[] some = Arrays.stream(tiles).filter(tile).toArray();
    return new TileCounts(some, Arrays.stream(some).map(this::in).toArray());
  }

  public long total() {
    return Arrays.stream(counts).asLongStream().sum();
  }
}
