package throng.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.locationtech.jts.geom.Envelope;
import throng.gateway.answer.CellMean;
import throng.gateway.question.GridQuestion;
import throng.gateway.question.QuestionWorker;
import throng.gateway.question.Window;
import throng.gateway.read.RulesRun;
import throng.gateway.read.StorageReaders;
import throng.index.area.Area;
import throng.index.geometry.Rectangle;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.SampledTile;
import throng.model.Grid;
import throng.model.Partitions;
import throng.net.loop.Loop;
import throng.protocol.EpochSummary;
import throng.protocol.ReadProtocol;
import throng.protocol.ReplicaReader;
import throng.protocol.TileProtocol;

/**
 * Sums the heat map of a stored period from the weights of tiles, which neighbouring cells share.
 * Each thread takes one hour of a block of cells at a time. Use it on the loop.
 */
final class PeriodMapReader {
  private static final ReplicaReader.Timeouts TIMEOUTS = new ReplicaReader.Timeouts(500, 20_000);

  /** Storage adds up a wider cell's tiles for less than it takes to send them. */
  private static final int MOST_TILES_ACROSS = 8;

  /** A block's hour takes a few milliseconds, and about a megabyte. */
  private static final int BLOCK_CELLS = 64;

  private static final int BLOCK_TILES = 64;
  private static final int BLOCK_CUT_TILES = 8;

  /** The summaries of so many hours are held at a time. */
  private static final int PAGE_HOURS = 24;

  /** Those of a block's cells that one frame serves, and the tiles that they cut or hold whole. */
  private record Ground(Map<Integer, Area> cells, Set<Integer> cut, Set<Integer> whole) {}

  /**
   * Epochs of one hour, and what its sums are kept under.
   *
   * @param firstStep the map's step in which it begins
   */
  private record Hour(RulesRun run, int firstStep, CellMeanCache.Hour key) {}

  private record BlockIn(int block, ReferenceFrame frame) {}

  private final Loop loop;
  private final StorageReaders readers;
  private final CellMeanCache cache;
  private final int history;
  private final GridQuestion question;
  private final QuestionWorker worker;
  private final List<Window> steps;
  private final long[] starts;

  /** For each step, by cell. */
  private final List<Map<Integer, CellMean>> sums;

  /** Takes steps that follow each other. Reading them together spares drawing each cell again. */
  PeriodMapReader(
      Loop loop,
      StorageReaders readers,
      CellMeanCache cache,
      GridQuestion question,
      List<Window> steps,
      QuestionWorker worker) {
    this.steps = steps;
    starts = steps.stream().mapToLong(Window::first).toArray();
    sums = steps.stream().<Map<Integer, CellMean>>map(step -> new HashMap<>()).toList();
    this.loop = loop;
    this.readers = readers;
    this.cache = cache;
    history = readers.follower().history();
    this.question = question;
    this.worker = worker.offLoop();
  }

  /** Whether a map's cells lie within tiles, or are made of a few whole ones. */
  static boolean suits(GridQuestion question) {
    Grid grid = question.frame().grid();
    Rectangle view = question.raster().served();
    boolean inOneBand =
        grid.cellWidth(grid.nearestTile(view.west(), view.south()))
            == grid.cellWidth(grid.nearestTile(view.west(), view.north()));
    return question.cell() < tileSide(question)
        || (inOneBand && question.cell() <= MOST_TILES_ACROSS * tileSide(question));
  }

  private static long tileSide(GridQuestion question) {
    return (long) question.minCell() << question.frame().grid().topLevel();
  }

  /** For each step, each cell that is shown, by its place in the rows. */
  CompletableFuture<List<IntFunction<CellMean>>> read() {
    return worker
        .compute(this::blocks)
        .thenCompose(blocks -> read(blocks, starts[0], Iterables.getLast(steps).end()))
        .thenApply(
            done ->
                sums.stream()
                    .<IntFunction<CellMean>>map(
                        step -> cell -> step.getOrDefault(cell, new CellMean()))
                    .toList());
  }

