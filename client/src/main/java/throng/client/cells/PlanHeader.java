package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;

/** Which of a plan's columns holds what. */
final class PlanHeader {
  /** OpenCelliD's files for single countries have these columns, and no header. */
  static final PlanHeader OPEN_CELL_ID =
      new PlanHeader(
          List.of(
              "radio,mcc,net,area,cell,unit,lon,lat,range,samples,changeable,created,updated,averageSignal"
                  .split(",")));

  private static final List<String> RADIOS = List.of("GSM", "UMTS", "LTE", "NR", "CDMA");
  private static final int MAX_LISTED_CHARS = 400;

  private record Source(int index, int precedence, double unit, boolean twice) {}

  private final List<String> names;
  private final Map<PlanColumn, Source> sources = new EnumMap<>(PlanColumn.class);

  /** Those of the cell's {@code mcc}, {@code net} and {@code area} that it has. */
  final List<PlanColumn> parts;

  /** How many fields a row needs. */
  final int width;

  PlanHeader(List<String> fields) {
    names = fields.stream().map(String::strip).toList();
    for (int i = 0; i < names.size(); i++) {
      List<String> words = ReportField.words(names.get(i));
      for (PlanColumn column : PlanColumn.values()) {
        int precedence = column.precedence(words);
        Source rival = sources.get(column);
        if (precedence >= 0 && (rival == null || precedence <= rival.precedence)) {
          boolean twice = rival != null && precedence == rival.precedence;
          sources.put(column, new Source(i, precedence, column.unit(words), twice));
        }
      }
    }
    parts = Stream.of(PlanColumn.MCC, PlanColumn.NET, PlanColumn.AREA).filter(this::has).toList();
    width = 1 + sources.values().stream().mapToInt(Source::index).max().orElse(0);
  }

  static boolean isOpenCellIdsRow(List<String> fields) {
    return fields.size() == OPEN_CELL_ID.size() && RADIOS.contains(fields.get(0));
  }

  /** Whether it has the columns that every plan needs. */
  boolean isWhole() {
    return has(PlanColumn.CELL) && has(PlanColumn.LAT) && has(PlanColumn.LON);
  }

  /** Throws an {@link IllegalArgumentException} if it can't be read without a guess. */
  void check() {
    sources.forEach(
        (column, source) -> checkArgument(!source.twice, "two columns could be the %s", column));
  }

  int size() {
    return names.size();
  }

  boolean has(PlanColumn column) {
    return sources.containsKey(column);
  }

  /** Empty if there is no such column. */
  String text(List<String> row, PlanColumn column) {
    Source source = sources.get(column);
    return source == null ? "" : row.get(source.index).strip();
  }

  /** In metres or degrees. */
  double unit(PlanColumn column) {
    Source source = sources.get(column);
    return source == null ? 1 : source.unit;
  }

  /** The names of the columns that are read, or of those that are not. */
  String listed(boolean read) {
    return Ascii.truncate(
        IntStream.range(0, names.size())
            .filter(i -> read == sources.values().stream().anyMatch(each -> each.index == i))
            .mapToObj(names::get)
            .filter(name -> !name.isEmpty())
            .map(ReportLayout::quoted)
            .collect(Collectors.joining(", ")),
        MAX_LISTED_CHARS,
        "...");
  }
}
