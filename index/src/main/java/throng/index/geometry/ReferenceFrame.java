package throng.index.geometry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import throng.model.Box;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Placement;
import throng.model.Rules;

/**
 * What gives an epoch's stored numbers their meaning: its rules, grid, motion table, epochs and k.
 */
public final class ReferenceFrame {
  private final Rules rules;
  private final Grid grid;
  private final Motions motions;
  private final Epochs epochs;
  private final int k;
  private final int minCell;
  private final int mostLeftOver;
  private final Rectangle extent;
  private final List<MotionZone> zones = new ArrayList<>();
  private final MotionZone[] zoneOfRow;
  private final double[] pace;

  /** The frame of version 1. */
  public ReferenceFrame(Parameters parameters) {
    this(parameters, parameters.versionOneRules());
  }

  public ReferenceFrame(Parameters parameters, Rules rules) {
    this.rules = rules;
    grid = parameters.grid(rules);
    motions = parameters.motions();
    epochs = parameters.epochs();
    k = rules.k();
    minCell = parameters.minCell();
    mostLeftOver =
        rules.version() == 1
            ? parameters.mostLeftOver()
            : k - 1 + HoldbackSpec.STILL.scaled(rules.holdback()).most();
    Box box = grid.extent();
    extent = new Rectangle(box.west(), box.south(), box.east(), box.north());

    pace = new double[motions.size()];

    for (int motion = 1; motion < motions.size(); motion++) {

      pace[motion] = speed(motion) / speed(1 + (motion - 1) % Motions.HEADINGS);
    }
    zoneOfRow = new MotionZone[grid.tileRows()];
    int from = 0;
    for (int to = 1; to <= zoneOfRow.length; to++) {
      if (to == zoneOfRow.length || grid.scaleLatitude(to) != grid.scaleLatitude(from)) {
        MotionZone zone = new MotionZone(grid, from, to - 1, motions, epochs);
        zones.add(zone);
        Arrays.fill(zoneOfRow, from, to, zone);
        from = to;
      }
    }
  }

  public Rules rules() {
    return rules;
  }

  public int minCell() {
    return minCell;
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

  /** The most phones that one tile leaves to the rest object, unless that takes a group back. */
  public int mostLeftOver() {
    return mostLeftOver;
  }

  public int k() {
    return k;
  }

  public int epochsPerSpan() {
    return (int) (Placement.SPAN_MILLIS / epochs.lengthMillis());
  }

  /** The scale by which a tile's regions move. */
  public MotionZone zone(int tile) {
    return zoneOfRow[grid.tileRow(tile)];
  }

  /** From south to north. */
  public List<MotionZone> zones() {
    return Collections.unmodifiableList(zones);
  }

  /** The service area. */
  public Rectangle extent() {
    return extent;
  }

  /**
   * Whether a tile's still object is taken to be mixed. It is not if the tile is no larger than its
   * first quarter, as the last one of version 1 may be, since their objects look the same.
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
