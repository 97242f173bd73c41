package throng.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import throng.cli.command.Inputs;
import throng.gateway.question.Batch;
import throng.model.Json;

/** The options that make the body of a question, as far as counts and watches share them. */
abstract class QuestionOptions {
  private static final String CIRCLE = "LON,LAT,METRES";

  @Option(names = "--from", paramLabel = "T", description = "Default: the newest epoch.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "T", description = "Default: the one epoch at --from.")
  private @Nullable String to;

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

  @Option(
      names = "--unit",
      paramLabel = "phones|people",
      description =
          "Of the estimates, and of a limit. People need the operator's scale. Default: phones.")
  private @Nullable String unit;

  static class Where {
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
  }

  abstract Where where();

  boolean isBatch() {
    return where().places != null || where().areas != null;
  }

  ObjectNode body() throws IOException {
    Where where = where();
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
    question.put("place", where.place).put("from", from).put("to", to);
    return question.put("unit", unit).put("time_zone", timeZone).removeNulls();
  }

  static List<String> names(String option, String row) {
    try {
      return Batch.names(row);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(option + ": " + e.getMessage(), e);
    }
  }
}
