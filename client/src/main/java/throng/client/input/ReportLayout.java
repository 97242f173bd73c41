package throng.client.input;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.client.Report;

/** Which of a CSV's columns, or of a JSON object's members, holds each field, and in what unit. */
@SuppressWarnings("EnumOrdinal")
public final class ReportLayout {
  /** What may stand between a CSV's fields. */
  public static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');

  static final int MAX_NAME_CHARS = 100;

  private static final int MAX_SHOWN_CHARS = 40;

  /** They are multimno's. */
  private static final Map<String, ReportField> NAMES_IN_EVENTS =
      Map.of("userid", ReportField.PHONE, "locerror", ReportField.ACCURACY);

  /**
   * What the user says of the names.
   *
   * @param names the name that holds a field, in place of its usual ones; empty if none does
   * @param speedUnit the unit of a speed whose name gives none
   * @param cells the plan by which a row may name a cell in place of a position
   */
  public record Choices(
      Map<ReportField, String> names, @Nullable SpeedUnit speedUnit, @Nullable Cells cells) {
    public static final Choices NONE = new Choices(Map.of(), null);

    public Choices(Map<ReportField, String> names, @Nullable SpeedUnit speedUnit) {
      this(names, speedUnit, null);
    }

    /** Those that a row may have. */
    public List<ReportField> fields() {
      return cells == null ? ReportField.OF_A_FIX : List.of(ReportField.values());
    }

    /** The field that a name holds in a network's events, if no usual name does; else null. */
    private @Nullable ReportField inEvents(List<String> words) {
      return cells == null ? null : NAMES_IN_EVENTS.get(String.join("", words));
    }
  }

  /**
   * Why a field can't be read without a guess.
   *
   * @param choosable whether {@link Choices} can settle it
   */
  public record Doubt(ReportField field, String cause, boolean choosable) {}

  private record Source(int index, double unit) {}

  private final @Nullable Cells cells;
  private final List<String> names;
  private final List<List<String>> words;

  /** By each field's ordinal, since every row asks many times. */
  private final @Nullable Source[] sources = new Source[ReportField.values().length];

  private final boolean namesHomeNetwork;
  private final List<Doubt> doubts = new ArrayList<>();

  public ReportLayout(List<String> names, Choices choices) {
    this.names = List.copyOf(names);
    cells = choices.cells;
    words = names.stream().map(ReportField::words).toList();
    choices.names.forEach((field, name) -> choose(field, name, choices));
    List<ReportField> open =
        choices.fields().stream().filter(f -> !choices.names.containsKey(f)).toList();
    for (ReportField field : open) {
      List<Integer> usual = unusedWhere(i -> field.isNamed(words.get(i)));
      place(
          field,
          usual.isEmpty() ? unusedWhere(i -> choices.inEvents(words.get(i)) == field) : usual,
          choices);
    }
    if (open.contains(ReportField.ACCURACY) && !has(ReportField.ACCURACY)) {
      place(
          ReportField.ACCURACY, unusedWhere(i -> isAccuracyOfLat(names.get(i), choices)), choices);
    }
    namesHomeNetwork =
        !choices.names.containsKey(ReportField.MCC)
            && (has(ReportField.PLMN)
                || words.stream().anyMatch(name -> choices.inEvents(name) == ReportField.ACCURACY));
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
    // A cell gives the accuracy itself, and its phones count as still.
    for (ReportField field : hasOnlyCells() ? List.<ReportField>of() : open) {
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
        || choices.inEvents(words) != null
        || choices.fields().stream()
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
    sources[field.ordinal()] = new Source(index, unit);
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
        .filter(
            i -> Arrays.stream(sources).noneMatch(source -> source != null && source.index == i))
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
    return (int) Arrays.stream(sources).filter(Objects::nonNull).count();
  }

  /** The required fields that were not found. */
  public List<ReportField> missing() {
    Stream<ReportField> needed =
        cells == null
            ? ReportField.OF_A_FIX.stream().filter(ReportField::required)
            : Stream.of(ReportField.PHONE, ReportField.TIME, ReportField.CELL);
    boolean hasFix = has(ReportField.LAT) && has(ReportField.LON);
    return needed.filter(f -> !has(f) && !(f == ReportField.CELL && hasFix)).toList();
  }

  /** The plan that places its rows; null if they name no cell. */
  public @Nullable Cells cells() {
    return has(ReportField.CELL) ? cells : null;
  }

  /**
   * Whether its {@code mcc} and {@code net} are the subscriber's, and not the cell's. They are in
   * multimno's events, which have a {@code plmn} or a {@code loc_error}.
   */
  public boolean namesHomeNetwork() {
    return namesHomeNetwork;
  }

  /** Whether its rows name a cell, and can have no position of their own. */
  public boolean hasOnlyCells() {
    return has(ReportField.CELL) && !has(ReportField.LAT);
  }

  /** Whether it names cells in place of positions, and no cell plan is given. */
  boolean lacksOnlyAPlan() {
    return cells == null
        && !has(ReportField.LAT)
        && words.stream().anyMatch(ReportField.CELL::isNamed);
  }

  /** The indexes of the names that hold no field. */
  public List<Integer> unused() {
    return unusedWhere(i -> true);
  }

  public boolean has(ReportField field) {
    return sources[field.ordinal()] != null;
  }

  /** The index of the name that holds a field, or -1. */
  public int index(ReportField field) {
    Source source = sources[field.ordinal()];
    return source == null ? -1 : source.index;
  }

  /** A field's value in the unit that a {@link Report} takes. */
  public double convert(ReportField field, double value) {
    Source source = sources[field.ordinal()];
    return source == null || value == Report.UNKNOWN ? value : value * source.unit;
  }

  /** A user's text as a message may show it: short, and on one line. */
  public static String quoted(String text) {
    String line = CharMatcher.javaIsoControl().replaceFrom(text, '?');
    return "'" + Ascii.truncate(line, MAX_SHOWN_CHARS, "...") + "'";
  }
}
