package throng.index.estimate;

import java.util.List;
import java.util.function.Function;
import throng.model.MoverLevels;
import throng.model.Rules;

/** Adds up an outline's {@link Spill} in each of some epochs. */
final class Spills {
  /** A pool takes four leftovers and passes one on, and its neighbours' mean errs a little too. */
  private static final double LEFTOVERS = 6;

  private final MoverLevels movers;
  private final Function<OutlineSum, double[]> sums;

  private final double chance;

  /** Takes the arrays to add to. */
  Spills(Rules rules, MoverLevels movers, Function<OutlineSum, double[]> sums) {
    this.movers = movers;
    this.sums = sums;
    chance = chance(rules);
  }

  /** The holdbacks alone make a region differ from its neighbours by about so many. */
  static double chance(Rules rules) {
    return Math.sqrt(LEFTOVERS * AreaEstimator.leftOverVariance(rules));
  }

  /** Adds some users, of whom a share was put inside. */
  void addUsers(double[] users, double[] inside) {
    double[] inner = sums.apply(OutlineSum.INNER_USERS);
    double[] outer = sums.apply(OutlineSum.OUTER_USERS);
    for (int i = 0; i < users.length; i++) {
      inner[i] += users[i] * inside[i];
      outer[i] += users[i] * (1 - inside[i]);
    }
  }

  /** Compares a region's own objects with those of the regions around it. */
  void compare(RegionUsers region, List<RegionUsers> around, double[] inside) {
    RegionUsers.mean(around, CutRegion::isOutside, RegionUsers::own)
        .ifPresent(usual -> addOuter(region, usual, inside));
    double[] usual =
        RegionUsers.mean(around, each -> !each.isCut(), RegionUsers::own)
            .orElseGet(() -> lightest(around));

    // A region that is not split stands for all under it too, most of whom do not move.
    int level = region.cut.isSplit() || region.cut.level == 0 ? region.cut.level : -1;
    double wide = region.cut.level >= movers.slow() ? 1 : 0;
    double narrow = level >= movers.slow() && level <= movers.fast() ? 1 : 0;
    double riding = level == movers.fast() ? 1 : 0;
    double[] own = region.own();
    double[] excess = sums.apply(OutlineSum.EXCESS);
    double[] narrowExcess = sums.apply(OutlineSum.NARROW_EXCESS);
    double[] narrowUsers = sums.apply(OutlineSum.NARROW_USERS);
    double[] ridersUsers = sums.apply(OutlineSum.RIDERS_USERS);
    for (int i = 0; i < own.length; i++) {
      // Over all the ways to cut a region, this has the same mean as the share on one side.
      double straddling = 3 * inside[i] * (1 - inside[i]);
      double beyond = straddling * Math.max(0, own[i] - usual[i] - chance);
      excess[i] += wide * beyond;
      narrowExcess[i] += narrow * beyond;
      narrowUsers[i] += narrow * straddling * own[i];
      ridersUsers[i] += riding * straddling * own[i];
    }
  }

  /** Takes a region to be as heavy as those around it. */
  void takeAsEven(RegionUsers region, double[] inside) {
    addOuter(region, region.own(), inside);
  }

  private static double[] lightest(List<RegionUsers> some) {
    double[] least = some.get(0).own().clone();
    for (RegionUsers each : some) {
      double[] own = each.own();
      for (int i = 0; i < own.length; i++) {
        least[i] = Math.min(least[i], own[i]);
      }
    }
    return least;
  }

  private void addOuter(RegionUsers region, double[] usual, double[] inside) {
    double[] own = region.own();
    double[] compared = sums.apply(OutlineSum.OUTER_COMPARED);
    double[] excess = sums.apply(OutlineSum.OUTER_EXCESS);
    for (int i = 0; i < own.length; i++) {
      // A blank region has no say, or an epoch's sums would depend on which others are asked for.
      double share = region.weight[i] == 0 ? 0 : 1 - inside[i];
      compared[i] += share * own[i];
      excess[i] += share * (own[i] - usual[i]);
    }
  }
}
