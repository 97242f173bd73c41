package throng.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.ClockSource;
import throng.model.Input;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.rivals.margin.Cloak;
import throng.rivals.margin.Tally;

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
    int[] keys = Arrays.stream(keys(epoch)).filter(key -> key >= 0).toArray();
    Tally tally = Tally.of(frame.grid(), keys, keys.length);
    return Partitions.split(frame.grid(), epoch, Cloak.apply(parameters, List.of(tally)).objects());
  }

  /** Each phone's {@link Tally#key} in an epoch, or -1 if it is outside the service area. */
  int[] keys(long epoch) {
    int[] keys = new int[simulation.phones()];
    Fix fix = new Fix();
    for (int phone = 0; phone < keys.length; phone++) {
      simulation.report(phone, frame.epochs(), epoch, fix);
      keys[phone] = FixReducer.of(frame.grid(), frame.motions(), fix);
    }
    return keys;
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
