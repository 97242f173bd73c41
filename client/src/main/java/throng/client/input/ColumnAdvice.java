package throng.client.input;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Tells the user of {@code throng feed} how to mend a {@link ReportLayout}. */
public final class ColumnAdvice {
  private static final int MAX_LISTED_CHARS = 400;

  private ColumnAdvice() {}

  /** Completes "it lacks ...", given the names that it has. */
  public static String missing(ReportLayout layout, Collection<String> names) {
    List<ReportField> missing = layout.missing();
    String found = names.stream().map(ReportLayout::quoted).collect(Collectors.joining(", "));
    return "%s, and has %s. Name each with --column, as in --column %s=NAME%s"
        .formatted(
            missing,
            found.isEmpty() ? "none" : Ascii.truncate(found, MAX_LISTED_CHARS, "..."),
            missing.get(0),
            layout.lacksOnlyAPlan() ? ". To place phones by their cells, give --cells PLAN" : "");
  }

  public static String doubt(ReportLayout.Doubt doubt) {
    return Ascii.truncate(doubt.cause(), MAX_LISTED_CHARS, "...")
        + (doubt.choosable() ? advice(doubt.field()) : "");
  }

  private static String advice(ReportField field) {
    return " (name its column with --column %s=NAME%s%s)"
        .formatted(
            field,
            field == ReportField.SPEED ? " and its unit with --speed-unit" : "",
            field.required() ? "" : ", or read none with --column " + field + "=");
  }
}
