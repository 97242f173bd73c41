package throng.index.area;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import throng.index.geometry.Polygons;
import throng.index.geometry.Rectangle;
import throng.model.Bounds;
import throng.model.Box;
import throng.model.Exclusion;
import throng.model.Grid;

class ExcludedCellsTest {
  /** It crosses from one band of the grid into the next, and cuts cells on every side. */
  private static final Grid GRID = Grid.of(3, new Bounds(10, 50.29, 10.06, 50.33), 100, 800);

  @Test
  void theyAreTheCellsThatAShapeOverlapsAndWideningAddsNone() {
    Random random = new Random(1);
    for (int trial = 0; trial < 40; trial++) {
      Geometry drawn = ring(random);
      ExcludedCells cells = cellsOf(drawn);
      ExcludedCells again = cellsOf(ExcludedCells.widen(GRID, drawn));
      Geometry onGrid = Polygons.map(drawn, GRID::x, GRID::y);
      double excluded = 0;
      for (long cell : GRID.cells(GRID.extent()).toArray()) {
        Rectangle box = rectangle(GRID.servedBox(GRID.regionOfCell(cell, 0)));
        boolean overlaps = Polygons.FACTORY.toGeometry(box.toEnvelope()).intersects(onGrid);
        assertThat(cells.contains(cell)).as("trial %d", trial).isEqualTo(overlaps);
        assertThat(again.contains(cell)).as("trial %d, widened", trial).isEqualTo(overlaps);
        assertThat(cells.shareOf(box)).isEqualTo(overlaps ? 1 : 0);
        excluded += overlaps ? box.toEnvelope().getArea() : 0;
      }
      Rectangle all = rectangle(GRID.extent());
      assertThat(cells.shareOf(all)).isCloseTo(excluded / all.toEnvelope().getArea(), within(1e-9));
    }
  }

  @Test
  void aWidenedShapeDoesNotShowWhichBuildingWasMeant() {
    Geometry one = Polygons.FACTORY.toGeometry(new Envelope(10.0301, 10.0302, 50.3002, 50.3003));
    Geometry other = Polygons.FACTORY.toGeometry(new Envelope(10.0301, 10.0303, 50.3003, 50.3004));

    assertThat(ExcludedCells.widen(GRID, one).toText())
        .isEqualTo(ExcludedCells.widen(GRID, other).toText());
  }

  @Test
  void groundIsExcludedOnlyInItsOwnSlots() {
    Exclusion exclusion = new Exclusion(1, "a", ring(new Random(2)).toText(), 5, 7);
    ExcludedGround ground = new ExcludedGround(GRID, List.of(exclusion));

    assertThat(List.of(4L, 5L, 6L, 7L))
        .map(slot -> ground.in(slot).isEmpty())
        .containsExactly(true, false, false, true);
    assertThat(ground.changesIn(rectangle(GRID.extent()))).containsExactly(5L, 7L);
  }

  /** From a metre to kilometres wide, with a hole, and often over the service area's edge. */
  private static Geometry ring(Random random) {
    Geometry centre =
        Polygons.FACTORY.createPoint(
            new Coordinate(10 + random.nextDouble(0.06), 50.29 + random.nextDouble(0.04)));
    double radius = 0.02 * Math.pow(10, -random.nextDouble(3));
    return centre.buffer(radius, 2).difference(centre.buffer(radius / 2, 1));
  }

  private static ExcludedCells cellsOf(Geometry shape) {
    return new ExcludedGround(GRID, List.of(new Exclusion(1, "a", shape.toText(), 0, 1))).in(0);
  }

  private static Rectangle rectangle(Box box) {
    return new Rectangle(box.west(), box.south(), box.east(), box.north());
  }
}
