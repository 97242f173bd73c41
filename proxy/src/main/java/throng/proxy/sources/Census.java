package throng.proxy.sources;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import throng.model.Grid;
import throng.proxy.sources.Patches.PatchId;
import throng.proxy.sources.Patches.PatchLevel;

/**
 * How many phones each patch should have, as held back. It lists those that have enough to show.
 *
 * @param grid tells whether its patches' ids are still those of the service area
 * @param millis when it was taken
 * @param levels one for each {@link PatchLevel}. For each patch, it has the step from the last
 *     one's id, which mostly takes a byte in the ledger, and then its phones.
 */
public record Census(long grid, long millis, List<ImmutableIntArray> levels) {
  /** Of a level; about a megabyte. The emptiest are left to the patches that hold them. */
  static final int MOST_PATCHES = 1 << 18;

  static Census of(PatchSums phones, Patches patches, long millis) {
    double floor = patches.noise().floor();
    return new Census(
        name(patches.grid()),
        millis,
        Arrays.stream(PatchLevel.values())
            .map(level -> phones.at(level, key -> phones.of(key) >= floor))
            .map(keys -> pack(fullest(keys, phones), phones))
            .toList());
  }

  private static List<PatchId> fullest(List<PatchId> keys, PatchSums phones) {
    return keys.size() <= MOST_PATCHES
        ? keys
        : keys.stream()
            .sorted(Comparator.comparingDouble(key -> -phones.of(key)))
            .limit(MOST_PATCHES)
            .sorted(Comparator.comparingInt(PatchId::id))
            .toList();
  }

  private static ImmutableIntArray pack(List<PatchId> keys, PatchSums phones) {
    ImmutableIntArray.Builder packed = ImmutableIntArray.builder(2 * keys.size());
    int last = 0;
    for (PatchId key : keys) {
      packed.add(key.id() - last).add((int) Math.round(phones.of(key)));
      last = key.id();
    }
    return packed.build();
  }

  /** It must be {@linkplain #isOf of their grid}. */
  @SuppressWarnings("EnumOrdinal") // The levels are fixed.
  PatchSums numbers(Patches patches) {
    PatchSums phones = patches.empty();
    for (int level = 0; level < levels.size(); level++) {
      ImmutableIntArray packed = levels.get(level);
      PatchLevel named = PatchLevel.values()[level];
      for (int at = 0, id = 0; at < packed.length(); at += 2) {
        id += packed.get(at);
        phones.put(patches.patch(named, id), packed.get(at + 1));
      }
    }
    return phones;
  }

  boolean isOf(Grid other) {
    return grid == name(other);
  }

  private static long name(Grid grid) {
    return Arrays.hashCode(
        new long[] {grid.tiles(), grid.globalTile(0), grid.globalTile(grid.tiles() - 1)});
  }
}
