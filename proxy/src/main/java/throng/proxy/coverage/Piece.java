package throng.proxy.coverage;

import org.jspecify.annotations.Nullable;
import throng.model.Box;
import throng.model.EpochCoverage.Patch;
import throng.model.Grid;

/**
 * A listed patch, or the rest of a district. It has only noisy numbers.
 *
 * @param ownMissing its missing phones, to add up
 * @param noisyMissing the same, as the ground around it suggests, to choose by
 * @param sd the deviation of that number's noise
 */
record Piece(
    int district,
    @Nullable Patch patch,
    double noisyAll,
    double ownMissing,
    double noisyMissing,
    double sd) {
  Piece(int district, @Nullable Patch patch, double all, double missing, double sd) {
    this(district, patch, all, missing, missing, sd);
  }

  /** This, as a part of a piece that lost the same share throughout. */
  Piece asPartOf(Piece whole) {
    double part = noisyAll / whole.noisyAll;
    return new Piece(
        district,
        patch,
        noisyAll,
        part * whole.ownMissing,
        part * whole.noisyMissing,
        part * whole.sd);
  }

  /** This, to be sorted with the ground around it. */
  Piece withShareOf(Piece whole) {
    double part = noisyAll / whole.noisyAll;
    return new Piece(
        district, patch, noisyAll, ownMissing, part * whole.noisyMissing, part * whole.sd);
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
