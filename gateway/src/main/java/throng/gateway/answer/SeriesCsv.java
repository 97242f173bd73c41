package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Terms;
import throng.gateway.question.Unit;
import throng.model.FormulaEscaper;

/** Writes a series as CSV, with the columns that its question asks for. */
public record SeriesCsv(Terms terms) {
  private static final List<String> COLUMNS =
      List.of(
          "time",
          "count",
          "min",
          "max",
          "peak",
          "predicted",
          "forecast",
          "coverage",
          "withheld_at_most",
          "data_share",
          "estimate",
          "low",
          "high",
          "complete",
          "excluded");
  private static final List<String> PEOPLE =
      List.of("people", "people_low", "people_high", "people_method");

  public byte[] write(Answer answer) {
    return Bytes.concat(header(List.of()), rows(List.of(), answer));
  }

  /** Takes the names of any columns that come first. */
  byte[] header(List<String> labels) {
    return Csv.write(Stream.of(columns(labels)));
  }

  List<String> columns(List<String> labels) {
    List<String> names = new ArrayList<>(labels);
    names.addAll(COLUMNS);
    if (terms.usual()) {
      names.add("usual");
    }
    if (terms.people() || terms.stepMillis() == 0) {
      names.addAll(PEOPLE);
    }
    if (terms.additions().arrivals()) {
      names.addAll(List.of("arrivals", "arrivals_low", "arrivals_high"));
    }
    if (terms.additions().any()) {
      names.addAll(List.of("complete_share", "unit", "scale"));
    }
    return names;
  }

  /** A row for each point or, with no series, one for the whole window. */
  byte[] rows(List<String> labels, Answer answer) {
    List<String> texts = labels.stream().map(FormulaEscaper::asText).toList();
    return Csv.write(points(answer).stream().map(point -> row(texts, point)));
  }

  static List<Answer.Point> points(Answer answer) {
    return answer.series() == null ? List.of(answer.asPoint()) : answer.series();
  }

  List<@Nullable Object> row(List<String> labels, Answer.Point point) {
    FlatFigure mean = FlatFigure.of(point);
    List<@Nullable Object> row = new ArrayList<>(labels);
    row.add(TimeWriter.text(point.time(), terms.answerZone()));
    row.add(mean.count());
    row.add(mean.min());
    row.add(mean.max());
    row.add(FlatFigure.released(point.peak()));
    row.add(point.predicted());
    row.add(mean.estimate() == null ? FlatFigure.released(point.forecast()) : point.forecast());
    row.add(point.coverage());
    row.add(point.withheldAtMost());
    row.add(point.dataShare());
    row.add(mean.estimate());
    row.add(mean.low());
    row.add(mean.high());
    row.add(point.complete());
    row.add(point.excluded());

    if (point.usual() != null) {
      row.add(point.usual().level());
    }
    Answer.People people = point.people();
    if (people != null) {
      FlatFigure visitors = FlatFigure.of(people);
      row.add(visitors.estimate());
      row.add(visitors.low());
      row.add(visitors.high());
      row.add(Ascii.toLowerCase(people.method().name()));
    }
    Unit unit = terms.additions().unit();
    if (unit != null) {
      Extras extras = requireNonNull(point.extras());
      if (extras.arrivals() != null) {
        Estimate arrivals = extras.arrivals().estimate();
        row.add(arrivals.statedValue());
        row.add(arrivals.statedLow());
        row.add(arrivals.statedHigh());
      }
      row.add(extras.completeShare());
      row.add(unit.word());
      row.add(extras.scale() == null ? null : extras.scale().stated());
    }
    return row;
  }
}
