package throng.index.geometry;

import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Placement;

/** What gives a cluster's stored numbers their meaning: its grid, motion table, epochs and k. */
public final class ReferenceFrame {
  private final Grid grid;
  private final Motions motions;
  private final Epochs epochs;
  private final int k;
  private final int mostLeftOver;
  private final Rectangle extent;
  private final double[] stepEast;
  private final double[] stepNorth;
  private final double[] pace;

  public ReferenceFrame(Parameters parameters) {
    grid = parameters.grid();
    motions = parameters.motions();
    epochs = parameters.epochs();
    k = parameters.k();
    mostLeftOver = parameters.mostLeftOver();
    Box box = grid.extent();
    extent = new Rectangle(box.west(), box.south(), box.east(), box.north());
    stepEast = new double[motions.size()];
    stepNorth = new double[motions.size()];
    pace = new double[motions.size()];
    double seconds = epochs.lengthMillis() / 1000.0;
    for (int motion = 1; motion < motions.size(); motion++) {
      stepEast[motion] = motions.east(motion) * seconds * grid.unitsPerMetreEast();
      stepNorth[motion] = motions.north(motion) * seconds * grid.unitsPerMetreNorth();
      pace[motion] = speed(motion) / speed(1 + (motion - 1) % Motions.HEADINGS);
    }
  }

  public Grid grid() {
    return grid;
  }

  public Motions motions() {
    return motions;
  }

  public Epochs epochs() {
    return epochs;
  }

  /** See {@link Parameters#mostLeftOver}. */
  public int mostLeftOver() {
    return mostLeftOver;
  }

  public int k() {
    return k;
  }

  public int epochsPerSpan() {
    return (int) (Placement.SPAN_MILLIS / epochs.lengthMillis());
  }

  /** How far east a motion class goes in one epoch, in units of the grid. */
  public double stepEast(int motion) {
    return stepEast[motion];
  }

  /** How far north a motion class goes in one epoch, in units of the grid. */
  public double stepNorth(int motion) {
    return stepNorth[motion];
  }

  /** The service area. */
  public Rectangle extent() {
    return extent;
  }

  /**
   * Whether a tile's still object is taken to be mixed. It is not if the tile is no larger than its
   * first quarter, as the last one may be, since their objects look the same.
   */
  public boolean mixes(int tile) {
    return grid.topLevel() > 0
        && !grid.tileBox(tile).equals(grid.box(grid.region(tile, grid.topLevel() - 1, 0)));
  }

  /** A moving class's speed over that of the slowest class with its heading. */
  double pace(int motion) {
    return pace[motion];
  }

  private double speed(int motion) {
    return StrictMath.hypot(motions.east(motion), motions.north(motion));
  }
}
