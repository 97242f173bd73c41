package throng.rivals.accuracy;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** A Markdown table under a title. */
final class MarkdownTable {
  private final StringBuilder text = new StringBuilder();

  MarkdownTable(String title, String... headings) {
    text.append("### ").append(title).append("\n\n");
    add((Object[]) headings);
    text.append("|---".repeat(headings.length)).append("|\n");
  }

  static String percent(double value) {
    return Double.isNaN(value) ? "-" : String.format(Locale.ROOT, "%.1f%%", value);
  }

  /** The median and the 95th percentile of an error's size. */
  static String spread(Samples<AccuracyMeasure> samples, String group, AccuracyMeasure measure) {
    return percent(samples.size(group, measure, 50))
        + " / "
        + percent(samples.size(group, measure, 95));
  }

  void add(Object... cells) {
    text.append(
        Arrays.stream(cells).map(String::valueOf).collect(Collectors.joining(" | ", "| ", " |\n")));
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
