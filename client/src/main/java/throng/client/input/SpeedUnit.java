package throng.client.input;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The units in which speeds are given. */
@SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
public enum SpeedUnit {
  MPS(1, "mps", "ms", "meterspersecond", "metrespersecond"),
  KMH(1 / 3.6, "kmh", "kph", "kmph", "kmhr"),
  MPH(0.44704, "mph"),
  KNOTS(1852 / 3600.0, "knots", "knot", "kn", "kt", "kts");

  private final double metresASecond;
  private final List<String> spellings;

  SpeedUnit(double metresASecond, String... spellings) {
    this.metresASecond = metresASecond;
    this.spellings = List.of(spellings);
  }

  /** The unit that a text such as {@code km/h} names. */
  public static Optional<SpeedUnit> named(String text) {
    String letters = String.join("", ReportField.words(text));
    return Arrays.stream(values()).filter(unit -> unit.spellings.contains(letters)).findFirst();
  }

  public double metresASecond() {
    return metresASecond;
  }

  @Override
  public String toString() {
    return spellings.get(0);
  }
}
