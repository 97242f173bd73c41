package throng.index.estimate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.index.counts.OpenGroundRest;
import throng.model.Rules;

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

  /** A longer carry is for phones that seldom report. Their old positions all count as still. */
  private static final long MOVERS_CARRY_MILLIS = 300_000;

  final CutRegion cut;

  /** By epoch: the weight in and under it, over k. */
  final int[] weight;

  /** By epoch: its part of its parent's pool. */
  final double[] part;

  private final SubtreeWeights source;
  private final Rules rules;
  private final int k;

  /** Shared out on first use. */
  private RegionUsers @Nullable [] quarters;

  private double @Nullable [] own;

  private RegionUsers(CutRegion cut, SubtreeWeights source, Rules rules, int epochs) {
    this.cut = cut;
    this.source = source;
    this.rules = rules;
    k = rules.k();
    weight = new int[epochs];
    part = new double[epochs];
    source.read(cut.node, weight);
  }

  static RegionUsers ofTile(CutRegion cut, SubtreeWeights source, Rules rules, int epochs) {
    RegionUsers tile = new RegionUsers(cut, source, rules, epochs);
    double leftOver = OpenGroundRest.leftOver(rules);
    for (int i = 0; i < epochs; i++) {
      tile.part[i] = tile.weight[i] > 0 ? leftOver : 0;
    }
    return tile;
  }

  double users(int epoch) {
    return (double) k * weight[epoch] + part[epoch];
  }

  /** By epoch, in a new array. */
  double[] users() {
    double[] users = new double[weight.length];
    Arrays.setAll(users, this::users);
    return users;
  }

  /** By epoch: the mean of a number over those of some regions that are wanted, if any is. */
  static Optional<double[]> mean(
      List<RegionUsers> some, Predicate<CutRegion> wanted, Function<RegionUsers, double[]> number) {
    List<RegionUsers> found = some.stream().filter(each -> wanted.test(each.cut)).toList();
    if (found.isEmpty()) {
      return Optional.empty();
    }
    double[] mean = new double[found.get(0).weight.length];
    double share = 1.0 / found.size();
    for (RegionUsers each : found) {
      double[] its = number.apply(each);
      for (int i = 0; i < its.length; i++) {
        mean[i] += share * its[i];
      }
    }
    return Optional.of(mean);
  }

  /** Whether it is followed into its quarters, and one of those has weight in some epoch. */
  boolean splits() {
    if (!cut.isSplit()) {
      return false;
    }
    int first = cut.firstChildNode();
    return source.has(first)
        || source.has(first + 1)
        || source.has(first + 2)
        || source.has(first + 3);
  }

  /** By epoch: how many of its users the sharing puts inside the area. */
  double[] putInside() {
    double[] put = new double[weight.length];
    boolean followed = cut.isCut() && splits();
    for (RegionUsers quarter : followed ? quarters() : new RegionUsers[0]) {
      double[] its = quarter.putInside();
      Arrays.setAll(put, i -> put[i] + its[i]);
    }
    for (int i = 0; i < put.length; i++) {
      boolean shared = followed && own()[i] < (double) k * weight[i];
      put[i] = shared ? put[i] : users(i) * cut.inside;
    }
    return put;
  }

  /** By epoch: the weight of its own objects, and of all under it if it is not split. */
  double[] own() {
    if (own == null) {
      double[] left = new double[weight.length];
      Arrays.setAll(left, i -> (double) k * weight[i]);
      if (cut.isSplit() && source.has(cut.node)) {
        int[] under = new int[weight.length];
        for (int quarter = 0; quarter < 4; quarter++) {
          source.read(cut.firstChildNode() + quarter, under);
          for (int i = 0; i < left.length; i++) {
            left[i] -= (double) k * under[i];
          }
        }
      }
      own = left;
    }
    return own;
  }

  /**
   * Adds its users to two sums, by a factor each. Storage's compiler keeps only locals in
   * registers.
   */
  void addUsers(double factor, double[] sums, double otherFactor, double[] others) {
    int[] weights = weight;
    double[] parts = part;
    double group = k;
    for (int i = 0; i < weights.length; i++) {
      double users = group * weights[i] + parts[i];
      sums[i] += factor * users;
      others[i] += otherFactor * users;
    }
  }

  /** Those in the service area. */
  RegionUsers[] quarters() {
    if (quarters == null) {
      CutRegion[] children = cut.children();
      quarters = new RegionUsers[children.length];
      Arrays.setAll(quarters, at -> new RegionUsers(children[at], source, rules, part.length));
      share();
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

  /** The weights of one of four quarters. Outside the service area they are all 0. */
  int[] weightsOf(int quarter) {
    return quarter < quarters().length ? quarters()[quarter].weight : new int[weight.length];
  }

  /** Its parts, likewise. */
  double[] partsOf(int quarter) {
    return quarter < quarters().length ? quarters()[quarter].part : new double[part.length];
  }

  /** Long counts spend most of their time here, and a loop over the quarters would double it. */
  private void share() {
    double leftOver = OpenGroundRest.leftOver(rules);
    double byGroups =
        rules.carryMillis() > MOVERS_CARRY_MILLIS ? 0 : CLAIM_BY_WEIGHT * Math.sqrt(k / leftOver);
    double usual = LEFT_OVER_SHARE * leftOver;
    int[] weights0 = weightsOf(0);
    int[] weights1 = weightsOf(1);
    int[] weights2 = weightsOf(2);
    int[] weights3 = weightsOf(3);
    double[] parts0 = partsOf(0);
    double[] parts1 = partsOf(1);
    double[] parts2 = partsOf(2);
    double[] parts3 = partsOf(3);
    double blank0 = claimIfBlank(0);
    double blank1 = claimIfBlank(1);
    double blank2 = claimIfBlank(2);
    double blank3 = claimIfBlank(3);
    int[] weights = weight;
    double[] parts = part;
    double group = k;
    for (int i = 0; i < parts.length; i++) {
      int w0 = weights0[i];
      int w1 = weights1[i];
      int w2 = weights2[i];
      int w3 = weights3[i];
      double claim0 = w0 > 0 ? CLAIM + byGroups * Math.sqrt(w0) : blank0;
      double claim1 = w1 > 0 ? CLAIM + byGroups * Math.sqrt(w1) : blank1;
      double claim2 = w2 > 0 ? CLAIM + byGroups * Math.sqrt(w2) : blank2;
      double claim3 = w3 > 0 ? CLAIM + byGroups * Math.sqrt(w3) : blank3;
      int releasing = (w0 > 0 ? 1 : 0) + (w1 > 0 ? 1 : 0) + (w2 > 0 ? 1 : 0) + (w3 > 0 ? 1 : 0);
      double pool = (group * weights[i] + parts[i]) - group * (w0 + w1 + w2 + w3);
      double even = releasing == 0 ? 0 : pool / releasing;
      double certain = even < usual ? even : usual;
      double byClaim = (pool - certain * releasing) / (claim0 + claim1 + claim2 + claim3);
      parts0[i] = claim0 * byClaim + (w0 > 0 ? certain : 0);
      parts1[i] = claim1 * byClaim + (w1 > 0 ? certain : 0);
      parts2[i] = claim2 * byClaim + (w2 > 0 ? certain : 0);
      parts3[i] = claim3 * byClaim + (w3 > 0 ? certain : 0);
    }
  }

  private double claimIfBlank(int quarter) {
    return quarter < quarters().length ? 4 * quarters()[quarter].cut.size / cut.size : 0;
  }
}
