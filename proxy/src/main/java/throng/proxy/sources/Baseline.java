package throng.proxy.sources;

import org.jspecify.annotations.Nullable;

/**
 * A source as it was when it was last complete. What it lacks later is measured against this.
 *
 * @param phones as held back, and as if none were shed
 * @param moved those of them that have since come through other sources, and so are not missing
 * @param traced whether the tables still have every phone of it that has run out since
 * @param shares null if none have been taken
 */
public record Baseline(
    long epoch, long phones, long moved, boolean traced, @Nullable Shares shares) {}
