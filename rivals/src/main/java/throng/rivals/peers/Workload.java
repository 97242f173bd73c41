package throng.rivals.peers;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.bench.history.SimulatedHour;
import throng.bench.questions.Shapes;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.Total;
import throng.index.geometry.ReferenceFrame;
import throng.model.Block;
import throng.model.Box;
import throng.model.ClockSource;
import throng.model.Grid;
import throng.model.Parameters;

/**
 * One cloaked hour of Halvern's evening rush, stored some number of times, and the questions about
 * it.
 */
final class Workload {
  private static final long START = Instant.parse("2027-01-05T17:00:00Z").toEpochMilli();

  final Parameters parameters = Parameters.defaults(City.HALVERN.bounds(), ClockSource.FEED);
  final ReferenceFrame frame = new ReferenceFrame(parameters, parameters.initialRules());
  final long firstEpoch = frame.epochs().at(START);
  final int epochs = frame.epochsPerSpan();
  final SimulatedHour hour;
  final int hours;
  private final Simulation city;

  /** By epoch of the hour, the tiles that share its rest object. */
  private final List<int[]> releasing;

  Workload(int phones, int hours) {
    this.hours = hours;
    city = new Simulation(City.HALVERN, Scenario.RUSH, 1, phones, START);
    hour = SimulatedHour.simulate(city, parameters, firstEpoch);
    releasing = hour.releases().stream().map(this::releasingTiles).toList();
  }

  /**
   * Questions without end, no two about one area. Each is centred on a random phone, so that busy
   * places are asked about most.
   */
  Iterator<PeerQuestion> questions(QuestionKind kind, long seed) {
    Random random = new Random(seed);
    Set<Box> asked = new HashSet<>();
    return Stream.generate(() -> draw(kind, random))
        .filter(question -> asked.add(question.box()))
        .iterator();
  }

  ObjectNode geoJson(Box box) {
    Grid grid = frame.grid();
    double west = grid.longitude(box.west());
    double south = grid.latitude(box.south());
    double east = grid.longitude(box.east());
    double north = grid.latitude(box.north());
    return Shapes.polygon(
        List.of(
            List.of(west, south),
            List.of(east, south),
            List.of(east, north),
            List.of(west, north),
            List.of(west, south)));
  }

  /** What the rest object adds to each number of an answer. */
  double[] rest(PeerQuestion question) {
    Area area = Area.read(frame, geoJson(question.box()), "area");
    if (question.kind().predicted()) {
      return new double[] {(double) rest(area, question.box(), epochs - 1L).max()};
    }
    return IntStream.range(question.first(), question.end())
        .mapToDouble(epoch -> rest(area, question.box(), epoch).count())
        .toArray();
  }

  private Total rest(Area area, Box box, long epoch) {
    Counts counts = new Counts(epoch, 1);
    for (int tile : releasing.get(Math.floorMod(epoch, epochs))) {
      Box own = frame.grid().servedTileBox(tile);
      double share =
          overlap(box.west(), box.east(), own.west(), own.east())
              * overlap(box.south(), box.north(), own.south(), own.north());
      counts.addReleasingShare(epoch, Math.round(Math.scalb(share, Integer.SIZE)));
    }
    return area.rest(hour.at(epoch).totals(), counts, epoch).total();
  }

  private int[] releasingTiles(SimulatedHour.Release release) {
    return release.blocks().stream()
        .map(Block::objects)
        .flatMapToInt(
            all -> IntStream.range(0, all.size()).map(i -> frame.grid().tile(all.region(i))))
        .distinct()
        .toArray();
  }

  /** The share of the second range that is in the first. */
  private static double overlap(int from, int to, int low, int high) {
    return Math.max(0, Math.min(to, high) - Math.max(from, low)) / (double) (high - low);
  }

  private PeerQuestion draw(QuestionKind kind, Random random) {
    Grid grid = frame.grid();
    Fix fix = new Fix();
    city.report(
        random.nextInt(city.phones()), frame.epochs(), firstEpoch + random.nextInt(epochs), fix);
    int width = (int) (kind.metresEast * grid.unitsPerMetreEast(0));
    int height = (int) (kind.metresNorth * grid.unitsPerMetreNorth(0));
    int west = start(grid.x(fix.longitude()), width, grid.extent().east());
    int south = start(grid.y(fix.latitude()), height, grid.extent().north());
    int first = kind.predicted() ? epochs : random.nextInt(epochs - kind.epochs + 1);
    return new PeerQuestion(
        kind, new Box(west, south, west + width, south + height), random.nextInt(hours), first);
  }

  /** Where a side starts, if it is as nearly centred as the service area allows. */
  private static int start(double centre, int length, int limit) {
    return Math.max(0, Math.min(limit - length, (int) centre - length / 2));
  }
}
