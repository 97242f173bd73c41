package throng.client.input;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The values of a report, with their usual names. A name is read as words, whatever its letter case
 * and punctuation, and may end in a unit: {@code Speed (km/h)} and {@code speedKmh} are the same.
 */
@SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
public enum ReportField {
  // Not "id", which may number the rows: one phone would then make up a whole group.
  PHONE("phone"),
  TIME("time", "timestamp"),
  LAT("lat", "latitude"),
  LON("lon", "longitude", "lng", "long"),
  SPEED("speed", "velocity", "groundspeed", "gpsspeed"),
  HEADING("heading", "course", "bearing", "cog"),
  ACCURACY("accuracy", "horizontalaccuracy", "hacc"),
  CELL("cell", "cellid", "cgi", "ecgi", "eci", "ci", "cid", "nci", "ncgi"),
  MCC("mcc"),
  NET("net", "mnc"),
  AREA("area", "lac", "tac"),
  RADIO("radio", "rat", "technology"),
  PLMN("plmn");

  /** Those that are read when there is no cell plan. */
  public static final List<ReportField> OF_A_FIX =
      List.of(PHONE, TIME, LAT, LON, SPEED, HEADING, ACCURACY);

  private static final Splitter WORDS =
      Splitter.on(Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})")).omitEmptyStrings();

  private static final CharMatcher UNIT_MARK = CharMatcher.anyOf("([/");

  private static final double RADIAN = Math.toDegrees(1);
  private static final Map<String, Double> DEGREES = Map.of("deg", 1.0, "degrees", 1.0);
  private static final Map<String, Double> ANGLES =
      Map.of("deg", 1.0, "degrees", 1.0, "rad", RADIAN, "radians", RADIAN);
  private static final Map<String, Double> LENGTHS =
      Map.of("m", 1.0, "meters", 1.0, "metres", 1.0, "km", 1000.0, "ft", 0.3048, "feet", 0.3048);

  /** Names that suggest a field but leave its unit or meaning open, as words with spaces. */
  private static final Map<ReportField, Pattern> HINTS =
      Map.of(
          SPEED,
          Pattern.compile("speed|veloc|\\b(vel|spd|sog|v[xy]|kmh|km h|kph|mph|mps|m s|knots)\\b"),
          HEADING,
          Pattern.compile("heading|course|bearing|azimuth|\\b(direction|dir|hdg|angle)\\b|^track$"),
          ACCURACY,
          Pattern.compile(
              "accura|uncertain|precision|acc\\b|\\b(eph|e?hpe|hpa|cep\\d*|radius\\w*|(cell|max)?range|err|error|sigma)\\b"));

  /** Words that make a name such as {@code speed_accuracy} one of another quantity's accuracy. */
  private static final Pattern NOT_OF_POSITION =
      Pattern.compile(
          "\\b(vert|alt|elevation|speed|vel|head|course|bearing|time|clock|date|age|battery|fuel|[vstz]\\b)\\w* ?(acc|unc|prec|err|range|sigma)"
              + "|\\b[vst]acc\\b|(acc|err)\\w* (vertical|[xyz]|code|message|msg|text|flag|count)\\b");

  /** The last word of a unit that is not read, as in {@code cm/s} or {@code ft per min}. */
  private static final Pattern OTHER_UNIT =
      Pattern.compile(
          "[mcd]m|mi|miles?|nmi?|yds?|yards?|in|inch(es)?|s|secs?|seconds?|mins?|minutes?|h|hr|hours?"
              + "|[mc]mp?s|ftp?s|fp[sm]|[mc](rad|deg)|grads?|gon|mils?|e\\d+");

  /** A unit other than the default that is run into a name's other words, or stands amid them. */
  private static final Map<ReportField, Pattern> BURIED_UNITS =
      Map.of(
          SPEED,
              Pattern.compile(
                  "km ?h|km?ph|mph|knot|(\\b|speed|spd|vel|velocity|sog)(kts?|fps|ftp?s|cmp?s)\\b"),
          HEADING,
              Pattern.compile(
                  "(\\b|heading|course|bearing|hdg|azimuth|dir|direction|angle|track|cog)m?rad(s|ians?)?\\b"),
          ACCURACY,
              Pattern.compile(
                  "(\\b|acc|accuracy|err|error|radius|uncertainty|precision|range|eph|hpe|cep\\d*)(ft|km|cm|mm|yds?|mi)\\b"
                      + "|feet|yards|miles|kilomet"));

  /** A column that holds N or S, or E or W. */
  private static final Pattern HEMISPHERE =
      Pattern.compile(
          "(n s|e ?w|north ?south|east ?west)( ind(icator)?)?|.*hemisphere.*"
              + "|(gps ?)?(lat|latitude|lon|long|lng|longitude) ?"
              + "(dir|direction|hem|hemi|ref|sign|cardinal|ind|indicator|n ?s|e ?w)");

  private final List<String> names;

  ReportField(String... names) {
    this.names = List.of(names);
  }

  /** Whether it is a number that may have a unit, and that a report can do without. */
  public boolean isMeasure() {
    return this == SPEED || this == HEADING || this == ACCURACY;
  }

  /** Whether it is a part of a cell's id. */
  public boolean namesACell() {
    return compareTo(CELL) >= 0;
  }

  /** Whether every report needs it, unless a cell gives its position. */
  public boolean required() {
    return compareTo(LON) <= 0;
  }

  /** Whether a name is one of this field's usual ones, alone or with a unit. */
  public boolean isNamed(List<String> words) {
    return IntStream.rangeClosed(1, words.size())
        .anyMatch(
            end ->
                names.contains(String.join("", words.subList(0, end)))
                    && (end == words.size() || unitFrom(words, end).isPresent()));
  }

  /**
   * Of two usual names, that with the lower number is the more usual: {@code lat}, then {@code
   * latitude}.
   */
  public int precedence(String name) {
    int exact = names.indexOf(name);
    int loose = names.indexOf(String.join("", words(name)));
    return exact >= 0 ? exact : loose >= 0 ? names.size() + loose : 2 * names.size();
  }

  /** Whether a name may be this field's, in a form that is not known. */
  public boolean isSuggestedBy(List<String> words) {
    Pattern hint = HINTS.get(this);
    String name = String.join(" ", words);
    return hint != null
        && !words.contains("id")
        && hint.matcher(name).find()
        && !(this == ACCURACY && NOT_OF_POSITION.matcher(name).find());
  }

  /** Whether an accuracy inside a member of this name, such as {@code altitude}, is its own. */
  public static boolean isOtherQuantity(List<String> words) {
    return !words.isEmpty()
        && NOT_OF_POSITION.matcher(words.get(words.size() - 1) + " accuracy").lookingAt();
  }

  public static boolean isHemisphere(List<String> words) {
    return HEMISPHERE.matcher(String.join(" ", words)).matches();
  }

  /** Whether a name, such as {@code speed_unit}, is of a column that holds this field's unit. */
  public boolean isUnitColumn(List<String> words) {
    int last = words.size() - 1;
    return isMeasure()
        && last > 0
        && Set.of("unit", "units", "uom").contains(words.get(last))
        && isNamed(words.subList(0, last));
  }

  /** Whether a name seems to give a unit or scale other than what {@link #unit} makes of it. */
  public boolean hasUnknownUnit(String name) {
    List<String> words = words(name);
    for (int first = 1; first < words.size(); first++) {
      if (unitFrom(words, first).isPresent()) {
        return Character.isDigit(words.get(first - 1).charAt(0));
      }
    }
    Pattern buried = BURIED_UNITS.get(this);
    if (buried == null || unit(words).isPresent()) {
      return false;
    }
    return buried.matcher(String.join(" ", words)).find()
        || (words.size() > 1
            && (UNIT_MARK.matchesAnyOf(name)
                || OTHER_UNIT.matcher(words.get(words.size() - 1)).matches()));
  }

  /** Whether a text by itself may be a unit of this field, known or not. */
  public boolean looksLikeUnit(String text) {
    return unit(text).isPresent() || (isMeasure() && UNIT_MARK.matchesAnyOf(text));
  }

  /** The size of the unit that a text such as {@code [km/h]} names. */
  public Optional<Double> unit(String text) {
    return unitFrom(words(text), 0);
  }

  /** The size of the unit in which a name ends, in metres, metres a second or degrees. */
  public Optional<Double> unit(List<String> words) {
    return IntStream.range(0, words.size())
        .mapToObj(first -> unitFrom(words, first))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<Double> unitFrom(List<String> words, int first) {
    String unit = String.join("", words.subList(first, words.size()));
    return switch (this) {
      case PHONE, TIME, CELL, MCC, NET, AREA, RADIO, PLMN -> Optional.empty();
      case LAT, LON -> Optional.ofNullable(DEGREES.get(unit));
      case SPEED -> SpeedUnit.named(unit).map(SpeedUnit::metresASecond);
      case HEADING -> Optional.ofNullable(ANGLES.get(unit));
      case ACCURACY -> Optional.ofNullable(LENGTHS.get(unit));
    };
  }

  /** A name's words in lower case; none if it is too long to be a name. */
  public static List<String> words(String name) {
    return name.length() > ReportLayout.MAX_NAME_CHARS
        ? List.of()
        : WORDS
            .splitToStream(name.replace("°", " deg"))
            .map(word -> word.toLowerCase(Locale.ROOT))
            .toList();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
