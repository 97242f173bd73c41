package throng.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import throng.cli.command.Inputs;
import throng.gateway.question.Batch;
import throng.model.Json;

/** The options of {@code throng count} that make the body of its question. */
final class QuestionOptions {
  private static final String CIRCLE = "LON,LAT,METRES";
  private static final String BBOX = "W,S,E,N";

  @ArgGroup(multiplicity = "1")
  private Where where;

  @Option(names = "--from", paramLabel = "T", description = "Default: the newest epoch.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Default: the one epoch at --from.")
  private @Nullable String to;

  @Option(
      names = "--step",
      paramLabel = "S",
      description = "Add a series, such as by 1m, 1h, 1d, 1w or 1mo.")
  private @Nullable String step;

  @Option(
      names = "--forecast",
      description = "With --json, add the forecast fields, as --step does.")
  private @Nullable Boolean forecast;

  @Option(
      names = "--event",
      paramLabel = "START/END",
      description = "The coming event, or an earlier one of its kind. Give it once for each.")
  private List<String> events = List.of();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "For times and days, such as Europe/Rome. Default: the cluster's for dates, weeks and months, and otherwise UTC.")
  private @Nullable String timeZone;

  @Option(names = "--usual", description = "Add the level that is usual for the weekday and time.")
  private @Nullable Boolean usual;

  @Option(names = "--people", description = "Add each step's visitors.")
  private @Nullable Boolean people;

  @Option(
      names = "--unit",
      paramLabel = "phones|people",
      description =
          "Of the estimates, and of a limit. People need the operator's scale. Default: phones.")
  private @Nullable String unit;

  @Option(names = "--arrivals", description = "Add the visits that began at a named place.")
  private @Nullable Boolean arrivals;

  @Option(
      names = "--flat",
      description = "In GeoJSON of many places, give a Feature for each step.")
  private @Nullable Boolean flat;

  @Option(names = "--no-estimate", description = "Give only the exact numbers, which is cheaper.")
  private boolean exactOnly;

  @Option(names = "--columns", description = "In JSON, give the series as a list for each field.")
  private @Nullable Boolean columns;

  @Option(names = "--cell", paramLabel = "METRES", description = "The side of a cell of --grid.")
  private @Nullable Integer cell;

  private static final class Where {
    @Option(names = "--area", paramLabel = "FILE", description = "An area, as GeoJSON.")
    @Nullable Path area;

    @Option(names = "--place", paramLabel = "NAME", description = "A named place, or its id.")
    @Nullable String place;

    @Option(names = "--circle", paramLabel = CIRCLE, description = "A centre and a radius.")
    @Nullable String circle;

    @Option(
        names = "--places",
        paramLabel = "A,B",
        description = "Several places, as a row of CSV, or '*' for all.")
    @Nullable String places;

    @Option(names = "--areas", paramLabel = "FILE", description = "Each Feature of a GeoJSON file.")
    @Nullable Path areas;

    @Option(
        names = "--grid",
        paramLabel = BBOX,
        arity = "0..1",
        description = "A heat map of a view, or of the service area.")
    @Nullable String grid;
  }

  boolean isGrid() {
    return where.grid != null;
  }

  boolean isBatch() {
    return where.places != null || where.areas != null;
  }

  /** The route that answers it once. */
  String path() {
    if (isGrid()) {
      return "/v1/grid";
    }
    return isBatch() ? "/v1/counts" : "/v1/count";
  }

  ObjectNode body() throws IOException {
    ObjectNode question = Json.MAPPER.createObjectNode();
    if (where.area != null) {
      question.set("area", Inputs.json(where.area));
    }
    if (where.circle != null) {
      List<Double> circle = Values.numbers(where.circle, CIRCLE);
      ObjectNode area = question.putObject("area").put("type", "Circle");
      area.putArray("center").add(circle.get(0)).add(circle.get(1));
      area.put("radius", circle.get(2));
    }
    if (where.areas != null) {
      question.set("areas", Inputs.json(where.areas));
    }
    if (where.places != null) {
      names("--places", where.places).forEach(question.putArray("places")::add);
    }
    if (where.grid != null && !where.grid.isEmpty()) {
      Values.numbers(where.grid, BBOX).forEach(question.putArray("bbox")::add);
    }
    if (cell != null && !isGrid()) {
      throw new IllegalArgumentException("--cell goes with --grid");
    }
    for (String event : events) {
      List<String> times = Splitter.on('/').trimResults().splitToList(event);
      if (times.size() != 2) {
        throw new IllegalArgumentException("--event: '" + event + "' is not START/END");
      }
      question
          .withArrayProperty("events")
          .addObject()
          .put("start", times.get(0))
          .put("end", times.get(1));
    }
    question.put("place", where.place).put("from", from).put("to", to).put("step", step);
    question.put("unit", unit).put("arrivals", arrivals).put("flat", flat);
    question.put("time_zone", timeZone).put("usual", usual).put("people", people).put("cell", cell);
    question.put("estimate", exactOnly ? Boolean.FALSE : null).put("columns", columns);
    return question.put("forecast", forecast).removeNulls();
  }

  boolean isInColumns() {
    return Boolean.TRUE.equals(columns);
  }

  static List<String> names(String option, String row) {
    try {
      return Batch.names(row);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(option + ": " + e.getMessage(), e);
    }
  }
}
