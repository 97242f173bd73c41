package throng.proxy.sources;

import org.jspecify.annotations.Nullable;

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
 */
public record Baseline(
    long epoch,
    long phones,
    long moved,
    boolean traced,
    boolean even,
    int leastAdmitted,
    long mostLost,
    @Nullable Shares shares) {}
