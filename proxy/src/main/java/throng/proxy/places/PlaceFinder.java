package throng.proxy.places;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import throng.model.Grid;
import throng.model.Place;
import throng.proxy.catalog.CatalogValidator;

/** Finds the named place that holds a position. Nearly every report is settled by one bit. */
public final class PlaceFinder {
  private final Grid grid;
  private final BitSet cellsNearPlaces = new BitSet();
  private final Int2ObjectMap<List<Shape>> byTile = new Int2ObjectOpenHashMap<>();
  private final int newest;

  private record Shape(Place place, Envelope envelope, IndexedPointInAreaLocator locator) {}

  public PlaceFinder(Grid grid, List<Place> places) {
    this.grid = grid;
    places.forEach(this::add);
    newest = places.stream().mapToInt(Place::id).max().orElse(0);
  }

  /** The highest id among the places that this knows. */
  public int newest() {
    return newest;
  }

  /** The id of the place that holds a position in {@code cell} during a slot, or 0. */
  public int at(int cell, int longitudeE7, int latitudeE7, long slot) {
    if (!cellsNearPlaces.get(cell)) {
      return 0;
    }
    // The feed rounded the position down, so the middle of its unit is the best guess.
    Coordinate position =
        new Coordinate(
            (longitudeE7 + 0.5) / Grid.UNITS_PER_DEGREE,
            (latitudeE7 + 0.5) / Grid.UNITS_PER_DEGREE);
    for (Shape shape : byTile.get(cell / grid.regionsPerTile(0))) {
      if (shape.place.countedIn(slot)
          && shape.envelope.contains(position)
          && shape.locator.locate(position) != Location.EXTERIOR) {
        return shape.place.id();
      }
    }
    return 0;
  }

  private void add(Place place) {
    Geometry geometry = CatalogValidator.shape(place);
    Envelope box = geometry.getEnvelopeInternal();
    Shape shape = new Shape(place, box, new IndexedPointInAreaLocator(geometry));
    int lastColumn = grid.columnAt(inside(grid.x(box.getMaxX()) + 1));
    int lastRow = grid.rowAt(inside(grid.y(box.getMaxY()) + 1));
    for (int row = grid.rowAt(inside(grid.y(box.getMinY()))); row <= lastRow; row++) {
      for (int column = grid.columnAt(inside(grid.x(box.getMinX())));
          column <= lastColumn;
          column++) {
        cellsNearPlaces.set(grid.cell(column, row));
        List<Shape> shapes =
            byTile.computeIfAbsent(grid.tileAt(column, row), unused -> new ArrayList<>());
        if (shapes.isEmpty() || shapes.get(shapes.size() - 1).place.id() != place.id()) {
          shapes.add(shape);
        }
      }
    }
  }

  private static int inside(double units) {
    return (int) Math.max(0, units);
  }
}
