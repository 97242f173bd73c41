package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.Arrays;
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
 * @param gains likewise, those of its phones that a patch has gained in the last minute or so, or
 *     in a surge that goes on
 */
public record Census(
    long grid,
    long millis,
    List<ImmutableIntArray> levels,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<ImmutableIntArray> gains) {
  /** Of a level; about a megabyte. The emptiest are left to the patches that hold them. */
  static final int MOST_PATCHES = 1 << 18;

  /** Likewise, of those that have gained. */
  private static final int MOST_GAINS = 1 << 14;

  static Census of(PatchSums phones, PatchSums gains, Patches patches, long millis) {
    double floor = patches.noise().floor();
    return new Census(
        name(patches.grid()),
        millis,
        pack(phones, floor, MOST_PATCHES),
        pack(gains, floor / 2, MOST_GAINS));
  }

  private static List<ImmutableIntArray> pack(PatchSums phones, double least, int most) {
    return Arrays.stream(PatchLevel.values())
        .map(level -> phones.at(level, key -> phones.of(key) >= least))
        .map(keys -> pack(fullest(keys, phones, most), phones))
        .toList();
  }

  /** They stay in order, and of equals the first are kept. */
  private static List<PatchId> fullest(List<PatchId> keys, PatchSums phones, int most) {
    if (keys.size() <= most) {
      return keys;
    }
    double[] all = keys.stream().mapToDouble(phones::of).toArray();
    Arrays.sort(all);
    double least = all[all.length - most];
    long ties =
        Arrays.stream(all, all.length - most, all.length).filter(each -> each == least).count();
    List<PatchId> kept = new ArrayList<>(most);
    for (PatchId key : keys) {
      if (phones.of(key) > least || (phones.of(key) == least && ties-- > 0)) {
        kept.add(key);
      }
    }
    return kept;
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
  PatchSums numbers(Patches patches) {
    return unpack(levels, patches);
  }

  /** Likewise. */
  PatchSums gained(Patches patches) {
    return unpack(gains, patches);
  }

  @SuppressWarnings("EnumOrdinal") // The levels are fixed.
  private static PatchSums unpack(List<ImmutableIntArray> levels, Patches patches) {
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
