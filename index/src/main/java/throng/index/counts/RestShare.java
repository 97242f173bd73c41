package throng.index.counts;

import static throng.index.counts.OpenGroundRest.leftBy;

import java.util.function.ToLongFunction;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.Share;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.PositionDoubt;
import throng.model.Rest;

/**
 * What an epoch's rest object adds to an area's numbers, as {@code docs/reference/counts.md}
 * defines it.
 *
 * @param fixedCount in units of 2<sup>-32</sup> users
 * @param withheldAtMost the most phones that the area's blank tiles can hold
 */
public record RestShare(long fixedCount, int min, int max, long withheldAtMost) {
  /**
   * How an area lies on an epoch's tiles.
   *
   * @param blank those of the overlapped that hold no object
   * @param releasingShare as {@link Counts#releasingShare}
   */
  public record Tiles(int overlapped, int blank, long releasingShare) {}

  /** For an area that has the {@link Share} of a box that {@code shareOf} gives. */
  public static RestShare of(
      ReferenceFrame frame, EpochTotals totals, ToLongFunction<Box> shareOf, Tiles tiles) {
    if (totals instanceof EpochTotals.V2 second) {
      return of(frame, second, shareOf.applyAsLong(frame.grid().extent()), tiles);
    }
    long withheld = (frame.k() - 1L) * tiles.blank;
    Rest rest = totals.restOn(frame.grid());
    if (rest == null) {
      return new RestShare(0, 0, 0, withheld);
    }
    long share = shareOf.applyAsLong(rest.box());
    int most = leftBy(frame, totals, tiles.overlapped, tiles.blank);
    return new RestShare(
        // A tile that is cut short leaves as many over as a whole one, in less of the region.
        Math.min(rest.weight() * Share.count(share), most * Share.WHOLE),
        rest.weight() * Share.min(share),
        most * Share.max(share),
        withheld);
  }

  /** Any of its phones may have no position, so it adds nothing to {@code min}. */
  private static RestShare of(
      ReferenceFrame frame, EpochTotals.V2 totals, long ofServiceArea, Tiles tiles) {
    int releasing = totals.releasingTiles();
    if (totals.restWeight() == 0 && releasing == 0) {
      // Too few for a single object.
      return new RestShare(0, 0, frame.k() - 1, frame.k() - 1);
    }
    boolean everywhere = ofServiceArea == Share.WHOLE;
    // Withheld positions are not in the tiles that release, which share the others.
    int weight =
        everywhere
            ? totals.restWeight()
            : Math.max(0, OpenGroundRest.weight(totals) - PositionDoubt.of(totals).withheld());
    int most = everywhere ? weight : leftBy(frame, totals, tiles.overlapped, tiles.blank);
    long share = releasing == 0 ? Share.count(ofServiceArea) : tiles.releasingShare / releasing;
    return new RestShare(
        Math.min(weight * share, most * Share.WHOLE),
        0,
        most,
        tiles.blank == 0 ? 0 : Math.min(most, leftBy(frame, totals, tiles.blank, tiles.blank)));
  }

  public Total total() {
    return new Total(WideInteger.of(fixedCount), min, max, WideInteger.ZERO, WideInteger.ZERO);
  }
}
