package throng.checker.promise;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import throng.checker.evidence.EpochPhones;
import throng.checker.evidence.Exclusions;
import throng.checker.evidence.FaultTimes;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.scan.StoredObjects;
import throng.client.Verdict;
import throng.cluster.folder.ClusterSpec;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/** A record that is written by hand, of 10 s epochs from 0 on. Cells are those of one row. */
final class SmallRun {
  static final int NEXT_TILE = 16;
  static final Parameters DEFAULTS = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);

  private static final int CORNER_TILE = 100;
  private static final int PHONES = 20_000;

  final Parameters parameters;
  final Grid grid;
  final Reports reports;
  final FaultTimes times = new FaultTimes();
  final Map<Long, StoredEpoch> stored = new TreeMap<>();

  private final Map<Long, Integer> weights = new TreeMap<>();
  private final Map<Long, ReportSheet> sheets = new TreeMap<>();
  private int phones;

  SmallRun(Path folder, double holdback, int epochs) throws IOException {
    this(folder, DEFAULTS.withHoldback(holdback), epochs);
  }

  SmallRun(Path folder, Parameters parameters, int epochs) throws IOException {
    this.parameters = parameters;
    grid = parameters.grid(parameters.initialRules());
    reports = new Reports(folder, parameters.epochs());
    for (long tick = 0; tick < epochs; tick++) {
      sheets.put(tick, reports.newSheet(new FeedSpec("feed", 0, PHONES, false), tick));
    }
  }

  /** Sends new phones in the middle of epoch 0, heading east. */
  void send(int count, int column, double speed, Verdict verdict) {
    for (int i = 0; i < count; i++) {
      send(phones++, at(5_000, column, speed), verdict, 0);
    }
  }

  /** Sends a report in an epoch, and hears its verdict after that. */
  void send(int phone, Reading reading, Verdict verdict, long epoch) {
    ReportSheet sheet = sheet(parameters.epochs().at(reading.timeMillis()));
    sheet.send(phone, reading, parameters.epochs().referenceMillis(epoch));
    sheet.answer(phone, verdict, epoch, parameters.epochs().endMillis(epoch) + 1_000);
  }

  ReportSheet sheet(long tick) {
    return Objects.requireNonNull(sheets.get(tick));
  }

  Reading at(long millis, int column, double speed) {
    Box box = grid.box(region(0, column));
    return new Reading(
        millis,
        grid.longitude((box.west() + box.east()) / 2.0),
        grid.latitude((box.south() + box.north()) / 2.0),
        speed,
        90,
        false);
  }

  long region(int level, int column) {
    Box corner = grid.tileBox(CORNER_TILE);
    int x = corner.west() + column * grid.cellWidth(CORNER_TILE);
    return grid.regionOfCell(grid.nearestCell(x, corner.south()), level);
  }

  void store(int level, int column, int motion, int weight) {
    weights.put(CloakedObjects.key(region(level, column), motion), weight);
  }

  /** Makes an epoch of the objects stored since the last. */
  void publish(long epoch, int rest, Completeness completeness) {
    publish(epoch, rest, completeness, totals -> totals);
  }

  void publish(
      long epoch, int rest, Completeness completeness, UnaryOperator<EpochTotals.V2> adding) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    weights.forEach(objects::add);
    long tiles =
        weights.keySet().stream().map(key -> grid.tile(key >> Motions.BITS)).distinct().count();
    weights.clear();
    EpochTotals.V2 totals =
        EpochTotals.V2.of(parameters.initialRules(), 0, rest, (int) tiles, completeness);
    stored.put(
        epoch,
        new StoredEpoch(
            new EpochSummary(epoch, Partitions.cells(grid), adding.apply(totals)),
            Partitions.split(grid, epoch, objects.build())));
  }

  StoredObjects history() {
    StoredObjects history = new StoredObjects(parameters);
    stored.values().forEach(history::add);
    return history;
  }

  NavigableMap<Long, EpochPhones> phones(Findings findings) {
    return phones(findings, 0);
  }

  NavigableMap<Long, EpochPhones> phones(Findings findings, long lastEpoch) {
    return new CarryModel(
            parameters,
            reports,
            times,
            (phone, epoch) -> Epochs.NONE,
            Exclusions.none(parameters),
            findings)
        .phones(lastEpoch);
  }
}
