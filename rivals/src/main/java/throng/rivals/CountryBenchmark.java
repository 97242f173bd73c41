package throng.rivals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import throng.city.City;
import throng.city.Fix;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.OutlineSum;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.index.prediction.DualSpaceIndex;
import throng.index.prediction.HeatMap;
import throng.index.prediction.ObjectBuckets;
import throng.index.prediction.Prediction;
import throng.index.prediction.Raster;
import throng.model.Block;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.Grid;
import throng.model.Input;
import throng.model.Output;
import throng.model.Parameters;
import throng.model.Partitions;

/**
 * Measures the indexes on the simulated country's evening rush, and prints Markdown tables of sizes
 * and CPU microseconds. Its arguments are the number of phones, the number of epochs, and a file
 * that keeps their blocks, since simulating them takes minutes.
 */
public final class CountryBenchmark {
  private static final long START = Instant.parse("2027-01-05T17:00:00Z").toEpochMilli();
  private static final int QUARTER_HOUR = 90;
  private static final int AREAS = 100;
  private static final int POSITIONS = 100_000;

  /** A growing series has this much room for each byte that it holds, on average. */
  private static final double SLACK = 1.25;

  private final Parameters parameters =
      Parameters.defaults(City.COUNTRY.bounds(), ClockSource.FEED);
  private final ReferenceFrame frame = new ReferenceFrame(parameters, parameters.initialRules());
  private final Grid grid = frame.grid();
  private final long first = frame.epochs().at(START);
  private final List<Integer> partitions = Partitions.cells(grid);
  private final Simulation simulation;
  private final int epochs;

  private CountryBenchmark(int phones, int epochs) {
    simulation = new Simulation(City.COUNTRY, Scenario.RUSH, 1, phones, START);
    this.epochs = epochs;
  }

