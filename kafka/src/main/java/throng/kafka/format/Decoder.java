package throng.kafka.format;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
}
