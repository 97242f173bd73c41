package throng.checker.load;

import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.GeometryFactory;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Parameters;

/**
 * The north-eastern tile, which the unruly feeds' sources are declared to serve. They are never
 * complete, and would else leave no area whose {@code complete} could be true.
 */
public record UnrulyCorner(Bounds tile, Bounds serviceArea) {
  /** In degrees: about a metre. */
  private static final double CLEARANCE = 1e-5;

  public static UnrulyCorner of(Parameters parameters) {
    Grid grid = parameters.grid(parameters.initialRules());
    Box box = grid.servedTileBox(grid.tiles() - 1);
    return new UnrulyCorner(
        new Bounds(
            grid.longitude(box.west()),
            grid.latitude(box.south()),
            grid.longitude(box.east()),
            grid.latitude(box.north())),
        parameters.bounds());
  }

  /** An area that touches no other tile, as well-known text. */
  public String declared() {
    Envelope inner = new Envelope(tile.west(), tile.east(), tile.south(), tile.north());
    inner.expandBy(-CLEARANCE);
    return new GeometryFactory().toGeometry(inner).toText();
  }

  /** Nearly all of the service area, without that tile. */
  public Bounds south() {
    return new Bounds(
        serviceArea.west(), serviceArea.south(), serviceArea.east(), tile.south() - CLEARANCE);
  }
}
