package throng.proxy.coverage;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.Report;
import throng.model.Box;
import throng.model.EpochCoverage;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.Rules;
import throng.proxy.ProxyCluster;
import throng.testkit.World;

/** Phones that stand in one tile, and report in turn through whichever feed the town has. */
final class Town {
  static final double WEST = 10.0005;
  static final double EAST = 10.0150;

  private static final double LATITUDE = 45.0005;
  private static final long STEP_MILLIS = 500;

  @Nullable Feed feed;

  /** How many are switched on. */
  int phones;

  long periodMillis = 20_000;

  /** So many of its phones switch off in each 10 s, and as many others on. */
  int churn;

  /** It sends all its reports at once, in each period. */
  boolean batches;

  /** How old a report is when it reaches the feed. */
  long lagMillis;

  /** Spoils the reports of so many of each 100 phones. */
  int spoiledPercent;

  UnaryOperator<Report> spoil = UnaryOperator.identity();

  private final ProxyCluster cluster;
  private final double longitude;

  Town(ProxyCluster cluster, double longitude, int phones, @Nullable Feed feed) {
    this.cluster = cluster;
    this.longitude = longitude;
    this.phones = phones;
    this.feed = feed;
  }

  static void run(long millis, Town... towns) {
    for (long left = millis; left > 0; left -= STEP_MILLIS) {
      List.of(towns).forEach(Town::report);
      towns[0].cluster.world.runFor(STEP_MILLIS);
    }
  }

  /** The coverage of its tile. */
  double coverage(Manifest manifest) {
    return coverage(manifest, true);
  }

  double coverageOfCell(Manifest manifest) {
    return coverage(manifest, false);
  }

  private double coverage(Manifest manifest, boolean wholeTile) {
    Rules rules = ((EpochTotals.V2) manifest.totals()).rules();
    Grid grid = cluster.parameters.grid(rules);
    long cell = grid.nearestCell((int) grid.x(longitude), (int) grid.y(LATITUDE));
    Box area = grid.servedBox(grid.regionOfCell(cell, wholeTile ? grid.topLevel() : 0));
    return coverage(ProxyCluster.coverage(manifest), rules.holdback(), grid, area);
  }

  static double coverage(EpochCoverage coverage, double holdback, Grid grid, Box area) {
    return coverage.of(
        holdback,
        district -> share(area, grid.districtBox(district)),
        patch -> share(area, grid.patchBox(patch)));
  }

  private void report() {
    long now = cluster.world.nowMillis();
    int turns = (int) (periodMillis / STEP_MILLIS);
    long first = churn * (now - World.START_MILLIS) / 10_000;
    for (long phone = first; feed != null && phone < first + phones; phone++) {
      if ((batches ? 0 : phone % turns) == now / STEP_MILLIS % turns) {
        Report report =
            new Report(longitude + "p" + phone, now - lagMillis, LATITUDE, longitude, 0, 0);
        // The stride spreads them evenly over the turns.
        cluster.send(feed, phone * 37 % 101 < spoiledPercent ? spoil.apply(report) : report);
      }
    }
  }

  private static double share(Box area, Box box) {
    double width = Math.min(box.east(), area.east()) - Math.max(box.west(), area.west());
    double height = Math.min(box.north(), area.north()) - Math.max(box.south(), area.south());
    return Math.max(0, width)
        / (box.east() - box.west())
        * Math.max(0, height)
        / (box.north() - box.south());
  }
}
