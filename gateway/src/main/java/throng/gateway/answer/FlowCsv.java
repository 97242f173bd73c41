package throng.gateway.answer;

import com.google.common.base.Splitter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Unit;
import throng.model.FormulaEscaper;

/** Writes the rows of flows or dwell times as CSV. As for counts, a withheld number is empty. */
public final class FlowCsv {
  private static final String NUMBERS = "estimate,low,high,count,min,max,median_seconds";
  private static final String STATE = "withheld_at_most,data_share,complete,closed,blur,unit,scale";
  private static final String OF_TRIPS =
      "time,origin,origin_name,origin_type,destination,destination_name,destination_type,%s,%s"
          .formatted(NUMBERS, STATE);
  private static final String OF_VISITS =
      "time,place,name,%s,p90_seconds,%s".formatted(NUMBERS, STATE);

  private FlowCsv() {}

  public static byte[] write(FlowAnswer answer, ZoneId zone) {
    List<String> header =
        Splitter.on(',').splitToList(answer.level() == null ? OF_VISITS : OF_TRIPS);
    return Csv.write(
        Stream.concat(
            Stream.of(header), answer.rows().stream().map(row -> cells(row, answer.unit(), zone))));
  }

  private static List<@Nullable Object> cells(FlowAnswer.Row row, Unit unit, ZoneId zone) {
    List<@Nullable Object> cells = new ArrayList<>();
    cells.add(TimeWriter.text(row.time(), zone));
    for (FlowAnswer.End end : Arrays.asList(row.origin(), row.destination())) {
      if (end != null) {
        cells.add(FormulaEscaper.asText(end.id()));
        cells.add(FormulaEscaper.asText(end.name()));
        if (row.origin() != null) {
          cells.add(end.type());
        }
      }
    }
    FlowAnswer.Legs legs = row.legs();
    Estimate estimate = legs == null ? null : legs.estimate();
    if (legs == null || estimate == null) {
      cells.addAll(Collections.nCopies(5, null));
    } else {
      Collections.addAll(
          cells, estimate.value(), estimate.low(), estimate.statedHigh(), legs.count(), legs.min());
    }
    cells.add(legs == null ? null : legs.max());
    cells.add(FlowAnswer.orNull(row.medianSeconds()));
    if (row.origin() == null) {
      cells.add(FlowAnswer.orNull(row.ninetiethPercentileSeconds()));
    }
    cells.add(row.withheldAtMost());
    cells.add(row.dataShare());
    cells.add(row.complete());
    cells.add(row.closed());
    cells.add(row.blur().isPresent() ? row.blur().getAsInt() : null);
    cells.add(unit.word());
    cells.add(row.scale() == null ? null : row.scale().stated());
    return cells;
  }
}
