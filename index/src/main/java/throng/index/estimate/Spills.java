package throng.index.estimate;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Adds up the {@link Spill} on each side of an outline, in each of some epochs. */
final class Spills {
  /**
   * A narrow area has no region wholly inside, so the outer neighbours stand in, with this weight.
   * It is small because they may be the very crowd that spills in.
   */
  private static final double STAND_IN = 0.2;

  private final Side outer;
  private final Side inner;

  /** By epoch: the mean of the neighbours' own weights. */
  private final double[] background;

  @SuppressWarnings("ArrayRecordComponent") // Nobody compares these.
  private record Side(boolean isInner, double[] users, double[] compared, double[] excess) {
    double share(double inside) {
      return isInner ? inside : 1 - inside;
    }
  }

  /** Takes the arrays to add to. */
  Spills(int epochs, Function<OutlineSum, double[]> sums) {
    outer =
        new Side(
            false,
            sums.apply(OutlineSum.OUTER_USERS),
            sums.apply(OutlineSum.OUTER_COMPARED),
            sums.apply(OutlineSum.OUTER_EXCESS));
    inner =
        new Side(
            true,
            sums.apply(OutlineSum.INNER_USERS),
            sums.apply(OutlineSum.INNER_COMPARED),
            sums.apply(OutlineSum.INNER_EXCESS));
    background = new double[epochs];
  }

  /** Adds some users, of whom a share was put inside. */
  void addUsers(double[] users, double[] inside) {
    for (int i = 0; i < users.length; i++) {
      outer.users[i] += users[i] * outer.share(inside[i]);
      inner.users[i] += users[i] * inner.share(inside[i]);
    }
  }

  /** Compares a region's own objects with those of the uncut regions around it. */
  void compare(RegionUsers region, List<RegionUsers> around, double[] inside) {
    boolean anyOuter = findBackground(around, 0);
    if (anyOuter) {
      add(outer, 1, region, background, inside);
    }
    if (findBackground(around, 1)) {
      add(inner, 1, region, background, inside);
    } else if (anyOuter) {
      add(inner, STAND_IN, region, background, inside);
    }
  }

  /** Takes a region to be as heavy as those around it. */
  void takeAsEven(RegionUsers region, double[] inside) {
    add(outer, 1, region, region.own(), inside);
  }

  /** It leaves the background as it was, if no region has that share inside. */
  private boolean findBackground(List<RegionUsers> around, double inside) {
    List<RegionUsers> uncut = around.stream().filter(each -> each.cut.inside == inside).toList();
    if (uncut.isEmpty()) {
      return false;
    }
    Arrays.fill(background, 0);
    double each = 1.0 / uncut.size();
    for (RegionUsers neighbour : uncut) {
      double[] own = neighbour.own();
      for (int i = 0; i < own.length; i++) {
        background[i] += each * own[i];
      }
    }
    return true;
  }

  private static void add(
      Side side, double weight, RegionUsers region, double[] usual, double[] inside) {
    double[] own = region.own();
    for (int i = 0; i < own.length; i++) {
      // A blank region has no say, or an epoch's sums would depend on the others that are asked
      // about.
      double share = region.weight[i] == 0 ? 0 : weight * side.share(inside[i]);
      side.compared[i] += share * own[i];
      side.excess[i] += share * (own[i] - usual[i]);
    }
  }
}
