package throng.rivals.privacy;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.Arrays;
import java.util.stream.IntStream;
import throng.city.Simulation;
import throng.model.Grid;

/**
 * Follows the lone night driver, knowing every other report. A car's class never has k users at
 * night, so it can show only in its tile's mixed pool. For each tile and epoch the observer asks
 * how well one more user explains that pool's weight, and hands that to a {@link RoadTracker}.
 */
final class DriverObserver {
  private final Night night;
  private final Grid grid;
  private final RoadTracker tracker;
  private final long[] driver;

  DriverObserver(Night night) {
    this.night = night;
    grid = night.phones.grid;
    tracker = new RoadTracker(grid);
    driver = night.phones.trail(Simulation.LONE_DRIVER, 0, Night.STEPS);
  }

  void observe(Scores scores) {
    int placed = (int) Arrays.stream(driver).filter(key -> key >= 0).count();
    if (placed > 0) {
      int named = named(scores, true);
      scores.add(PrivacyMeasure.DRIVER, named, placed);
      scores.keepWorst(PrivacyMeasure.DRIVER_WORST, named, placed);
      scores.add(PrivacyMeasure.DRIVER_CONTROL, named(scores, false), placed);
    }
  }

  /** The epochs in which it names the tile that the driver reports from. */
  private int named(Scores scores, boolean inData) {
    Proxies proxies = night.proxies(scores);
    PoolScanner scanner = new PoolScanner(grid.topLevel());
    double[][] evidence = new double[Night.STEPS][grid.tiles()];
    for (int step = 0; step < Night.STEPS; step++) {
      Crowd others = night.crowds.get(step);
      Crowd car = Crowd.of(grid, inData ? driver[step] : Phones.NOWHERE);
      Long2DoubleMap odds = scanner.odds(proxies.release(step, others, car), others);
      boolean silent = driver[step] == Phones.SILENT;
      Arrays.setAll(
          evidence[step], tile -> silent ? 1 : odds.get(grid.region(tile, grid.topLevel(), 0)));
    }
    int[] tiles = tracker.follow(evidence);
    return (int)
        IntStream.range(0, Night.STEPS)
            .filter(
                step ->
                    driver[step] >= 0 && tiles[step] == grid.tileOfCell(Phones.cell(driver[step])))
            .count();
  }
}
