package throng.rivals;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.cells.CellPlan;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.RowParser;

/**
 * Times the reading of a cell plan, a lookup, and a row that names a cell beside one that was
 * joined to its position beforehand. The argument is the number of cells.
 */
public final class CellPlanBenchmark {
  private static final int ROWS = 1_000_000;
  private static final int BATCH = 2000;
  private static final long TIME = 1_799_168_403_000L;
  private static final long FIRST_ID = 222_01_0_000_000_000L;

  private record Row(ReportLayout layout, List<String> values) implements RowParser.Fields {
    @Override
    public long line() {
      return 0;
    }

    @Override
    public @Nullable String problem() {
      return null;
    }

    @Override
    public String text(ReportField field) {
      return layout.has(field) ? values.get(layout.index(field)) : "";
    }
  }

  private CellPlanBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int cells = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 2_000_000;
    System.out.println(
        "| Plan | Read, s | Events | A lone report, ns | In a list | A row by cell | A joined row |\n|---|---|---|---|---|---|---|");
    run(
        "multimno",
        cells,
        "cell_id,latitude,longitude,altitude,antenna_height,directionality,azimuth_angle,elevation_angle,horizontal_beam_width,"
            + "vertical_beam_width,power,range,frequency,technology,valid_date_start,valid_date_end,cell_type",
        "%1$d,%2$.6f,%3$.6f,120.5,30.0,1,%4$d.0,5.0,65.0,9.0,10.0,%5$d.0,1800,LTE,%6$tFT%6$tT,,macrocell%n",
        cell -> Long.toString(FIRST_ID + cell));
    run(
        "OpenCelliD",
        cells,
        "radio,mcc,net,area,cell,unit,lon,lat,range,samples,changeable,created,updated,averageSignal",
        "LTE,222,1,4711,%7$d,0,%3$.6f,%2$.6f,%5$d,12,1,1459692342,1759692342,0%n",
        cell -> "222-1-4711-" + cell);
  }

  private static void run(String name, int cells, String header, String row, IntFunction<String> id)
      throws IOException {
    Path file = Files.createTempFile("plan", ".csv");
    Random random = new Random(1);
    try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file))) {
      out.println(header);
      for (int cell = 0; cell < cells; cell++) {
        out.printf(
            Locale.ROOT,
            row,
            FIRST_ID + cell,
            random.nextDouble(37, 47),
            random.nextDouble(7, 18),
            random.nextInt(360),
            random.nextInt(200, 9000),
            // Each of ten years' days has its new cells.
            TIME - 86_400_000L * random.nextInt(1, 3650),
            cell);
      }
    }
    long began = System.nanoTime();
    try (CellPlan plan = CellPlan.watch(file, CellPlan.Options.DEFAULT, note -> {})) {
      String start = "| %s | %.1f |".formatted(name, (System.nanoTime() - began) / 1e9);
      time(start + " even |", plan, id, event -> random.nextInt(cells));
      // A tenth of the cells have half of the events, and a hundredth have a fifth.
      time(
          start + " uneven |", plan, id, event -> (int) (cells * Math.pow(random.nextDouble(), 3)));
    } finally {
      Files.delete(file);
    }
  }

  private static void time(
      String start, CellPlan plan, IntFunction<String> id, IntUnaryOperator cellOf) {
    List<String> ids = IntStream.range(0, ROWS).map(cellOf).mapToObj(id).toList();
    ReportLayout byCell =
        new ReportLayout(
            List.of("phone", "time", "cell"), new ReportLayout.Choices(Map.of(), null, plan));
    ReportLayout joined =
        new ReportLayout(
            List.of("phone", "time", "lat", "lon", "accuracy"), ReportLayout.Choices.NONE);
    String time = "2027-01-05T17:00:03Z";
    List<Row> events = ids.stream().map(cell -> new Row(byCell, List.of("p", time, cell))).toList();
    List<Row> fixes =
        ids.stream()
            .map(cell -> plan.report("p", TIME, cell))
            .map(
                at ->
                    List.of(
                        "p", time, rounded(at.lat()), rounded(at.lon()), rounded(at.accuracy())))
            .map(values -> new Row(joined, values))
            .toList();
    List<CellPlan.Event> listed =
        ids.stream().map(cell -> new CellPlan.Event("p", TIME, cell)).toList();
    RowParser parser = new RowParser(null);
    System.out.printf(
        "%s %.0f | %.0f | %.0f | %.0f |%n",
        start,
        1000 * Stopwatch.micros(ids, cell -> plan.report("p", TIME, cell)),
        1000 * Stopwatch.micros(Lists.partition(listed, BATCH), plan::reports) / BATCH,
        inBatches(parser, events),
        inBatches(parser, fixes));
  }

  /** Nanoseconds for a row, as a CSV's and a topic's are parsed. */
  private static double inBatches(RowParser parser, List<Row> rows) {
    return 1000
        * Stopwatch.micros(Lists.partition(rows, BATCH), some -> parser.parse(some, phone -> 1))
        / BATCH;
  }

  private static String rounded(double value) {
    return Double.toString(Math.round(value * 1e6) / 1e6);
  }
}
