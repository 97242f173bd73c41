package throng.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of {@code throng count} that make the body of its question. */
final class CountOptions extends QuestionOptions {
  private static final String BBOX = "W,S,E,N";

  @ArgGroup(multiplicity = "1")
  private WhereOrGrid where;

  @Option(
      names = "--step",
      paramLabel = "S",
      description = "Add a series, such as by 1m, 1h, 1d, 1w or 1mo.")
  private @Nullable String step;

  @Option(
      names = "--forecast",
      description = "With --json, add the forecast fields, as --step does.")
  private @Nullable Boolean forecast;

  @Option(names = "--usual", description = "Add the level that is usual for the weekday and time.")
  private @Nullable Boolean usual;

  @Option(names = "--people", description = "Add each step's visitors.")
  private @Nullable Boolean people;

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

  private static final class WhereOrGrid extends Where {
    @Option(
        names = "--grid",
        paramLabel = BBOX,
        arity = "0..1",
        description = "A heat map of a view, or of the service area.")
    @Nullable String grid;
  }

  @Override
  Where where() {
    return where;
  }

  boolean isGrid() {
    return where.grid != null;
  }

  /** The route that answers it once. */
  String path() {
    if (isGrid()) {
      return "/v1/grid";
    }
    return isBatch() ? "/v1/counts" : "/v1/count";
  }

  boolean isInColumns() {
    return Boolean.TRUE.equals(columns);
  }

  @Override
  ObjectNode body() throws IOException {
    ObjectNode question = super.body();
    if (where.grid != null && !where.grid.isEmpty()) {
      Values.numbers(where.grid, BBOX).forEach(question.putArray("bbox")::add);
    }
    if (cell != null && !isGrid()) {
      throw new IllegalArgumentException("--cell goes with --grid");
    }
    question.put("step", step).put("arrivals", arrivals).put("flat", flat);
    question.put("usual", usual).put("people", people).put("cell", cell);
    question.put("estimate", exactOnly ? Boolean.FALSE : null).put("columns", columns);
    return question.put("forecast", forecast).removeNulls();
  }
}
