package throng.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * What an epoch was made under. Its manifest says, so no later change alters what stored data
 * means.
 *
 * @param version of the grid, the partitions and the cloak: from 1 to 3
 * @param bounds the service area
 * @param k the fewest users in a cloaked object
 * @param holdback scales every holdback; 0 is plain k-anonymity
 * @param carryMillis how long a report stands for its phone
 */
public record Rules(int version, Bounds bounds, int k, double holdback, long carryMillis) {
  /** The version of all new epochs. */
  public static final int CURRENT = 3;

  public static Rules read(Input in) {
    int version = in.upTo(CURRENT);
    Bounds bounds = new Bounds(in.decimal(), in.decimal(), in.decimal(), in.decimal());
    return new Rules(version, bounds, in.upTo(Parameters.MAX_K), in.decimal(), in.count());
  }

  /** The same settings, under an earlier or a later release. */
  public Rules inVersion(int other) {
    return new Rules(other, bounds, k, holdback, carryMillis);
  }

  /** The same while flows are on. */
  public Rules withFlows() {
    return new Rules(version, bounds, k, holdback * FlowChange.HOLDBACK_FACTOR, carryMillis);
  }

  /**
   * In words, the ways in which these and a cell's side protect phones less than the defaults do.
   */
  public List<String> cautions(int minCell) {
    List<String> cautions = new ArrayList<>();
    if (k < Parameters.DEFAULT_K) {
      cautions.add(
          "k is %s, under its default of %s: a phone hides among fewer others"
              .formatted(k, Parameters.DEFAULT_K));
    }
    if (minCell < Parameters.DEFAULT_MIN_CELL) {
      cautions.add(
          "min-cell is %s m, under its default of %s m: regions and places can be smaller"
              .formatted(minCell, Parameters.DEFAULT_MIN_CELL));
    }
    if (holdback < Parameters.DEFAULT_HOLDBACK) {
      cautions.add(
          "holdback is %s, under its default of 1: someone who knows the other phones can follow one"
              .formatted(BigDecimal.valueOf(holdback).stripTrailingZeros().toPlainString()));
    }
    if (carryMillis < Parameters.DEFAULT_CARRY_MILLIS) {
      cautions.add(
          "carry is %s, under its default of %s: lost reports lower the counts, and can mark a phone"
              .formatted(
                  Durations.text(carryMillis), Durations.text(Parameters.DEFAULT_CARRY_MILLIS)));
    }
    return cautions;
  }

  public void write(Output out) {
    out.unsigned(version).decimal(bounds.west()).decimal(bounds.south());
    out.decimal(bounds.east()).decimal(bounds.north());
    out.unsigned(k).decimal(holdback).unsigned(carryMillis);
  }
}
