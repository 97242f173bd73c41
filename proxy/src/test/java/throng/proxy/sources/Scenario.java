package throng.proxy.sources;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import throng.index.area.PatchCover;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Coverage;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.HoldbackSpec;
import throng.model.Manifest;
import throng.model.Rules;
import throng.proxy.ProxyCluster;

/**
 * Some towns that report to a cluster, and the truth: which of their phones each epoch would count,
 * if every report arrived as it was made.
 */
final class Scenario {
  final ProxyCluster cluster;
  final List<Town> towns = new ArrayList<>();

  /** By epoch and longitude. Towns at one longitude have the same phones. */
  private final Table<Long, Double, BitSet> due = HashBasedTable.create();

  private long lastTurn = Long.MAX_VALUE;

  /**
   * What an epoch says of an area, and what is so.
   *
   * @param counted the share of its phones that are stored
   * @param blur by how much the holdback can put that share off
   */
  record Reading(long epoch, String area, Coverage said, double counted, double blur) {
    boolean whole() {
      return !said.isIncomplete();
    }

    boolean numbered() {
      return said.knownShare() != null;
    }

    @Override
    public String toString() {
      return "%s at %d: %s, %.3f for %.3f"
          .formatted(area, epoch % 1000, said.complete(), said.share(), counted);
    }
  }

  Scenario(ProxyCluster cluster) {
    this.cluster = cluster;
  }

  Town add(Town town) {
    towns.add(town);
    return town;
  }

  void run(long millis) {
    for (long left = millis; left > 0; left -= Town.STEP_MILLIS) {
      // Connecting a feed takes a little time too, in which no phone may miss its turn.
      long turn = cluster.world.nowMillis() / Town.STEP_MILLIS;
      for (long next = Math.min(lastTurn, turn - 1) + 1; next <= turn; next++) {
        long now = next * Town.STEP_MILLIS;
        towns.forEach(town -> step(town, now));
      }
      lastTurn = turn;
      cluster.world.runFor(Town.STEP_MILLIS);
    }
  }

  Reading everywhere(Manifest manifest) {
    int phones = due.row(manifest.epoch()).values().stream().mapToInt(BitSet::cardinality).sum();
    double counted = share(cluster.archive.weight(manifest), phones);
    return new Reading(manifest.epoch(), "all", manifest.totals().overall(), counted, 0);
  }

  /** Of the tile at a longitude. */
  Reading inTile(Manifest manifest, double longitude) {
    Rules rules = manifest.rules(cluster.parameters);
    Grid grid = cluster.parameters.grid(rules);
    int tile = tileAt(grid, longitude);
    int phones =
        due.row(manifest.epoch()).entrySet().stream()
            .filter(each -> tileAt(grid, each.getKey()) == tile)
            .map(Map.Entry::getValue)
            .mapToInt(BitSet::cardinality)
            .sum();
    CloakedObjects objects = cluster.archive.objects(manifest.epoch());
    int stored =
        IntStream.range(0, objects.size())
            .filter(i -> grid.tile(objects.region(i)) == tile)
            .map(objects::weight)
            .sum();
    double heldBack = HoldbackSpec.STILL.scaled(rules.holdback()).mean() + rules.k() / 2.0;
    return new Reading(
        manifest.epoch(),
        "tile at " + longitude,
        coverage(manifest, grid.servedTileBox(tile)),
        share(stored + heldBack, phones),
        heldBack / Math.max(1, phones));
  }

  Coverage coverage(Manifest manifest, Box area) {
    Rules rules = manifest.rules(cluster.parameters);
    return new PatchCover(cluster.parameters.grid(rules), box -> shareOf(box, area))
        .coverage(manifest.totals().completeness().orElseThrow(), rules.holdback());
  }

  private void step(Town town, long now) {
    BitSet reporting = new BitSet();
    town.step(now, reporting::set).forEach(report -> cluster.send(town.feed, report));
    Epochs epochs = cluster.parameters.epochs();
    long last =
        Math.max(
            epochs.at(now),
            epochs.at(now + cluster.parameters.carryMillis() - epochs.lengthMillis() / 2));
    for (long epoch = epochs.at(now); epoch <= last; epoch++) {
      due.row(epoch).computeIfAbsent(town.longitude, unused -> new BitSet()).or(reporting);
    }
  }

  private static int tileAt(Grid grid, double longitude) {
    return grid.nearestTile(grid.x(longitude), grid.y(Town.LATITUDE));
  }

  private static double share(double counted, int phones) {
    return phones == 0 ? 1 : Math.min(1, counted / phones);
  }

  static double shareOf(Box box, Box area) {
    double width = Math.min(box.east(), area.east()) - Math.max(box.west(), area.west());
    double height = Math.min(box.north(), area.north()) - Math.max(box.south(), area.south());
    return Math.max(0, width)
        / (box.east() - box.west())
        * Math.max(0, height)
        / (box.north() - box.south());
  }
}
