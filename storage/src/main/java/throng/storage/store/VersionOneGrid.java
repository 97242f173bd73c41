package throng.storage.store;

import com.google.common.collect.Lists;
import java.util.Objects;
import java.util.Optional;
import throng.index.geometry.ReferenceFrames;
import throng.model.Box;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Signed;

/**
 * Holds the settings against the epochs of release 0.3.0, which recorded no parameters. Its tiles
 * were fitted to the service area, and a manifest's rest is a box of whole tiles. So the data shows
 * that the area's size was edited, though not that it was moved: only the operator can rule that
 * out.
 */
final class VersionOneGrid {
  private VersionOneGrid() {}

  /**
   * Throws if the newest epochs are of that release, and may have been made on another grid.
   *
   * @param confirmed whether the operator, or a node that runs, has confirmed the parameters
   */
  static void check(ManifestChain chain, ReferenceFrames frames, boolean confirmed) {
    Signed head = chain.head();
    if (head == null
        || !(Manifest.decode(head.content()).totals() instanceof EpochTotals.V1 totals)) {
      return;
    }
    Grid grid = frames.of(totals).grid();
    Optional<Box> newest = Optional.empty();
    long first = Math.floorDiv(chain.oldest(), frames.epochsPerSpan());
    for (long span = Math.floorDiv(chain.newest(), frames.epochsPerSpan());
        span >= first && newest.isEmpty();
        span--) {
      newest = newestRest(chain, span, grid);
    }
    if (newest.isPresent() && !isWholeTiles(newest.get(), grid)) {
      throw new IllegalArgumentException(
          "the stored epochs were made with other bounds, minCell or maxCell than settings.json has."
              + " Put back those that the cluster was created with in every folder, and delete each"
              + " node's data/parameters if it has one");
    }
    if (!confirmed) {
      throw new IllegalArgumentException(
          "release 0.3.0 or an earlier one wrote this data, and did not record its bounds. If those in"
              + " settings.json were edited, every stored count would move. Give the bounds that the"
              + " cluster was created with, once: add --bbox W,S,E,N to 'throng up' or 'throng serve'."
              + " The default was 9.62,44.73,10.38,45.27");
    }
  }

  private static Optional<Box> newestRest(ManifestChain chain, long span, Grid grid) {
    return Lists.reverse(chain.released(span)).stream()
        .map(chained -> chained.manifest().totals().restOn(grid))
        .filter(Objects::nonNull)
        .map(rest -> rest.box())
        .findFirst();
  }

  private static boolean isWholeTiles(Box box, Grid grid) {
    Box southWest = grid.tileBox(grid.nearestTile(box.west(), box.south()));
    Box northEast = grid.tileBox(grid.nearestTile(box.east() - 1, box.north() - 1));
    return southWest.union(northEast).equals(box);
  }
}
