package throng.proxy.sources;

import org.jspecify.annotations.Nullable;

/**
 * A source as it was when it was last complete. What it lacks later is measured against this.
 *
 * @param phones as held back, and as if none were shed
 * @param moved the phones that have since gone to other sources, less those that have come from
 *     them
 * @param even whether all that has gone wrong since takes phones alike everywhere
 * @param traced whether the tables still have every phone of it that has run out since
 * @param shares null if none have been taken
 */
public record Baseline(
    long epoch, long phones, long moved, boolean traced, boolean even, @Nullable Shares shares) {}
