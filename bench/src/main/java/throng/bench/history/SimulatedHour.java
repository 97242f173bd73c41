package throng.bench.history;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import throng.city.Fix;
import throng.city.Simulation;
import throng.cloak.Cloak;
import throng.cloak.Cloaked;
import throng.cloak.Tally;
import throng.model.Block;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Rest;

/**
 * One simulated and cloaked hour, to be published again and again. A segment holds one hour, so
 * repeating it makes nothing smaller or faster than it would be.
 */
public record SimulatedHour(List<Release> releases) {
  /** One epoch's objects. The blocks' own epoch means nothing. */
  public record Release(List<Block> blocks, @Nullable Rest rest) {}

  public static SimulatedHour simulate(Simulation city, Parameters parameters, long first) {
    long length = Placement.SPAN_MILLIS / parameters.epochMillis();
    return new SimulatedHour(
        LongStream.range(first, first + length)
            .parallel()
            .mapToObj(epoch -> cloak(city, parameters, epoch))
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

  private static Release cloak(Simulation city, Parameters parameters, long epoch) {
    Grid grid = parameters.grid();
    Motions motions = parameters.motions();
    Fix fix = new Fix();
    int[] keys = new int[city.phones()];
    int size = 0;
    for (int phone = 0; phone < keys.length; phone++) {
      city.report(phone, parameters.epochs(), epoch, fix);
      long cell = grid.cellAt(units(fix.longitude()), units(fix.latitude()));
      if (cell >= 0) {
        int motion = motions.classify(hundredths(fix.speed()), hundredths(fix.heading()));
        keys[size++] = Tally.key(cell, motion);
      }
    }
    Cloaked cloaked = Cloak.apply(parameters, List.of(Tally.of(grid, keys, size)));
    return new Release(Partitions.split(grid, epoch, cloaked.objects()), cloaked.rest());
  }

  private static int units(double degrees) {
    return (int) Math.round(degrees * Grid.UNITS_PER_DEGREE);
  }

  private static int hundredths(double value) {
    return (int) Math.max(0, Math.round(value * 100));
  }
}
