package throng.cluster.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import throng.index.geometry.ReferenceFrames;
import throng.model.Block;
import throng.model.Box;
import throng.model.CloakedObjects;
import throng.model.Completeness;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.FormulaEscaper;
import throng.model.Grid;
import throng.model.Motions;
import throng.model.Parameters;
import throng.model.Partitions;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.model.Rest;
import throng.model.Rules;
import throng.model.legacy.EpochCoverage;
import throng.protocol.BlockReader.StoredEpoch;
import throng.protocol.EpochSummary;

/** Writes what storage holds as CSV. */
public final class CsvDump {
  private final Epochs epochs;
  private final Parameters parameters;
  private final ReferenceFrames frames;
  private final Motions motions;
  private final CsvWriter csv;

  /** Objects share few edges and vectors, and formatting them would take most of the time. */
  private final Map<Double, String> edges = new HashMap<>();

  private final Map<Double, String> speeds = new HashMap<>();

  public CsvDump(Parameters parameters, Writer out) {
    epochs = parameters.epochs();
    this.parameters = parameters;
    frames = new ReferenceFrames(parameters);
    motions = parameters.motions();
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
  }

  /** The cloaked objects of the epochs from {@code first} to {@code last}, both included. */
  public void objects(StoredEpochs stored, long first, long last) throws IOException {
    csv.writeRecord(
        "epoch", "west", "south", "east", "north", "east_mps", "north_mps", "weight", "kind");
    stored.read(first, last, Partitions::holdsCells, this::write);
    csv.flush();
  }

  /** What each epoch's manifest says: its rules, its rest object and its coverage. */
  public void epochs(StoredEpochs stored, long first, long last) throws IOException {
    csv.writeRecord(
        "epoch",
        "version",
        "west",
        "south",
        "east",
        "north",
        "k",
        "holdback",
        "carry_s",
        "gap",
        "rest",
        "releasing_tiles",
        "admitted",
        "reached",
        "coverage",
        "complete");
    stored.summaries(first, last, this::writeEpoch);
    csv.flush();
  }

  private void writeEpoch(EpochSummary summary) {
    Rules rules = summary.totals().rules(parameters);
    Optional<EpochTotals.V2> stated =
        summary.totals() instanceof EpochTotals.V2 second ? Optional.of(second) : Optional.empty();
    csv.writeRecord(
        time(epochs.startMillis(summary.epoch())),
        number(rules.version()),
        number(rules.bounds().west()),
        number(rules.bounds().south()),
        number(rules.bounds().east()),
        number(rules.bounds().north()),
        number(rules.k()),
        number(rules.holdback()),
        number(rules.carryMillis() / 1000.0),
        Boolean.toString(summary.gap()),
        number(summary.totals().restWeight()),
        stated.map(totals -> number(totals.releasingTiles())).orElse(""),
        stated.map(totals -> share(totals.coverage().admitted())).orElse(""),
        summary
            .totals()
            .completeness()
            .map(Completeness::reached)
            .or(() -> stated.map(totals -> totals.coverage().reached()))
            .map(CsvDump::share)
            .orElse(""),
        Double.isNaN(summary.coverage()) ? "" : number(summary.coverage()),
        Objects.toString(summary.totals().overall().complete(), ""));
  }

  /** The rows of flows that these epochs released. */
  public void flows(StoredEpochs stored, long first, long last) throws IOException {
    FlowRows rows = new FlowRows(csv, stored.catalog(), stored.places(), epochs);
    stored.read(first, last, Partitions::holdsFlows, rows::write);
    csv.flush();
  }

  /** The patches of the epochs that are not complete everywhere. */
  public void districts(StoredEpochs stored, long first, long last) throws IOException {
    csv.writeRecord(
        "epoch",
        "west",
        "south",
        "east",
        "north",
        "present",
        "missing",
        "patch_phones",
        "patch",
        "state",
        "lapsed",
        "spread",
        "doubted",
        "doubt");
    stored.summaries(first, last, this::writeDistricts);
    csv.flush();
  }

  private void writeDistricts(EpochSummary summary) {
    if (summary.totals() instanceof EpochTotals.V2 totals) {
      Grid grid = frames.of(totals).grid();
      totals.completeness().ifPresent(stated -> writePatches(summary, grid, stated));
      for (EpochCoverage.District district : totals.coverage().districts()) {
        writeCoverage(
            summary,
            grid,
            grid.districtBox(district.district()),
            number(district.present()),
            number(district.missing()),
            "",
            "",
            "",
            "",
            "",
            "",
            "");
        for (EpochCoverage.Patch patch : district.patches()) {
          writeCoverage(
              summary,
              grid,
              grid.patchBox(patch.patch()),
              "",
              "",
              number(patch.phones()),
              "",
              "",
              "",
              "",
              "",
              "");
        }
      }
    }
  }

