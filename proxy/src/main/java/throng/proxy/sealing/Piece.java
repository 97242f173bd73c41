package throng.proxy.sealing;

import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;

/**
 * A listed patch, or the rest of a district. Every choice goes by its noisy numbers.
 *
 * @param sd the deviation of their noise
 */
record Piece(
    int district,
    @Nullable Patch patch,
    Phones exact,
    double noisyAll,
    double noisyMissing,
    double sd) {
  /** This, as a part of a piece that lost the same share throughout. */
  Piece withShareOf(Piece whole) {
    double part = noisyAll / whole.noisyAll;
    return new Piece(district, patch, exact, noisyAll, part * whole.noisyMissing, part * whole.sd);
  }

  /** Its tile, or the south-west one. */
  int tile(Grid grid) {
    if (patch == null) {
      Box box = grid.districtBox(district);
      return grid.nearestTile(box.west(), box.south());
    }
    return Grid.tileOfPatch(patch.outer(grid));
  }

  /** The deviation of what it lacks beyond some share, which has the noise of both numbers. */
  double sdOfLoss(double share) {
    return sd * Math.hypot(1, Math.min(1, share));
  }

  double share() {
    return noisyMissing / noisyAll;
  }
}
