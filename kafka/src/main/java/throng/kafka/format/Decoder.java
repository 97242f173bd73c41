package throng.kafka.format;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;

/** Reads one format into the {@link Values} that it was made with. Only one thread may use it. */
interface Decoder {
  /** Objects, records and messages may be nested so deep. */
  int MAX_DEPTH = 32;

  /**
   * Reads the bytes from an index to their end. Bad bytes {@linkplain Values#fail fail} the values,
   * and never throw.
   */
  void decode(byte[] bytes, int from);

  /** The items of an array that {@code --column} names, as in {@code coordinates.1}. */
  static List<Integer> chosenIndexes(String path, Choices choices) {
    Pattern item = Pattern.compile("(?i)" + Pattern.quote(path) + "\\.(\\d{1,9})(\\..*)?");
    return choices.names().values().stream()
        .map(item::matcher)
        .filter(Matcher::matches)
        .map(name -> Integer.valueOf(name.group(1)))
        .distinct()
        .toList();
  }

  /**
   * What is wrong with a record whose array has other items than the one that is read. Null unless
   * that one holds the phone or a coordinate, so that the others are further reports.
   */
  static @Nullable String ofSeveralItems(String path, Choices choices) {
    String inside = Ascii.toLowerCase(path) + ".";
    boolean holdsReports =
        chosenIndexes(path, choices).size() == 1
            && Stream.of(ReportField.PHONE, ReportField.LAT, ReportField.LON)
                .map(field -> Ascii.toLowerCase(choices.names().getOrDefault(field, "")))
                .anyMatch(name -> name.startsWith(inside));
    return holdsReports
        ? ReportLayout.quoted(path) + " has several items; a record holds one report"
        : null;
  }
}