  public static void main(String[] arguments) throws IOException {
    new CountryBenchmark(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]))
        .run(Path.of(arguments[2]));
  }

  private void run(Path file) throws IOException {
    List<List<Block>> byPartition = blocks(file);
    List<Block> now = byPartition.stream().map(blocks -> blocks.get(0)).toList();
    List<ObjectBuckets> buckets =
        now.stream().map(block -> new ObjectBuckets(grid, block)).toList();
    List<LiveHistory> histories = byPartition.stream().map(this::history).toList();

    System.out.printf(
        "%,d tiles%n%n| | All | The largest partition |%n|---|---|---|%n", grid.tiles());
    printSize("Objects in an epoch", now, block -> block.objects().size());
    printSize("Tiles with an object", buckets, ObjectBuckets::size);
    printSize("Blocks, bytes an epoch", now, block -> block.encode(frame.k()).length);
    printSize("Dual-space index, bytes", buckets, ObjectBuckets::heapBytes);
    printSize("Live history, bytes after these epochs", histories, LiveHistory::bytes);
    printSize("Live history, bytes an hour (extrapolated)", byPartition, this::hourBytes);

    // The first row would otherwise be timed before the compiler is done.
    Stopwatch.micros(
        Outlines.CIRCLE.draw(frame, simulation, first, AREAS),
        bytes -> sent(Area.decode(frame, bytes), buckets));
    System.out.printf(
        "%n| Area | Cover | These epochs | The next 15 minutes | The same, by storage | Partitions: past | future |%n|---|---|---|---|---|---|---|%n");
    for (Outlines outline : Outlines.values()) {
      printTimes(
          outline == Outlines.CITY ? "circle, radius 100 km" : outline.toString(),
          outline.draw(frame, simulation, first, outline == Outlines.CITY ? 3 : AREAS),
          buckets,
          histories);
    }
    printTimes(
        "whole country",
        List.of(Area.circle(frame, 10, 45, 2e6, "area").encode()),
        buckets,
        histories);

    printSquares(now);

    Raster raster = Raster.cells(frame, City.COUNTRY.bounds(), 7);
    DualSpaceIndex index = DualSpaceIndex.of(frame, first, buckets);
    System.out.printf(
        "%nIndexing an epoch: %,.0f%nAdding one to history: %,.0f%nThe country's heat map: %,.0f%ncellAt: %.1f ns%n",
        Stopwatch.micros(List.of(now), all -> new DualSpaceIndex(frame, first, all)),
        Stopwatch.once(() -> byPartition.forEach(this::history)) / epochs,
        Stopwatch.micros(List.of(raster), cells -> heat(index, cells)),
        cellAtNanos());
  }

  private static <T> void printSize(String title, List<T> parts, ToLongFunction<T> size) {
    var sizes = parts.stream().mapToLong(size).summaryStatistics();
    System.out.printf("| %s | %,d | %,d |%n", title, sizes.getSum(), sizes.getMax());
  }

  private void printTimes(
      String title,
      List<byte[]> encoded,
      List<ObjectBuckets> buckets,
      List<LiveHistory> histories) {
    Function<byte[], Area> decode = bytes -> Area.decode(frame, bytes);
    List<Area> areas = encoded.stream().map(decode).toList();
    System.out.printf(
        "| %s | %,.0f | %,.0f | %,.0f | %,.0f | %.0f | %.0f |%n",
        title,
        Stopwatch.micros(encoded, decode.andThen(Area::partitions)),
        Stopwatch.micros(encoded, decode.andThen(area -> past(area, histories))),
        Stopwatch.micros(
            encoded, decode.andThen(area -> Prediction.of(area, query(), index(area, buckets)))),
        Stopwatch.micros(encoded, decode.andThen(area -> sent(area, buckets))),
        areas.stream().mapToInt(area -> area.partitions().size()).average().orElseThrow(),
        areas.stream().mapToInt(area -> reach(area).size()).average().orElseThrow());
  }

  private Counts past(Area area, List<LiveHistory> histories) {
    Counts counts = new Counts(first, epochs);
    area.partitions().forEach(partition -> histories.get(at(partition)).count(area, counts));
    return counts;
  }

  private Prediction.Query query() {
    return new Prediction.Query(first, first, first + 1 + QUARTER_HOUR);
  }

  private DualSpaceIndex index(Area area, List<ObjectBuckets> buckets) {
    return DualSpaceIndex.of(
        frame, first, reach(area).stream().map(each -> buckets.get(at(each))).toList());
  }

  /** What one server that held every partition would do, and then the gateway. */
  private Prediction sent(Area area, List<ObjectBuckets> buckets) {
    return Prediction.byPartition(area, query(), index(area, buckets)).values().stream()
        .map(
            part -> {
              Output out = new Output();
              part.write(out, OutlineSum.ALL);
              return Prediction.read(new Input(out.toByteArray()), OutlineSum.ALL);
            })
        .reduce(Prediction::plus)
        .orElseThrow();
  }

  private void printSquares(List<Block> now) {
    List<Rectangle> reaches =
        Outlines.SQUARE.draw(frame, simulation, first, AREAS).stream()
            .map(bytes -> Area.decode(frame, bytes).shape().envelope())
            .map(
                area ->
                    frame
                        .zone(grid.nearestTile(area.west(), area.south()))
                        .reach(area, QUARTER_HOUR))
            .toList();
    System.out.printf(
        "%n| Squares, in tiles | Largest partition | A prediction's partitions | Their objects | Those of %d predictions |%n|---|---|---|---|---|%n",
        AREAS);
    for (int tiles : new int[] {4, 8, 16, 40}) {
      System.out.println(new PartitionSquares(grid, tiles, now).row(reaches));
    }
  }

  private List<Integer> reach(Area area) {
    return DualSpaceIndex.reach(frame, area.shape().envelope(), QUARTER_HOUR + 1);
  }

  private HeatMap heat(DualSpaceIndex index, Raster raster) {
    HeatMap map = new HeatMap(raster);
    index.heat(first, map);
    return map;
  }

  private double cellAtNanos() {
    Random random = new Random(1);
    int[] longitudes = new int[POSITIONS];
    int[] latitudes = new int[POSITIONS];
    Fix fix = new Fix();
    for (int i = 0; i < POSITIONS; i++) {
      simulation.locate(random.nextInt(simulation.phones()), START, fix);
      longitudes[i] = FixReducer.units(fix.longitude());
      latitudes[i] = FixReducer.units(fix.latitude());
    }
    Function<Grid, Long> sum =
        cells -> {
          long all = 0;
          for (int i = 0; i < POSITIONS; i++) {
            all += cells.cellAt(longitudes[i], latitudes[i]);
          }
          return all;
        };
    return Stopwatch.micros(List.of(grid), sum) * 1000 / POSITIONS;
  }

  /** The heap after these epochs, and as much more for each later one as the last half added. */
  private long hourBytes(List<Block> blocks) {
    Segment.Origin origin = new Segment.Origin(Digest.NONE, grid.version());
    LiveHistory all = history(blocks);
    int half = epochs / 2;
    double added =
        all.compact(origin).length - history(blocks.subList(0, half)).compact(origin).length;
    return all.bytes()
        + (long) (SLACK * added / (epochs - half) * (frame.epochsPerSpan() - epochs));
  }

  private LiveHistory history(List<Block> blocks) {
    LiveHistory history =
        new LiveHistory(frame, blocks.get(0).partition(), first / frame.epochsPerSpan());
    blocks.forEach(history::add);
    return history;
  }

  private int at(int partition) {
    return partition - partitions.get(0);
  }

  private List<List<Block>> blocks(Path file) throws IOException {
    if (!Files.exists(file)) {
      Output out = new Output();
      LongStream.range(first, first + epochs)
          .parallel()
          .mapToObj(this::cloak)
          .flatMap(List::stream)
          .forEachOrdered(block -> out.bytes(block.encode(frame.k())));
      Files.write(file, out.toByteArray());
    }
    List<List<Block>> blocks = new ArrayList<>();
    partitions.forEach(partition -> blocks.add(new ArrayList<>()));
    for (Input in = new Input(Files.readAllBytes(file)); in.remaining() > 0; ) {
      Block block = Block.decode(in.bytes());
      blocks.get(at(block.partition())).add(block);
    }
    return blocks;
  }

  private List<Block> cloak(long epoch) {
    return SimulatedCloak.blocks(parameters, frame, simulation, epoch);
  }
}
