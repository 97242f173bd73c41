package throng.cloak;

/**
 * The positions in {@link Doubt} of a tile, or of a crowded sixteenth of one. Every number is held
 * back, so whatever is made of them may be published.
 *
 * @param weight of the objects in and under it
 * @param recent those with that mark, like {@code blurred}; noise can put it under 0 or over all
 * @param withheld whether they are in no region, for lack of witnesses
 */
public record DoubtedRegion(
    long region, int weight, int phones, int recent, int blurred, boolean withheld) {}
