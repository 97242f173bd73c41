package throng.proxy.sources;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import throng.model.Completeness;

/**
 * A source as it was when it was last complete. What it lacks later is measured against this.
 *
 * @param phones as held back, and as if none were shed
 * @param moved the phones that have since gone to other sources, less those that have come from
 *     them
 * @param even whether all that has gone wrong since takes phones alike everywhere
 * @param traced whether the tables still have every phone of it that has run out since, but for
 *     shed ones
 * @param leastAdmitted the share of phones that have never been shed, since a carry before
 * @param mostLost the most phones that its faults since can have kept out at once
 * @param shares null if none have been taken
 * @param flow null before cluster version 6
 * @param lastSeen where the tables last had its missing phones; null if they never had any
 */
public record Baseline(
    long epoch,
    long phones,
    long moved,
    boolean traced,
    boolean even,
    int leastAdmitted,
    long mostLost,
    @Nullable Shares shares,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Flow flow,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Shares lastSeen) {
  /**
   * How its reports came.
   *
   * @param mostRows what its phones could be expected to send in an epoch
   * @param leaving its phones that had stopped reporting, and were yet to run out
   */
  public record Flow(long mostRows, long leaving) {}

  boolean wasEbbing() {
    return flow != null && (double) flow.leaving > Completeness.MOST_MISSING * (double) phones;
  }
}
