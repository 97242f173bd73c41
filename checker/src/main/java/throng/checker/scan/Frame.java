package throng.checker.scan;

import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Rules;
import throng.model.Wgs84;

/**
 * What the epochs of one set of rules share.
 *
 * @param tiles the served part of each, in the units of a {@link ScanArea}
 */
record Frame(Rules rules, Grid grid, List<Envelope> tiles) {
  static Frame of(Parameters parameters, Rules rules) {
    Grid grid = parameters.grid(rules);
    List<Envelope> tiles = new ArrayList<>();

    for (int tile = 0; tile < grid.tiles(); tile++) {
      tiles.add(ScanArea.units(degrees(grid, grid.servedTileBox(tile))));
    }
    return new Frame(rules, grid, tiles);
  }

  static Bounds degrees(Grid grid, Box box) {
    return new Bounds(
        grid.longitude(box.west()),
        grid.latitude(box.south()),
        grid.longitude(box.east()),
        grid.latitude(box.north()));
  }

  /** How far a vector moves a tile's objects in some time, in the units of a {@link ScanArea}. */
  Coordinate travel(int tile, double eastMps, double northMps, double seconds) {
    double latitude = grid.scaleLatitude(grid.tileRow(tile));
    return new Coordinate(
        eastMps
            * seconds
            * (ScanArea.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLongitude(latitude)),
        northMps
            * seconds
            * (ScanArea.UNITS_PER_DEGREE / Wgs84.metresPerDegreeOfLatitude(latitude)));
  }
}
