package throng.city;

import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A network's cells: squares that are split where many people live or work, so that they grow from
 * town to country. They lie askew to the cloak's grid. Threads may share it.
 */
final class NetworkCells {
  private static final int SPLITS = 4;

  /** A cell is split if it has more than so many of the sampled people. */
  private static final int SAMPLED_IN_A_CELL = 32;

  private static final double COSINE = 0.96;
  private static final double SINE = 0.28;

  /** In sides of a cell: how far its point is from its middle at most, along each axis. */
  private static final double OFF_CENTRE = 0.2;

  /** In sides: the deviation by which a phone near the edge is served by a neighbour. */
  private static final double FADING = 0.15;

  /** In sides: two phones in three are so near to their cell's point. */
  private static final double ACCURACY = 0.55;

  /** In sides: a disc of this radius would have its phones as far from the cell's point. */
  private static final double RANGE = 0.69;

  private static final int SECTORS = 3;
  private static final int FULL_CIRCLE = 360;

  private final Projection projection;
  private final double widest;
  private final int across;

  /** By cell, the first of its four quarters, or 0. The widest cells come first. */
  private int[] quarters;

  private int cells;

  /** A square, by its corner. */
  private record Cell(int number, double x, double y, double side) {
    int quarterOf(double atX, double atY) {
      return (atX >= x + side / 2 ? 1 : 0) + (atY >= y + side / 2 ? 2 : 0);
    }

    Cell quarter(int first, int which) {
      return new Cell(
          first + which, x + (which & 1) * side / 2, y + (which >> 1) * side / 2, side / 2);
    }
  }

  NetworkCells(Simulation simulation, NetworkPlan plan) {
    City city = simulation.city();
    projection = city.projection();
    widest = plan.smallestCell * (1 << SPLITS);
    double reach = onPlan(city.bounds().east(), city.bounds().north()).distance(new Point(0, 0));
    across = 2 * (int) (reach / widest + 2);
    cells = across * across;
    quarters = new int[cells];
    int people = city == City.COUNTRY ? 100_000_000 : 4_000_000;
    Fix fix = new Fix();
    Map<Cell, List<Point>> sample = new LinkedHashMap<>();
    for (int phone = 0; phone < people / plan.peopleInACell * SAMPLED_IN_A_CELL; phone++) {
      simulation.locate(
          phone, simulation.millisAt(phone % 2 == 0 ? LocalTime.of(3, 0) : plan.busyHour), fix);
      Point at = onPlan(fix.longitude, fix.latitude);
      sample.computeIfAbsent(cellAt(at.x(), at.y()), unused -> new ArrayList<>()).add(at);
    }
    sample.forEach((cell, inIt) -> split(cell, inIt, SPLITS));
  }

  /** Replaces a true position by the point and the accuracy of the cell that serves it. */
  void serve(Fix fix, long luck) {
    Point heard = heardAt(fix, luck);
    Cell cell = cellAt(heard.x(), heard.y());
    Point mast = mastOf(cell);
    fix.longitude = projection.longitude(mast.x());
    fix.latitude = projection.latitude(mast.y());
    fix.accuracy = ACCURACY * cell.side;
  }

  /** The number of the antenna that serves a true position. */
  int antennaAt(Fix fix, long luck) {
    Point heard = heardAt(fix, luck);
    Cell cell = cellAt(heard.x(), heard.y());
    Point mast = mastOf(cell);
    Point from = onGround(heard.x(), heard.y());
    double bearing = Math.toDegrees(Math.atan2(from.x() - mast.x(), from.y() - mast.y()));
    long sector = Math.round((bearing - firstAzimuth(cell)) * SECTORS / FULL_CIRCLE);
    return cell.number * SECTORS + Math.floorMod(sector, SECTORS);
  }

  void forEachAntenna(Consumer<Antenna> action) {
    for (int column = -across / 2; column < across / 2; column++) {
      for (int row = -across / 2; row < across / 2; row++) {
        forEachAntenna(widestAt(column, row), action);
      }
    }
  }

  private void forEachAntenna(Cell cell, Consumer<Antenna> action) {
    if (quarters[cell.number] != 0) {
      for (int which = 0; which < 4; which++) {
        forEachAntenna(cell.quarter(quarters[cell.number], which), action);
      }
      return;
    }
    Point mast = mastOf(cell);
    for (int sector = 0; sector < SECTORS; sector++) {
      action.accept(
          new Antenna(
              cell.number * SECTORS + sector,
              projection.latitude(mast.y()),
              projection.longitude(mast.x()),
              firstAzimuth(cell) + sector * FULL_CIRCLE / SECTORS,
              RANGE * cell.side));
    }
  }

  private static int firstAzimuth(Cell cell) {
    return StatelessRandom.below(cell.number, 2, FULL_CIRCLE / SECTORS);
  }

  /** Where on the plan a phone seems to be, by its signal. */
  private Point heardAt(Fix fix, long luck) {
    Point at = onPlan(fix.longitude, fix.latitude);
    double fading = FADING * cellAt(at.x(), at.y()).side;
    return new Point(
        at.x() + fading * StatelessRandom.bell(luck, 0),
        at.y() + fading * StatelessRandom.bell(luck, 1));
  }

  /** In metres east and north. */
  private static Point mastOf(Cell cell) {
    double x =
        cell.x
            + cell.side
                * StatelessRandom.between(cell.number, 0, 0.5 - OFF_CENTRE, 0.5 + OFF_CENTRE);
    double y =
        cell.y
            + cell.side
                * StatelessRandom.between(cell.number, 1, 0.5 - OFF_CENTRE, 0.5 + OFF_CENTRE);
    return onGround(x, y);
  }

  private static Point onGround(double x, double y) {
    return new Point(COSINE * x - SINE * y, SINE * x + COSINE * y);
  }

  private void split(Cell cell, List<Point> inIt, int splitsLeft) {
    if (splitsLeft == 0 || inIt.size() <= SAMPLED_IN_A_CELL) {
      return;
    }
    int first = cells;
    cells += 4;
    quarters = cells > quarters.length ? Arrays.copyOf(quarters, 2 * cells) : quarters;
    quarters[cell.number] = first;
    inIt.stream()
        .collect(
            Collectors.groupingBy(
                at -> cell.quarterOf(at.x(), at.y()), TreeMap::new, Collectors.toList()))
        .forEach((which, some) -> split(cell.quarter(first, which), some, splitsLeft - 1));
  }

  private Cell cellAt(double x, double y) {
    Cell cell = widestAt((int) Math.floor(x / widest), (int) Math.floor(y / widest));
    while (quarters[cell.number] != 0) {
      cell = cell.quarter(quarters[cell.number], cell.quarterOf(x, y));
    }
    return cell;
  }

  private Cell widestAt(int column, int row) {
    return new Cell(
        (row + across / 2) * across + column + across / 2, column * widest, row * widest, widest);
  }

  private Point onPlan(double longitude, double latitude) {
    double east = (longitude - projection.originLongitude()) / projection.degreesEast();
    double north = (latitude - projection.originLatitude()) / projection.degreesNorth();
    return new Point(COSINE * east + SINE * north, COSINE * north - SINE * east);
  }
}
