package throng.proxy.sources;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import throng.model.Coverage;
import throng.model.Epochs;
import throng.model.Manifest;

/**
 * Holds each epoch's {@code complete} and {@code coverage} to promise P3, from what phones made and
 * what befell their feeds. It was written from {@code docs/promises.md} and {@code
 * docs/reference/coverage.md}, without sight of the proxies' rules, and must not borrow from them.
 */
final class CompleteOracle {
  private static final double MOST_KEPT_OUT = 0.02;
  private static final double MOST_ERROR = 0.02;

  /** What an answer can be held to. */
  enum Demand {
    FALSE,
    TRUE,
    A_NUMBER,
    THE_RIGHT_NUMBER
  }

  final Multiset<Demand> demanded = HashMultiset.create();
  final List<String> broken = new ArrayList<>();

  private final Scenario scenario;
  private final List<TownRecord> towns;
  private final Epochs epochs;
  private final long carryMillis;

  /** Each town has a tile and a feed's part to itself, so its loss is even. */
  CompleteOracle(Scenario scenario, List<TownRecord> towns) {
    this.scenario = scenario;
    this.towns = towns;
    epochs = scenario.cluster.parameters.epochs();
    carryMillis = scenario.cluster.parameters.carryMillis();
    scenario.cluster.archive.manifests().stream().filter(each -> !each.gap()).forEach(this::judge);
  }

  private void judge(Manifest manifest) {
    // Nobody can see the loss of a feed that has never sent a row.
    List<TownRecord> known = startedBy(epochs.endMillis(manifest.epoch()));
    if (known.isEmpty()) {
      return;
    }
    judge(manifest, "all", known, known, manifest.totals().overall());
    for (TownRecord town : known) {
      Coverage said = scenario.inTile(manifest, town.longitude).said();
      judge(manifest, "town " + towns.indexOf(town), List.of(town), known, said);
    }
  }

  private void judge(
      Manifest manifest, String name, List<TownRecord> area, List<TownRecord> all, Coverage said) {
    long epoch = manifest.epoch();
    Range<Double> counted = counted(manifest, area, all);
    String what =
        "%s in epoch %d says %s and %.3f for %.3f"
            .formatted(name, epoch % 1000, said.complete(), said.share(), counted.upperEndpoint());
    List<TownRecord> serving =
        startedBy(closeMillis(epoch)).stream()
            .filter(town -> area.stream().anyMatch(town::sharesSource) || isNew(town, epoch))
            .toList();
    List<TownRecord> troubled = serving.stream().filter(town -> !isHealthy(town, epoch)).toList();
    if (counted.upperEndpoint() < 1 - MOST_KEPT_OUT) {
      demand(Demand.FALSE, said.isIncomplete(), what);
      // A second fault may hide where a loss is. A source that has grown can't tell its size.
      if ((area.equals(all) || troubled.size() == 1)
          && serving.stream().noneMatch(town -> isNew(town, epoch))) {
        demand(Demand.A_NUMBER, said.knownShare() != null, what);
      }
    } else if (troubled.isEmpty()) {
      demand(Demand.TRUE, said.equals(Coverage.COMPLETE), what);
    }
    if (said.knownShare() != null) {
      Range<Double> near = Range.closed(said.share() - MOST_ERROR, said.share() + MOST_ERROR);
      demand(Demand.THE_RIGHT_NUMBER, near.isConnected(counted), what);
    }
  }

  /** A report with no verdict may be counted. The stored total says how many are, but not where. */
  private Range<Double> counted(Manifest manifest, List<TownRecord> area, List<TownRecord> all) {
    long epoch = manifest.epoch();
    List<TownRecord> rest = all.stream().filter(town -> !area.contains(town)).toList();
    int stored = scenario.cluster.archive.weight(manifest);
    ToIntFunction<TownRecord> surely = town -> town.surelyCounted(epoch);
    ToIntFunction<TownRecord> perhaps = town -> town.perhapsCounted(epoch);
    int least = Math.max(sum(area, surely), stored - sum(rest, perhaps));
    int most = Math.min(sum(area, perhaps), stored - sum(rest, surely));
    if (least > most) {
      broken.add("epoch %d stores %d, against its verdicts".formatted(epoch % 1000, stored));
    }
    double due = sum(area, town -> town.due(epoch));
    return Range.closed(Math.min(least, most) / due, most / due);
  }

  /** A hole holds for up to a carry, and its source then settles for another. */
  private boolean isHealthy(TownRecord town, long epoch) {
    long start = epochs.startMillis(epoch);
    return town.firstRowMillis <= start - carryMillis
        && !town.faults.intersects(Range.open(start - 2 * carryMillis, closeMillis(epoch)));
  }

  /** Whether its source has yet to be healthy, and so complete, with this town in it. */
  private boolean isNew(TownRecord town, long epoch) {
    for (long past = epochs.at(town.firstRowMillis); past < epoch; past++) {
      long then = past;
      if (startedBy(closeMillis(then)).stream()
          .filter(town::sharesSource)
          .allMatch(other -> isHealthy(other, then))) {
        return false;
      }
    }
    return true;
  }

  private List<TownRecord> startedBy(long millis) {
    return towns.stream().filter(town -> town.firstRowMillis < millis).toList();
  }

  private long closeMillis(long epoch) {
    return epochs.endMillis(epoch) + scenario.cluster.parameters.graceMillis();
  }

  private void demand(Demand demand, boolean met, String what) {
    demanded.add(demand);
    if (!met) {
      broken.add(demand + " is due, but " + what);
    }
  }

  private static int sum(List<TownRecord> towns, ToIntFunction<TownRecord> number) {
    return towns.stream().mapToInt(number).sum();
  }
}
