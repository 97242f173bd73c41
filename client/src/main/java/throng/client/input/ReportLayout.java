package throng.client.input;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.Report;

/** Which of a CSV's columns, or of a JSON object's members, holds each field, and in what unit. */
public final class ReportLayout {
  /** What may stand between a CSV's fields. */
  public static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  static final int MAX_NAME_CHARS = 100;

  private static final int MAX_SHOWN_CHARS = 40;

  /**
   * What the user says of the names.
   *
   * @param names the name that holds a field, in place of its usual ones; empty if none does
   * @param speedUnit the unit of a speed whose name gives none
   */
  public record Choices(Map<ReportField, String> names, @Nullable SpeedUnit speedUnit) {
    public static final Choices NONE = new Choices(Map.of(), null);
  }

  /**
   * Why a field can't be read without a guess.
   *
   * @param choosable whether {@link Choices} can settle it
   */
  public record Doubt(ReportField field, String cause, boolean choosable) {}

  private record Source(int index, double unit) {}

  private final List<String> names;
  private final List<List<String>> words;
  private final Map<ReportField, Source> sources = new EnumMap<>(ReportField.class);
  private final List<Doubt> doubts = new ArrayList<>();

  public ReportLayout(List<String> names, Choices choices) {
    this.names = List.copyOf(names);
    words = names.stream().map(ReportField::words).toList();
    choices.names.forEach((field, name) -> choose(field, name, choices));
    List<ReportField> open =
        Arrays.stream(ReportField.values()).filter(f -> !choices.names.containsKey(f)).toList();
    for (ReportField field : open) {
      place(field, unusedWhere(i -> field.isNamed(words.get(i))), choices);
    }
    if (open.contains(ReportField.ACCURACY) && !has(ReportField.ACCURACY)) {
      place(
          ReportField.ACCURACY, unusedWhere(i -> isAccuracyOfLat(names.get(i), choices)), choices);
    }
    List<Integer> hemispheres = unusedWhere(i -> ReportField.isHemisphere(words.get(i)));
    if (!hemispheres.isEmpty()) {
      String cause =
          "%s may hold a hemisphere, which is not read: make south and west negative, and leave it out";
      doubts.add(new Doubt(ReportField.LAT, cause.formatted(listed(hemispheres)), false));
    }
    for (ReportField field : ReportField.values()) {
      List<Integer> units = unusedWhere(i -> field.isUnitColumn(words.get(i)));
      if (has(field) && !units.isEmpty() && !unitIsChosen(field, choices)) {
        doubt(field, "%s may hold the unit of the %s, which is not read", listed(units), field);
      }
    }
    for (ReportField field : open) {
      List<Integer> alike =
          unusedWhere(i -> field.isSuggestedBy(words.get(i)) && !hemispheres.contains(i));
      if (!has(field) && !alike.isEmpty()) {
        doubt(field, "%s may be the %s, in a form that is not known", listed(alike), field);
      }
    }
    if (choices.speedUnit != null && !has(ReportField.SPEED)) {
      doubt(ReportField.SPEED, "a speed unit is given, but nothing holds the speed");
    }
  }

  /** Whether a name can change a layout, by holding a field or by casting doubt on one. */
  public static boolean matters(String name, Choices choices) {
    List<String> words = ReportField.words(name);
    return choices.names.values().stream().anyMatch(name::equalsIgnoreCase)
        || ReportField.isHemisphere(words)
        || Arrays.stream(ReportField.values())
            .anyMatch(f -> f.isNamed(words) || f.isUnitColumn(words) || f.isSuggestedBy(words));
  }

  /** As {@code coords.accuracy} is, if the latitude is {@code coords.latitude}. */
  private static boolean isAccuracyOfLat(String name, Choices choices) {
    String lat = choices.names.getOrDefault(ReportField.LAT, "");
    int own = lat.lastIndexOf('.') + 1;
    return own > 0
        && name.regionMatches(true, 0, lat, 0, own)
        && ReportField.ACCURACY.isNamed(ReportField.words(name.substring(own)));
  }

  private void choose(ReportField field, String name, Choices choices) {
    if (name.isEmpty()) {
      return;
    }
    List<Integer> found = unusedWhere(i -> names.get(i).equalsIgnoreCase(name));
    if (found.isEmpty()) {
      doubt(field, "nothing named %s is there to hold the %s", quoted(name), field);
    }
    place(field, found, choices);
  }

  private void place(ReportField field, List<Integer> found, Choices choices) {
    if (found.isEmpty()) {
      return;
    }
    if (found.size() > 1) {
      doubt(field, "%s could each be the %s", listed(found), field);
    }
    int index = found.get(0);
    Optional<Double> named = field.unit(words.get(index));
    double unit = named.orElse(1.0);
    if (field.hasUnknownUnit(names.get(index)) && !unitIsChosen(field, choices)) {
      doubt(field, "%s names a unit that is not known; convert the values", listed(found));
    }
    if (field == ReportField.SPEED && choices.speedUnit != null) {
      unit = choices.speedUnit.metresASecond();
      if (named.orElse(unit) != unit) {
        doubt(field, "%s names another unit than %s", listed(found), choices.speedUnit);
      }
    }
    sources.put(field, new Source(index, unit));
  }

  private static boolean unitIsChosen(ReportField field, Choices choices) {
    return field == ReportField.SPEED && choices.speedUnit != null;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void doubt(ReportField field, String cause, Object... values) {
    doubts.add(new Doubt(field, cause.formatted(values), true));
  }

  private List<Integer> unusedWhere(IntPredicate test) {
    return IntStream.range(0, names.size())
        .filter(i -> sources.values().stream().noneMatch(source -> source.index == i))
        .filter(test)
        .boxed()
        .toList();
  }

  private String listed(List<Integer> indexes) {
    return indexes.stream().map(i -> quoted(names.get(i))).collect(Collectors.joining(" and "));
  }

  /** Nothing should be read by a layout that has any. */
  public List<Doubt> doubts() {
    return List.copyOf(doubts);
  }

  /** How many fields were found. */
  public int size() {
    return sources.size();
  }

  /** The required fields that were not found. */
  public List<ReportField> missing() {
    return Arrays.stream(ReportField.values()).filter(f -> f.required() && !has(f)).toList();
  }

  /** The indexes of the names that hold no field. */
  public List<Integer> unused() {
    return unusedWhere(i -> true);
  }

  public boolean has(ReportField field) {
    return sources.containsKey(field);
  }

  /** The index of the name that holds a field, or -1. */
  public int index(ReportField field) {
    Source source = sources.get(field);
    return source == null ? -1 : source.index;
  }

  /** A field's value in the unit that a {@link Report} takes. */
  public double convert(ReportField field, double value) {
    Source source = sources.get(field);
    return source == null || value == Report.UNKNOWN ? value : value * source.unit;
  }

  /** A user's text as a message may show it: short, and on one line. */
  public static String quoted(String text) {
    String line = CharMatcher.javaIsoControl().replaceFrom(text, '?');
    return "'" + Ascii.truncate(line, MAX_SHOWN_CHARS, "...") + "'";
  }
}
