package throng.rivals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import throng.city.Fix;
import throng.city.Simulation;
import throng.cloak.CellTally;
import throng.cloak.Doubt;
import throng.cloak.Holdback;
import throng.cloak.PartitionCloak;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Grid;
import throng.model.Parameters;
import throng.model.Partitions;

/** Cloaks a simulation's phones with the proxies' own code, and no cluster. */
final class SimulatedCloak {
  private static final int PHONES_PER_TALLY = 4_000_000;
  private static final int COARSE_METRES = 500;

  private SimulatedCloak() {}

  /** One block for each partition of cells, in order. */
  static List<Block> blocks(
      Parameters parameters, ReferenceFrame frame, Simulation simulation, long epoch) {
    Grid grid = frame.grid();
    Map<Integer, List<CellTally>> tallies = tallies(frame, simulation, epoch, PHONES_PER_TALLY, 0);
    Holdback holdback = new Holdback(new byte[32], frame.rules().holdback());
    return Partitions.cells(grid).stream()
        .map(
            partition ->
                new Block(
                    epoch,
                    partition,
                    PartitionCloak.apply(
                            parameters,
                            frame.rules(),
                            grid,
                            holdback,
                            epoch,
                            partition,
                            tallies.getOrDefault(partition, List.of()))
                        .objects()))
        .toList();
  }

  /** By partition. Unless {@code doubtedOneIn} is 0, so many have coarse positions. */
  static Map<Integer, List<CellTally>> tallies(
      ReferenceFrame frame,
      Simulation simulation,
      long epoch,
      int phonesPerTally,
      int doubtedOneIn) {
    Grid grid = frame.grid();
    Map<Integer, List<CellTally>> tallies = new TreeMap<>();
    long[] keys = new long[Math.min(phonesPerTally, simulation.phones())];
    Fix fix = new Fix();
    for (int from = 0; from < simulation.phones(); from += keys.length) {
      int size = 0;
      for (int phone = from; phone < Math.min(simulation.phones(), from + keys.length); phone++) {
        simulation.report(phone, frame.epochs(), epoch, fix);
        long cell =
            grid.cellAt(FixReducer.units(fix.longitude()), FixReducer.units(fix.latitude()));
        if (cell >= 0 && doubtedOneIn > 0 && phone % doubtedOneIn == 0) {
          keys[size++] =
              Doubt.key(grid, phone, cell, cell, COARSE_METRES, 0, frame.rules().carryMillis());
        } else if (cell >= 0) {
          int speed = FixReducer.hundredths(fix.speed());
          int motion = frame.motions().classify(speed, FixReducer.hundredths(fix.heading()));
          keys[size++] = CellTally.key(cell, motion);
        }
      }
      CellTally.byPartition(grid, keys, size)
          .forEach(
              (partition, tally) ->
                  tallies.computeIfAbsent(partition, none -> new ArrayList<>()).add(tally));
    }
    return tallies;
  }
}
