package throng.cloak;

import java.util.List;
import throng.model.Rules;
import throng.model.VaguePhones;

/** How far each region's count may lag, by its share of recent fixes. All sums are held back. */
final class RecentFixes {
  /** In deviations. Chance passes it in one region of 80. */
  private static final double SURE = 2.5;

  /** The change that the holdback typically hides, in its deviations. */
  private static final double HIDDEN = 0.75;

  /** Where all fixes are recent they tell of no change, but they also lag only so far. */
  private static final double LEAST_TELLING = 0.05;

  private final double share;
  private final double telling;
  private final double noise;

  RecentFixes(List<DoubtedRegion> tiles, Rules rules) {
    long recent = tiles.stream().mapToLong(DoubtedRegion::recent).sum();
    share = Math.min(1, (double) recent / tiles.stream().mapToLong(DoubtedRegion::phones).sum());
    telling =
        Doubt.isSeldom(rules.carryMillis())
            ? Math.min(share, Math.max(LEAST_TELLING, 2 * (1 - share)))
            : share;
    noise = VaguePhones.HOLDBACK.scaled(rules.holdback()).sd();
  }

  /** It is 0 if it may be chance. */
  int change(DoubtedRegion region) {
    double surplus = region.recent() - share * region.phones();
    double variance = region.phones() * share * (1 - share) + noise * noise;
    return share > 0 && surplus * surplus > SURE * SURE * variance ? (int) (surplus / share) : 0;
  }

  /** The change that the holdback typically hides in a region. */
  int hidden() {
    return telling > 0 ? (int) (HIDDEN * noise / telling) : 0;
  }
}
