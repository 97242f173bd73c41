package throng.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.ClockSource;
import throng.model.Input;
import throng.model.Output;
import throng.model.Parameters;

/** Halvern's evening rush from 17:00, cloaked at the default settings. */
final class Recording {
  private static final long START = Instant.parse("2027-01-05T17:00:00Z").toEpochMilli();
  private static final long SEED = 1;

  final Parameters parameters = Parameters.defaults(City.HALVERN.bounds(), ClockSource.FEED);

  final ReferenceFrame frame = new ReferenceFrame(parameters);
  final long firstEpoch = frame.epochs().at(START);
  final Simulation simulation;

  Recording(int phones) {
    this(phones, Scenario.RUSH);
  }

  Recording(int phones, Scenario scenario) {
    simulation = new Simulation(City.HALVERN, scenario, SEED, phones, START);
  }

  /** One epoch's blocks. */
  List<Block> epoch(long epoch) {
    return SimulatedCloak.blocks(parameters, frame, simulation, epoch);
  }

  /** The first hour's blocks, in order. Simulating them takes minutes, so a file keeps them. */
  List<Block> hour(Path file) throws IOException {
    if (!Files.exists(file)) {
      Output out = new Output();
      LongStream.range(firstEpoch, firstEpoch + frame.epochsPerSpan())
          .parallel()
          .mapToObj(this::epoch)
          .flatMap(List::stream)
          .forEachOrdered(block -> out.bytes(block.encode(frame.k())));
      Files.write(file, out.toByteArray());
    }
    List<Block> blocks = new ArrayList<>();
    Input in = new Input(Files.readAllBytes(file));
    while (in.remaining() > 0) {
      blocks.add(Block.decode(in.bytes()));
    }
    return blocks;
  }
}
