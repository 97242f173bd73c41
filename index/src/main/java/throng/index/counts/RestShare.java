package throng.index.counts;

import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Rest;

/**
 * What an epoch's rest object adds to an area's numbers.
 *
 * @param fixedCount in units of 2<sup>-32</sup> users
 */
public record RestShare(long fixedCount, int min, int max) {
  /** For an area that has a {@link Share} of the object's region, and overlaps some tiles. */
  public static RestShare of(ReferenceFrame frame, Rest rest, long share, int tiles) {
    // A lighter one may have taken a whole group back from one tile.
    boolean onlyLeftOvers = rest.weight() >= 2L * frame.k();
    long most =
        onlyLeftOvers
            ? Math.min(rest.weight(), (long) frame.mostLeftOver() * tiles)
            : rest.weight();
    long count = rest.weight() * Share.count(share);
    return new RestShare(
        // A tile that is cut short leaves as many over as a whole one, in less of the region.
        Math.min(count, most * Share.WHOLE),
        rest.weight() * Share.min(share),
        (int) most * Share.max(share));
  }

  public Total total() {
    return new Total(WideInteger.of(fixedCount), min, max, WideInteger.ZERO, WideInteger.ZERO);
  }
}
