package throng.kafka.format;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.client.input.ColumnAdvice;
import throng.client.input.ReportField;
import throng.client.input.ReportLayout;
import throng.client.input.ReportLayout.Choices;

/**
 * A member such as {@code lat_dir} or {@code speed_unit}, which is not read. It costs a record only
 * if its text says that a field means something other than what is read.
 */
final class Qualifier {
  private static final Pattern SOUTH = Pattern.compile("s|south", Pattern.CASE_INSENSITIVE);
  private static final Pattern WEST = Pattern.compile("w|west", Pattern.CASE_INSENSITIVE);

  private final String name;

  /** Null for a hemisphere. */
  private final @Nullable ReportField measure;

  private String text = "";
  private Optional<Double> unit = Optional.empty();

  private Qualifier(String name, @Nullable ReportField measure) {
    this.name = ReportLayout.quoted(name);
    this.measure = measure;
  }

  static @Nullable Qualifier named(String name) {
    List<String> words = ReportField.words(name);
    if (ReportField.isHemisphere(words)) {
      return new Qualifier(name, null);
    }
    return Arrays.stream(ReportField.values())
        .filter(field -> field.isUnitColumn(words))
        .map(field -> new Qualifier(name, field))
        .findFirst()
        .orElse(null);
  }

  void set(String value) {
    if (measure != null && !value.equals(text)) {
      unit = measure.unit(value);
    }
    text = value;
  }

  /** Fails a finished record that this contradicts. */
  void check(Values values, Choices choices) {
    if (measure == null) {
      if (negates(SOUTH, ReportField.LAT, values) || negates(WEST, ReportField.LON, values)) {
        values.fail(
            name + " may hold a hemisphere, which is not read: make south and west negative");
      }
    } else if (!text.isEmpty()
        && values.layout().has(measure)
        && (measure != ReportField.SPEED || choices.speedUnit() == null)
        && !unit.equals(Optional.of(values.layout().convert(measure, 1)))) {
      String cause = "%s may hold the unit of the %s, which is not read".formatted(name, measure);
      values.fail(ColumnAdvice.doubt(new ReportLayout.Doubt(measure, cause, true)));
    }
  }

  private boolean negates(Pattern side, ReportField coordinate, Values values) {
    return side.matcher(text).matches() && !values.text(coordinate).strip().startsWith("-");
  }
}