  private void writePatches(EpochSummary summary, Grid grid, Completeness stated) {
    if (!stated.equals(Completeness.COMPLETE)) {
      writePatches(summary, grid, "whole", List.of(stated.whole()), id -> grid.extent());
      writePatches(summary, grid, "district", stated.districts(), grid::districtBox);
      writePatches(
          summary, grid, "square", stated.squares(), id -> grid.patchBox(grid.quarterPatch(id)));
      writePatches(summary, grid, "tile", stated.tiles(), grid::servedTileBox);
    }
  }

  private void writePatches(
      EpochSummary summary,
      Grid grid,
      String kind,
      List<Completeness.Patch> patches,
      IntFunction<Box> boxOf) {
    for (Completeness.Patch patch : patches) {
      String state = patch.state().name().toLowerCase(Locale.ROOT);
      writeCoverage(
          summary,
          grid,
          boxOf.apply(patch.id()),
          number((double) patch.present()),
          number((double) patch.missing()),
          "",
          kind,
          state,
          number((double) patch.lapsed()),
          number((double) patch.spread() / Completeness.Patch.FULL_SPREAD),
          number((double) patch.doubt().phones()),
          patch.doubt().phones() == 0 ? "" : patch.doubt().state().name().toLowerCase(Locale.ROOT));
    }
  }

  private void writeCoverage(EpochSummary summary, Grid grid, Box box, String... cells) {
    Stream<String> where =
        Stream.of(
            time(epochs.startMillis(summary.epoch())),
            edge(grid.longitude(box.west())),
            edge(grid.latitude(box.south())),
            edge(grid.longitude(box.east())),
            edge(grid.latitude(box.north())));
    csv.writeRecord(Stream.concat(where, Stream.of(cells)).toList());
  }

  /**
   * The counts of named places in these epochs. Places that share a name go by their ids.
   *
   * @param name only those of the place with this name or id
   */
  public void places(StoredEpochs stored, long first, long last, Optional<String> name)
      throws IOException {
    List<Place> all = stored.places();
    PlaceDirectory directory = new PlaceDirectory(all);
    Map<Integer, String> names = new HashMap<>();
    for (Place place : name.map(directory::one).map(directory::drawings).orElse(all)) {
      boolean shared = !directory.find(place.name()).equals(directory.find(place.publicId()));
      names.put(place.id(), FormulaEscaper.asText(shared ? place.publicId() : place.name()));
    }
    Set<Integer> partitions =
        names.keySet().stream().map(Partitions::ofPlace).collect(Collectors.toSet());
    Set<Integer> widths = new HashSet<>();
    stored.summaries(first, last, each -> widths.add(PlaceRows.columnsOf(each.totals())));
    PlaceRows rows =
        new PlaceRows(
            csv,
            epochs,
            id -> names.getOrDefault(id, name.isEmpty() ? "#" + id : ""),
            new ExcludedPlaces(frames, stored.catalog(), all)::share,
            widths.stream().max(Integer::compare).orElse(PlaceRows.ALL_COLUMNS));
    rows.writeHeader();
    stored.read(
        first, last, name.isEmpty() ? Partitions::holdsPlaces : partitions::contains, rows::write);
    csv.flush();
  }

  private void write(StoredEpoch stored) throws IOException {
    String epoch = time(epochs.startMillis(stored.summary().epoch()));
    Grid grid = frames.of(stored.summary().totals()).grid();
    for (Block block : stored.blocks()) {
      CloakedObjects objects = block.objects();
      for (int i = 0; i < objects.size(); i++) {
        write(
            epoch, grid, grid.box(objects.region(i)), objects.motion(i), objects.weight(i), "cell");
      }
    }
    Rest rest = stored.summary().totals().restOn(grid);
    if (rest != null) {
      write(epoch, grid, rest.box(), Motions.STILL, rest.weight(), "rest");
    }
    csv.flush();
  }

  private void write(String epoch, Grid grid, Box box, int motion, int weight, String kind) {
    csv.writeRecord(
        epoch,
        edge(grid.longitude(box.west())),
        edge(grid.latitude(box.south())),
        edge(grid.longitude(box.east())),
        edge(grid.latitude(box.north())),
        speed(motions.east(motion)),
        speed(motions.north(motion)),
        Integer.toString(weight),
        kind);
  }

  private String edge(double degrees) {
    return edges.computeIfAbsent(degrees, CsvDump::degrees);
  }

  private String speed(double metresPerSecond) {
    return speeds.computeIfAbsent(metresPerSecond, CsvDump::number);
  }

  private static String share(int tenThousandths) {
    return number((double) tenThousandths / EpochCoverage.WHOLE);
  }

  private static String number(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static String degrees(double degrees) {
    return String.format(Locale.ROOT, "%.9f", degrees);
  }

  private static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
