package throng.cli.feed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import throng.cli.command.OutputOption;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.cells.CellPlan;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.SpeedUnit;

/** How {@code feed} reads its input, and which rows it takes. */
final class FeedOptions {
  private static final String OF_PLAN = "plan.";

  @Option(
      names = "--column",
      paramLabel = "FIELD=NAME",
      description =
          "The column that holds a field, as in speed=vel, or plan.cell=id for the cell plan. With no NAME, none does.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--speed-unit",
      paramLabel = "UNIT",
      description = "mps, kmh, mph or knots. Default: the one in the column's name, or mps.")
  private @Nullable String speedUnit;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "The time zone of times without an offset, such as Europe/Rome.")
  private @Nullable String zone;

  @Option(
      names = "--max-error",
      paramLabel = "METRES",
      description = "The worst accuracy to take (default: 25000).")
  @Nullable Double maxError;

  @Option(
      names = "--accuracy",
      paramLabel = "METRES",
      description = "The accuracy of positions that give none, or 0.")
  private @Nullable Double accuracy;

  @Option(
      names = "--from",
      paramLabel = "T",
      description = "The recording's start. Earlier rows are refused, and no other is too early.")
  @Nullable Instant from;

  @Option(
      names = "--to",
      paramLabel = "T",
      description = "Its end. Rows from then on are refused, and no other is too far ahead.")
  @Nullable Instant to;

  @Option(
      names = "--rows",
      paramLabel = "N",
      description =
          "How many rows the whole input has. With any other number, it is taken for cut.")
  @Nullable Long rows;

  @Option(
      names = "--source",
      paramLabel = "NAME",
      description =
          "The source that the rows are from. Default: the name of the feed's certificate.")
  private @Nullable String source;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description = "Which of the source's N parts this run sends, from 0.")
  private @Nullable String part;

  @Option(
      names = "--opt-out",
      paramLabel = "FILE",
      description = "Phones that are never sent, one a line. It is read again when it changes.")
  private List<Path> optOuts = new ArrayList<>();

  @Option(
      names = "--cells",
      paramLabel = "PLAN",
      description = "A CSV of the network's cells, by which rows may name a cell for a position.")
  private @Nullable Path cells;

  @Option(
      names = "--cell-range",
      paramLabel = "METRES",
      description = "The range of cells for which the plan gives none.")
  private @Nullable Double cellRange;

  private @Nullable CellPlan plan;

  /** Reads the cell plan, and follows it until the result is closed. Null if there is none. */
  @Nullable CellPlan openPlan() throws IOException {
    if (cells != null) {
      CellPlan.Options open =
          new CellPlan.Options(
              Objects.requireNonNullElse(zone(), ZoneOffset.UTC),
              Objects.requireNonNullElse(cellRange, Double.NaN),
              planColumns());
      plan = CellPlan.watch(cells, open, OutputOption::note);
    }
    return plan;
  }

  private Map<String, String> planColumns() {
    Map<String, String> names = new HashMap<>();
    for (String column : columns) {
      if (isOfPlan(column)) {
        String[] parts = column.substring(OF_PLAN.length()).split("=", 2);
        if (names.put(parts[0].strip(), parts[1].strip()) != null) {
          throw new IllegalArgumentException("--column names " + OF_PLAN + parts[0] + " twice");
        }
      }
    }
    return names;
  }

  private static boolean isOfPlan(String column) {
    return column.startsWith(OF_PLAN) && column.contains("=");
  }

  boolean isPlan(Path file) throws IOException {
    return cells != null && Files.exists(cells) && Files.isSameFile(cells, file);
  }

  FeedSource source() {
    FeedSource whole = source == null ? FeedSource.DEFAULT : FeedSource.named(source);
    return part == null ? whole : whole.part(part);
  }

  /** Sets up a feed before its first row. */
  void apply(Feed feed) throws IOException {
    if (maxError != null) {
      feed.setMaxError(maxError);
    }
    if (accuracy != null) {
      feed.setDefaultAccuracy(accuracy);
    }
    for (Path list : optOuts) {
      feed.optOut(list, OutputOption::note);
    }
  }

  void check() {
    source();
    if (from != null && to != null && !from.isBefore(to)) {
      throw new IllegalArgumentException("--to must be after --from");
    }
    if (cellRange != null && cells == null) {
      throw new IllegalArgumentException("--cell-range needs --cells");
    }
    if (!planColumns().isEmpty() && cells == null) {
      throw new IllegalArgumentException("--column " + OF_PLAN + "FIELD needs --cells");
    }
    if (rows != null && rows < 1) {
      throw new IllegalArgumentException("--rows must be at least 1");
    }
    if (maxError != null && (maxError.isNaN() || maxError <= 0)) {
      throw new IllegalArgumentException("--max-error must be more than 0 metres");
    }
    if (accuracy != null && (accuracy.isNaN() || accuracy <= 0)) {
      throw new IllegalArgumentException("--accuracy must be more than 0 metres");
    }
  }

  /** Whether a time is between {@code --from} and {@code --to}. */
  boolean wants(long millis) {
    return millisBefore(millis) <= 0 && millisAfter(millis) < 0;
  }

  long millisBefore(long millis) {
    return from == null ? -1 : from.toEpochMilli() - millis;
  }

  long millisAfter(long millis) {
    return to == null ? -1 : millis - to.toEpochMilli();
  }

  /** Throws unless the input had as many rows as were stated. */
  void checkLength(long read) throws IOException {
    if (rows != null && read != rows) {
      throw new IOException(
          "the input %s: it has %s rows, and --rows says %s"
              .formatted(read < rows ? "is cut short" : "is too long", read, rows));
    }
  }

  void checkForTopic() {
    if (rows != null) {
      throw new IllegalArgumentException("--rows is for a CSV, not for --kafka");
    }
    if (part != null) {
      throw new IllegalArgumentException("--kafka takes no --part: the partitions are the parts");
    }
    if (from != null || to != null) {
      throw new IllegalArgumentException("--from and --to are for a recording, not for --kafka");
    }
  }

  Choices choices() {
    Map<ReportField, String> names = new EnumMap<>(ReportField.class);
    for (String column : columns) {
      if (isOfPlan(column)) {
        continue;
      }
      String[] parts = column.split("=", 2);
      ReportField field =
          Arrays.stream(ReportField.values())
              .filter(each -> parts.length == 2 && each.name().equalsIgnoreCase(parts[0].strip()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "--column '%s' is not FIELD=NAME, with a FIELD from %s"
                              .formatted(column, List.of(ReportField.values()))));
      if (field.namesACell() && cells == null) {
        throw new IllegalArgumentException("--column " + field + " needs --cells");
      }
      if (names.put(field, parts[1].strip()) != null) {
        throw new IllegalArgumentException("--column names " + field + " twice");
      }
    }
    return new Choices(names, speedUnit == null ? null : unit(speedUnit), plan);
  }

  private static SpeedUnit unit(String name) {
    return SpeedUnit.named(name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "--speed-unit '%s' is none of %s"
                        .formatted(name, List.of(SpeedUnit.values()))));
  }

  @Nullable ZoneId zone() {
    try {
      return zone == null ? null : ZoneId.of(zone);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "--zone '" + zone + "' is not a time zone such as Europe/Rome or UTC", e);
    }
  }
}