  private int stepOf(long epoch) {
    int found = Arrays.binarySearch(starts, epoch);
    return found >= 0 ? found : -found - 2;
  }

  /** A block's cells are in one partition, as far as their middles tell, so it takes few calls. */
  private List<List<Integer>> blocks() {
    Grid grid = question.frame().grid();
    Map<Integer, List<Integer>> byTile =
        Multimaps.asMap(Multimaps.index(question.shown().boxed().iterator(), this::middleTile));
    long across = question.cell() / tileSide(question);
    long mostTiles = across == 0 ? BLOCK_CUT_TILES : BLOCK_TILES / (across * across);
    List<List<Integer>> blocks = new ArrayList<>();
    List<Integer> tiles = byTile.keySet().stream().sorted(Comparator.naturalOrder()).toList();
    for (List<Integer> ofPartition :
        Multimaps.asMap(Multimaps.index(tiles, tile -> Partitions.ofTile(grid, tile))).values()) {
      for (List<Integer> some : Lists.partition(ofPartition, (int) mostTiles)) {
        blocks.addAll(
            Lists.partition(
                some.stream().flatMap(tile -> requireNonNull(byTile.get(tile)).stream()).toList(),
                BLOCK_CELLS));
      }
    }
    return blocks;
  }

  private int middleTile(int cell) {
    Grid grid = question.frame().grid();
    Envelope square = question.square(cell);
    return grid.nearestTile(grid.x(square.centre().x), grid.y(square.centre().y));
  }

  private CompletableFuture<?> read(List<List<Integer>> blocks, long from, long end) {
    if (from >= end) {
      return completedFuture(null);
    }
    int hour = question.frame().epochsPerSpan();
    long most =
        from + ReadProtocol.summariesAtOnce(readers.follower().frame(), (long) PAGE_HOURS * hour);
    long to = Math.min(end, most - Math.floorMod(most, hour));
    return readers
        .past()
        .summaries(from, to)
        .thenCompose(found -> worker.compute(() -> byHour(found)))
        .thenCompose(hours -> read(blocks, hours))
        .thenCompose(done -> read(blocks, to, end));
  }

  private List<Hour> byHour(List<EpochSummary> summaries) {
    int hour = question.frame().epochsPerSpan();
    return Multimaps.asMap(Multimaps.index(summaries, each -> Math.floorDiv(each.epoch(), hour)))
        .values()
        .stream()
        .flatMap(some -> RulesRun.split(readers.follower().frames(), some).stream())
        .map(this::hourOf)
        .toList();
  }

  private Hour hourOf(RulesRun run) {
    long first = run.present().get(0).epoch();
    long last = Iterables.getLast(run.present()).epoch();
    ImmutableLongArray cuts =
        ImmutableLongArray.builder()
            .add(first)
            .addAll(Arrays.stream(starts, stepOf(first) + 1, stepOf(last) + 1))
            .add(last + 1)
            .build();
    return new Hour(
        run,
        stepOf(first),
        new CellMeanCache.Hour(
            history, worker.key(), question.frame().rules(), cuts, run.present().size()));
  }

  /** It goes block by block, so that only a few blocks' areas are held. */
  private CompletableFuture<?> read(List<List<Integer>> blocks, List<Hour> hours) {
    Map<BlockIn, CompletableFuture<Ground>> grounds = new HashMap<>();
    return Lanes.map(
        loop,
        Lanes.Width.NARROW,
        blocks.size() * hours.size(),
        task -> {
          int block = task / hours.size();
          List<Integer> cells = blocks.get(block);
          Hour hour = hours.get(task % hours.size());
          if (addIfKept(cells, hour)) {
            return completedFuture(null);
          }
          grounds.keySet().removeIf(earlier -> earlier.block != block);
          return grounds
              .computeIfAbsent(
                  new BlockIn(block, hour.run.frame()),
                  absent -> worker.compute(() -> ground(cells, hour.run.frame())))
              .thenCompose(ground -> count(ground, hour))
              .thenAccept(means -> cells.forEach(cell -> addNew(cell, hour, means)));
        });
  }

