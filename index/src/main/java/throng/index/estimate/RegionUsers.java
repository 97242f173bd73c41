package throng.index.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The users of a region in each of some epochs: the objects in and under it, and its part of what
 * was passed up.
 *
 * <p>A region's <em>pool</em>, its own objects and what it passed up, came from its four quarters,
 * and their objects tell how: one that released something passed up about a holdback, and a blank
 * one passed up all it had. So from the tile down each pool is shared among the quarters.
 */
final class RegionUsers {
  /** A quarter that released gets so much of the usual leftover, if the pool has it. */
  private static final double LEFT_OVER_SHARE = 0.82;

  /** It also claims this much of the remainder, where a blank quarter claims 1... */
  private static final double CLAIM = 0.15;

  /** ...and this much more by the root of its weight in leftovers, for its movers. */
  private static final double CLAIM_BY_WEIGHT = 0.5;

  final CutRegion cut;

  /** By epoch: the weight in and under it, over k. */
  final int[] weight;

  /** By epoch: its part of its parent's pool. */
  final double[] part;

  private final SubtreeWeights source;
  private final int k;
  private final double leftOver;

  /** Shared out on first use. */
  private RegionUsers @Nullable [] quarters;

  private RegionUsers(CutRegion cut, SubtreeWeights source, int k, double leftOver, int epochs) {
    this.cut = cut;
    this.source = source;
    this.k = k;
    this.leftOver = leftOver;
    weight = new int[epochs];
    part = new double[epochs];
    source.read(cut.node, weight);
  }

  static RegionUsers ofTile(
      CutRegion cut, SubtreeWeights source, int k, double leftOver, int epochs) {
    RegionUsers tile = new RegionUsers(cut, source, k, leftOver, epochs);
    for (int i = 0; i < epochs; i++) {
      tile.part[i] = tile.weight[i] > 0 ? leftOver : 0;
    }
    return tile;
  }

  double users(int epoch) {
    return (double) k * weight[epoch] + part[epoch];
  }

  /** Those in the service area. */
  RegionUsers[] quarters() {
    if (quarters == null) {
      CutRegion[] children = cut.children();
      quarters = new RegionUsers[children.length];
      Arrays.setAll(
          quarters, at -> new RegionUsers(children[at], source, k, leftOver, part.length));
      share(quarters);
    }
    return quarters;
  }

  /** A region under this one, and those of its size that touch it. */
  List<RegionUsers> around(CutRegion region) {
    List<RegionUsers> found = new ArrayList<>();
    addAround(region, found);
    return found;
  }

  private void addAround(CutRegion region, List<RegionUsers> found) {
    if (cut.level == region.level) {
      found.add(this);
      return;
    }
    for (RegionUsers quarter : quarters()) {
      if (quarter.cut.touches(region)) {
        quarter.addAround(region, found);
      }
    }
  }

  private void share(RegionUsers[] among) {
    double claimByGroups = CLAIM_BY_WEIGHT * Math.sqrt(k / leftOver);
    for (int i = 0; i < part.length; i++) {
      int groups = 0;
      int releasing = 0;
      double claims = 0;
      for (RegionUsers quarter : among) {
        int its = quarter.weight[i];
        groups += its;
        releasing += its > 0 ? 1 : 0;
        quarter.part[i] =
            its > 0 ? CLAIM + claimByGroups * Math.sqrt(its) : 4 * quarter.cut.size / cut.size;
        claims += quarter.part[i];
      }
      double pool = users(i) - (double) k * groups;
      double certain = releasing == 0 ? 0 : Math.min(LEFT_OVER_SHARE * leftOver, pool / releasing);
      double byClaim = (pool - certain * releasing) / claims;
      for (RegionUsers quarter : among) {
        quarter.part[i] = quarter.part[i] * byClaim + (quarter.weight[i] > 0 ? certain : 0);
      }
    }
  }
}
