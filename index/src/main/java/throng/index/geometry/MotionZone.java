package throng.index.geometry;

import java.util.Arrays;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;

/** Rows of tiles whose regions all move by the same lengths of a degree. */
public final class MotionZone {
  private final int firstRow;
  private final int lastRow;
  private final int south;
  private final int north;
  private final double[] stepEast;
  private final double[] stepNorth;
  private final double longestEast;
  private final double longestNorth;

  MotionZone(Grid grid, int firstRow, int lastRow, Motions motions, Epochs epochs) {
    this.firstRow = firstRow;
    this.lastRow = lastRow;
    int tile = grid.tileInRow(firstRow, 0);
    south = grid.servedTileBox(tile).south();
    north = grid.servedTileBox(grid.tileInRow(lastRow, 0)).north();
    double seconds = epochs.lengthMillis() / 1000.0;
    double perMetreEast = grid.unitsPerMetreEast(tile);
    double perMetreNorth = grid.unitsPerMetreNorth(tile);
    stepEast = new double[motions.size()];
    stepNorth = new double[motions.size()];
    Arrays.setAll(stepEast, motion -> motions.east(motion) * seconds * perMetreEast);
    Arrays.setAll(stepNorth, motion -> motions.north(motion) * seconds * perMetreNorth);
    longestEast = Arrays.stream(stepEast).max().orElseThrow();
    longestNorth = Arrays.stream(stepNorth).max().orElseThrow();
  }

  public int firstRow() {
    return firstRow;
  }

  public int lastRow() {
    return lastRow;
  }

  /** How far east a motion class goes in one epoch, in units of the grid. */
  public double stepEast(int motion) {
    return stepEast[motion];
  }

  /** How far north a motion class goes in one epoch, in units of the grid. */
  public double stepNorth(int motion) {
    return stepNorth[motion];
  }

  /** Holds all the ground from which any class comes to a target within some epochs. */
  public Rectangle reach(Rectangle target, double epochs) {
    double x = longestEast * epochs + 1;
    double y = longestNorth * epochs + 1;
    return new Rectangle(
        target.west() - x, target.south() - y, target.east() + x, target.north() + y);
  }

  /** Whether a rectangle meets these rows. */
  public boolean meets(Rectangle other) {
    return other.south() <= north && other.north() >= south;
  }
}
