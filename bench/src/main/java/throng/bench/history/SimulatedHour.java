package throng.bench.history;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import throng.city.Fix;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.cloak.CloakedPartition;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.cloak.RestObject;
import throng.model.Block;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Grid;
import throng.model.ManifestPart;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Rules;

/**
 * One simulated and cloaked hour, to be published again and again. A segment holds one hour, so
 * repeating it makes nothing smaller or faster than it would be.
 */
public record SimulatedHour(List<Release> releases) {
  /** Simulated phones need no real secret, and with this one runs compare. */
  private static final byte[] SECRET = {};

  /** One epoch's objects. The blocks' own epoch means nothing. */
  public record Release(List<Block> blocks, EpochTotals.V2 totals) {}

  public static SimulatedHour simulate(Simulation city, Parameters parameters, long first) {
    long length = Placement.SPAN_MILLIS / parameters.epochMillis();
    return new SimulatedHour(
        LongStream.range(first, first + length)
            .parallel()
            .mapToObj(epoch -> cloak(city, phone -> true, parameters, epoch))
            .toList());
  }

  public Release at(long epoch) {
    return releases.get(Math.floorMod(epoch, releases.size()));
  }

  public long objects() {
    return releases.stream()
        .flatMap(at -> at.blocks.stream())
        .mapToLong(block -> block.objects().size())
        .sum();
  }

  /** One epoch of the phones that are switched on. */
  static Release cloak(Simulation city, IntPredicate on, Parameters parameters, long epoch) {
    Rules rules = parameters.initialRules();
    Grid grid = parameters.grid(rules);
    Holdback holdback = new Holdback(SECRET, rules.holdback());
    SortedMap<Integer, CellTally> tallies = tally(city, on, parameters, grid, epoch);
    List<Integer> partitions = Partitions.cells(grid);
    List<CloakedPartition> cloaked = new ArrayList<>();
    for (int partition : partitions) {
      List<CellTally> own = Stream.ofNullable(tallies.get(partition)).toList();
      cloaked.add(PartitionCloak.apply(parameters, rules, grid, holdback, epoch, partition, own));
    }
    long released = cloaked.stream().mapToLong(CloakedPartition::weight).sum();
    int phones = (int) IntStream.range(0, city.phones()).filter(on).count();
    RestObject rest = RestObject.of(rules.k(), phones, released);
    if (rest.takeBack()) {
      int first = Iterables.indexOf(cloaked, part -> part.weight() > 0);
      cloaked.set(first, cloaked.get(first).takeBack(grid, rules.k()));
    }
    int tiles = cloaked.stream().mapToInt(CloakedPartition::releasedTiles).sum();
    return new Release(
        IntStream.range(0, partitions.size())
            .mapToObj(i -> new Block(epoch, partitions.get(i), cloaked.get(i).objects()))
            .toList(),
        EpochTotals.V2
            .of(rules, 0, rest.weight(), tiles, Completeness.COMPLETE)
            .with(ManifestPart.ESTIMATOR, EpochTotals.CURRENT_ESTIMATOR));
  }

  private static SortedMap<Integer, CellTally> tally(
      Simulation city, IntPredicate on, Parameters parameters, Grid grid, long epoch) {
    Motions motions = parameters.motions();
    Fix fix = new Fix();
    long[] keys = new long[city.phones()];
    int size = 0;
    for (int phone = 0; phone < keys.length; phone++) {
      city.report(phone, parameters.epochs(), epoch, fix);
      long cell = grid.cellAt(units(fix.longitude()), units(fix.latitude()));
      if (cell >= 0 && on.test(phone)) {
        int motion = motions.classify(hundredths(fix.speed()), hundredths(fix.heading()));
        keys[size++] = CellTally.key(cell, motion);
      }
    }
    return CellTally.byPartition(grid, keys, size);
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }

  private static int hundredths(double value) {
    return (int) Math.max(0, Math.round(value * 100));
  }
}
