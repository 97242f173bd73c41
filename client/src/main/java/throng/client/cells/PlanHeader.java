package throng.client.cells;

import static com.google.common.base.Preconditions.checkArgument;
import static throng.client.input.ReportLayout.quoted;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import throng.client.ids.IdText;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;

/** Which of a plan's columns holds what. */
final class PlanHeader {
  /** OpenCelliD's files for single countries have these columns, and no header. */
  static final List<String> OPEN_CELL_ID =
      List.of(
          "radio,mcc,net,area,cell,unit,lon,lat,range,samples,changeable,created,updated,averageSignal"
              .split(","));

  private static final List<String> RADIOS = List.of("GSM", "UMTS", "LTE", "NR", "CDMA");
  private static final int MAX_LISTED_CHARS = 400;

  /** The unit is NaN if the name gives none. */
  private record Source(int index, int precedence, double unit) {}

  private final List<String> names;
  private final Map<PlanColumn, String> chosen = new EnumMap<>(PlanColumn.class);

  /** The most usual name comes first. Only a part of the key is read from the others too. */
  private final Map<PlanColumn, List<Source>> sources = new EnumMap<>(PlanColumn.class);

  /** Those that it has of what comes before the cell in a joined id, in their order. */
  final List<PlanColumn> parts;

  /** How many fields a row needs. */
  final int width;

  /** Takes the columns that the user chose, as {@link CellPlan.Options#columns}. */
  PlanHeader(List<String> fields, Map<String, String> columns) {
    names = fields.stream().map(String::strip).toList();
    columns.forEach((field, name) -> chosen.put(PlanColumn.named(field), name));
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      List<String> words = ReportField.words(name);
      boolean taken = !name.isEmpty() && chosen.values().stream().anyMatch(name::equalsIgnoreCase);
      for (PlanColumn column : PlanColumn.values()) {
        int precedence =
            taken || chosen.containsKey(column)
                ? taken && name.equalsIgnoreCase(chosen.get(column)) ? 0 : -1
                : column.precedence(words);
        if (precedence >= 0) {
          sources
              .computeIfAbsent(column, none -> new ArrayList<>())
              .add(new Source(i, precedence, column.unit(words)));
        }
      }
    }
    sources.values().forEach(each -> each.sort(Comparator.comparingInt(Source::precedence)));
    if (has(PlanColumn.MCC)) {
      sources.remove(PlanColumn.PLMN);
    }
    parts =
        Stream.of(PlanColumn.PLMN, PlanColumn.MCC, PlanColumn.NET, PlanColumn.AREA)
            .filter(this::has)
            .toList();
    width = 1 + IntStream.range(0, names.size()).filter(this::isRead).max().orElse(0);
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
        (column, found) -> {
          checkArgument(
              found.size() == 1 || found.get(0).precedence < found.get(1).precedence,
              "two columns could be the %s",
              column);
          String name = names.get(found.get(0).index);
          checkArgument(
              !chosen.containsKey(column) || !column.hasUnknownUnit(name),
              "%s names a unit that is not known; convert the values",
              quoted(name));
        });
    chosen.forEach(
        (column, name) ->
            checkArgument(
                name.isEmpty() || has(column),
                "nothing named %s is there to hold the %s",
                quoted(name),
                column));
    for (PlanColumn column : PlanColumn.values()) {
      for (int i = 0; i < names.size() && !has(column) && !chosen.containsKey(column); i++) {
        checkArgument(
            isRead(i) || !column.isSuggestedBy(ReportField.words(names.get(i))),
            "%s may be the %s, in a form that is not known. Read it with --column plan.%s=NAME, or give no NAME to read none",
            quoted(names.get(i)),
            column,
            column);
      }
    }
  }

  int size() {
    return names.size();
  }

  boolean has(PlanColumn column) {
    return sources.containsKey(column);
  }

  /**
   * Empty if there is no such column. Throws an {@link IllegalArgumentException} if two columns
   * could hold a part of the key, and differ.
   */
  String text(List<String> row, PlanColumn column) {
    List<Source> found = sources.get(column);
    if (found == null) {
      return "";
    }
    int from = found.get(0).index;
    String text = row.get(from).strip();
    for (int i = 1; i < found.size() && column.isOfKey(); i++) {
      int rival = found.get(i).index;
      String other = row.get(rival).strip();
      if (IdText.isNoValue(text)) {
        from = rival;
        text = other;
      } else if (!IdText.isNoValue(other) && CellIds.key(other) != CellIds.key(text)) {
        throw new IllegalArgumentException(
            "%s and %s could each be the %s that events name. Say which, with --column plan.%s=NAME"
                .formatted(quoted(names.get(from)), quoted(names.get(rival)), column, column));
      }
    }
    return text;
  }

  boolean namesUnit(PlanColumn column) {
    List<Source> found = sources.get(column);
    return found != null && !Double.isNaN(found.get(0).unit);
  }

  /** In metres or degrees. */
  double unit(PlanColumn column) {
    List<Source> found = sources.get(column);
    return found == null || Double.isNaN(found.get(0).unit) ? 1 : found.get(0).unit;
  }

  private boolean isRead(int index) {
    return sources.entrySet().stream()
        .flatMap(each -> each.getValue().stream().limit(each.getKey().isOfKey() ? size() : 1))
        .anyMatch(source -> source.index == index);
  }

  /** The names of the columns that are read, or of those that are not. */
  String listed(boolean read) {
    return Ascii.truncate(
        IntStream.range(0, names.size())
            .filter(i -> read == isRead(i))
            .mapToObj(names::get)
            .filter(name -> !name.isEmpty())
            .map(ReportLayout::quoted)
            .collect(Collectors.joining(", ")),
        MAX_LISTED_CHARS,
        "...");
  }
}