  private boolean addIfKept(List<Integer> cells, Hour hour) {
    List<Map<Integer, CellMean>> kept = new ArrayList<>();
    for (int cell : cells) {
      Map<Integer, CellMean> means = cache.find(hour.key, question.square(cell));
      if (means == null) {
        return false;
      }
      kept.add(means);
    }
    Streams.forEachPair(cells.stream(), kept.stream(), (cell, means) -> add(cell, hour, means));
    return true;
  }

  private void addNew(int cell, Hour hour, Map<Integer, Map<Integer, CellMean>> byCell) {
    Map<Integer, CellMean> means = byCell.getOrDefault(cell, Map.of());
    add(cell, hour, means);
    if (isWorthKeeping(hour)) {
      cache.keep(hour.key, question.square(cell), means);
    }
  }

  /** Cuts between the slots move with every epoch, and would only push the others out. */
  private boolean isWorthKeeping(Hour hour) {
    long epochs = Iterables.getLast(steps).end() - starts[0];
    long means = Math.max(steps.size(), epochs / question.frame().epochsPerSpan());
    int slot = question.frame().epochs().perSlot();
    return CellMeanCache.hasRoomFor(means * question.cells())
        && hour.key.cuts().stream().allMatch(cut -> cut % slot == 0);
  }

  private void add(int cell, Hour hour, Map<Integer, CellMean> means) {
    means.forEach(
        (step, mean) ->
            sums.get(hour.firstStep + step)
                .computeIfAbsent(cell, absent -> new CellMean())
                .add(mean));
  }

  private Ground ground(List<Integer> block, ReferenceFrame frame) {
    Ground ground = new Ground(new LinkedHashMap<>(), new TreeSet<>(), new TreeSet<>());
    block.forEach(
        cell -> question.area(cell).in(frame).ifPresent(area -> ground.cells.put(cell, area)));
    for (Area area : ground.cells.values()) {
      area.cover().cutTiles().forEach(cut -> ground.cut.add(cut.tile()));
      area.cover().forEachWhole(ground.whole::add);
    }
    ground.whole.removeAll(ground.cut);
    return ground;
  }

  /** By cell, and then by step, from the hour's first. */
  private CompletableFuture<Map<Integer, Map<Integer, CellMean>>> count(Ground ground, Hour of) {
    RulesRun hour = of.run;
    Map<Integer, SampledTile> tiles = new HashMap<>();
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (boolean cut : List.of(true, false)) {
      Multimaps.asMap(
              Multimaps.index(
                  cut ? ground.cut : ground.whole,
                  tile -> Partitions.ofTile(hour.frame().grid(), tile)))
          .forEach(
              (partition, all) -> {
                for (List<Integer> some :
                    Lists.partition(all, cut ? BLOCK_CUT_TILES : TileProtocol.MAX_TILES)) {
                  reads.add(
                      (cut
                              ? readers
                                  .tiles()
                                  .read(hour, partition, some, TIMEOUTS, asSent -> asSent)
                              : readers.tiles().readTotals(hour, partition, some, TIMEOUTS))
                          .thenAccept(tiles::putAll));
                }
              });
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            done ->
                worker.compute(
                    () ->
                        CellMean.of(
                            List.copyOf(ground.cells.values()),
                            hour,
                            tiles,
                            epoch -> stepOf(epoch) - of.firstStep)))
        .thenApply(
            means -> {
              Iterator<Map<Integer, CellMean>> each = means.iterator();
              return Maps.toMap(ground.cells.keySet(), cell -> each.next());
            });
  }
}
