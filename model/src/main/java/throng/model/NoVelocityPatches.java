package throng.model;

import com.google.common.collect.ImmutableSortedMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Where the phones with no velocity are far over their share of the whole service area, as they are
 * in a town with a feed of its own. Each number is those beyond {@link
 * VaguePhones#mostWithoutVelocity}, held back like the {@link VaguePhones}.
 *
 * @param surplus by patch. A square of tiles has what its tiles do not list.
 * @param unlisted the sum of the squares that there was no room for
 */
public record NoVelocityPatches(ImmutableSortedMap<Integer, Integer> surplus, int unlisted) {
  public static final NoVelocityPatches NONE = new NoVelocityPatches(ImmutableSortedMap.of(), 0);

  /** It lists at most so many tiles, and as many squares. */
  public static final int MAX_OF_A_SIZE = 256;

  public static NoVelocityPatches of(EpochTotals totals) {
    return totals.parts().get(ManifestPart.NO_VELOCITY_PATCHES).orElse(NONE);
  }

  /** The most of them that can be in an area that meets these patches. */
  public long mostIn(IntPredicate meets) {
    long most = unlisted;
    for (Map.Entry<Integer, Integer> patch : surplus.entrySet()) {
      most += meets.test(patch.getKey()) ? patch.getValue() : 0;
    }
    return most;
  }

  void write(Output out) {
    out.unsigned(unlisted).unsigned(surplus.size());
    int next = 0;
    for (Map.Entry<Integer, Integer> patch : surplus.entrySet()) {
      out.unsigned((long) patch.getKey() - next).unsigned(patch.getValue());
      next = patch.getKey() + 1;
    }
  }

  static NoVelocityPatches read(Input in) {
    int unlisted = in.count();
    ImmutableSortedMap.Builder<Integer, Integer> surplus = ImmutableSortedMap.naturalOrder();
    int next = 0;
    for (int left = in.upTo(2 * MAX_OF_A_SIZE); left > 0; left--) {
      int patch = next + in.upTo(Integer.MAX_VALUE - 1 - next);
      surplus.put(patch, in.count());
      next = patch + 1;
    }
    return new NoVelocityPatches(surplus.buildOrThrow(), unlisted);
  }
}
