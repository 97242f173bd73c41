package throng.proxy.sources;

import com.google.common.primitives.ImmutableIntArray;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.ObjDoubleConsumer;
import throng.model.Grid;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/**
 * How many phones each patch should have, as held back. It lists those that have enough to show.
 *
 * @param grid tells whether its patches' numbers are still those of the service area
 * @param millis when it was taken
 * @param steps from each patch's key to the next one's, which take a byte each in the ledger
 */
public record Census(long grid, long millis, ImmutableIntArray steps, ImmutableIntArray phones) {
  /** About a megabyte. Beyond that the emptiest are left to the patches that hold them. */
  static final int MOST_PATCHES = 1 << 18;

  private static final int LEVEL_SHIFT = 29;
  private static final PatchLevel[] LEVELS = PatchLevel.values();

  boolean isOf(Grid other) {
    return grid == name(other);
  }

  private static long name(Grid grid) {
    return Arrays.hashCode(
        new long[] {grid.tiles(), grid.globalTile(0), grid.globalTile(grid.tiles() - 1)});
  }

  @SuppressWarnings("EnumOrdinal") // The levels are fixed.
  private static int key(PatchId patch) {
    return patch.level().ordinal() << LEVEL_SHIFT | patch.id();
  }

  /** For looking patches up. */
  Numbers numbers() {
    int[] keys = steps.toArray();
    for (int at = 1; at < keys.length; at++) {
      keys[at] += keys[at - 1];
    }
    return new Numbers(keys, phones);
  }

  /** The patches of a census. */
  static final class Numbers {
    static final Numbers NONE = new Numbers(new int[0], ImmutableIntArray.of());

    private final int[] keys;
    private final ImmutableIntArray phones;

    private Numbers(int[] keys, ImmutableIntArray phones) {
      this.keys = keys;
      this.phones = phones;
    }

    double of(PatchId patch, double ifUnlisted) {
      int at = Arrays.binarySearch(keys, key(patch));
      return at < 0 ? ifUnlisted : phones.get(at);
    }

    void forEach(ObjDoubleConsumer<PatchId> action) {
      for (int at = 0; at < keys.length; at++) {
        PatchLevel level = LEVELS[keys[at] >>> LEVEL_SHIFT];
        action.accept(new PatchId(level, keys[at] & ((1 << LEVEL_SHIFT) - 1)), phones.get(at));
      }
    }
  }

  /** Takes patches in any order. One that is added again has the greater number. */
  static final class Builder {
    private final LongArrayList packed = new LongArrayList();

    void add(PatchId patch, double phones) {
      packed.add((long) key(patch) << Integer.SIZE | Math.round(phones));
    }

    Census build(Grid grid, long millis) {
      long[] all = packed.toLongArray();
      Arrays.sort(all);
      int size = 0;
      for (int at = 0; at < all.length; at++) {
        if (at + 1 == all.length || all[at] >> Integer.SIZE != all[at + 1] >> Integer.SIZE) {
          all[size++] = all[at];
        }
      }
      int tooFew = size <= MOST_PATCHES ? -1 : greatestLeftOut(all, size);
      ImmutableIntArray.Builder steps = ImmutableIntArray.builder(size);
      ImmutableIntArray.Builder phones = ImmutableIntArray.builder(size);
      int last = 0;
      for (int at = 0; at < size; at++) {
        if ((int) all[at] > tooFew) {
          steps.add((int) (all[at] >> Integer.SIZE) - last);
          phones.add((int) all[at]);
          last = (int) (all[at] >> Integer.SIZE);
        }
      }
      return new Census(name(grid), millis, steps.build(), phones.build());
    }

    private static int greatestLeftOut(long[] all, int size) {
      return Arrays.stream(all, 0, size)
          .mapToInt(each -> (int) each)
          .sorted()
          .toArray()[size - MOST_PATCHES - 1];
    }
  }
}
