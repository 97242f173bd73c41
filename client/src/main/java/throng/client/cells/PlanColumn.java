package throng.client.cells;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportField;

/** What a plan's columns may hold. The first names are multimno's and OpenCelliD's. */
@SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
enum PlanColumn {
  CELL(null, "cellid", "cell", "cgi", "ecgi", "eci", "ci", "cid", "nci", "ncgi", "id"),
  RADIO(null, "radio", "rat", "technology", "tech", "radiotype"),
  PLMN(null, "plmn"),
  MCC(null, "mcc"),
  NET(null, "net", "mnc"),
  AREA(null, "area", "lac", "tac"),
  LAT(ReportField.LAT, "latitude", "lat"),
  LON(ReportField.LON, "longitude", "lon", "lng", "long"),
  DIRECTIONALITY(null, "directionality"),
  AZIMUTH(
      ReportField.HEADING,
      "azimuthangle",
      "azimuth",
      "bearing",
      "direction",
      "orientation",
      "antennaazimuth"),
  BEAM_WIDTH(
      ReportField.HEADING,
      "horizontalbeamwidth",
      "beamwidth",
      "hbeamwidth",
      "hbw",
      "antennabeamwidth"),
  ANTENNA_TYPE(null, "antennatype", "antenna", "sectortype"),
  SAMPLES(null, "samples"),
  RANGE(ReportField.ACCURACY, "range", "cellrange", "radius", "cellradius"),
  VALID_DATE_START(null, "validdatestart", "validfrom", "datestart", "startdate"),
  VALID_DATE_END(null, "validdateend", "validto", "validuntil", "dateend", "enddate");

  private static final Pattern LIKE_RANGE =
      Pattern.compile(
          "reach|coverage|footprint|extent|polygon|diameter|cell ?size|\\bdist(ance)?\\b");
  private static final Pattern LIKE_AZIMUTH =
      Pattern.compile("azim|bearing|heading|orientation|\\b(azi?|dir|direction)\\b");
  private static final Pattern LIKE_BEAM_WIDTH =
      Pattern.compile("beam|aperture|opening|sector ?(width|angle)|\\bh?p?bw h\\b|hpbw");
  private static final Pattern NO_MEASURE =
      Pattern.compile("\\b(type|kind|class|status|name|code|id|date|time)$");
  private static final Pattern UPRIGHT = Pattern.compile("\\bv(beam|bw|\\b)|vert|elev|tilt");

  /** The field whose units its name may end in. */
  private final @Nullable ReportField units;

  private final List<String> names;

  PlanColumn(@Nullable ReportField units, String... names) {
    this.units = units;
    this.names = List.of(names);
  }

  static PlanColumn named(String field) {
    return Arrays.stream(values())
        .filter(column -> column.name().equalsIgnoreCase(field))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "a plan has no field '%s', only %s".formatted(field, List.of(values()))));
  }

  /** Whether it is one of those by which events name a cell, and has several usual names. */
  boolean isOfKey() {
    return this == CELL || this == NET || this == AREA;
  }

  /** Whether a name may be its own, in a form that is not known. */
  boolean isSuggestedBy(List<String> words) {
    String name = String.join(" ", words);
    return !UPRIGHT.matcher(name).find()
        && !NO_MEASURE.matcher(name).find()
        && switch (this) {
          case RANGE ->
              ReportField.ACCURACY.isSuggestedBy(words) || LIKE_RANGE.matcher(name).find();
          case AZIMUTH -> LIKE_AZIMUTH.matcher(name).find();
          case BEAM_WIDTH -> LIKE_BEAM_WIDTH.matcher(name).find();
          default -> false;
        };
  }

  boolean hasUnknownUnit(String name) {
    return units != null && units.hasUnknownUnit(name);
  }

  /** Lower for a more usual name; -1 if the name is not one of its own, alone or with a unit. */
  int precedence(List<String> words) {
    for (int end = words.size(); end > 0; end--) {
      int place = names.indexOf(String.join("", words.subList(0, end)));
      String rest = String.join(" ", words.subList(end, words.size()));
      if (place >= 0 && (rest.isEmpty() || (units != null && units.unit(rest).isPresent()))) {
        return place;
      }
    }
    return -1;
  }

  /** In metres or degrees; NaN if the name gives none. */
  double unit(List<String> words) {
    return units == null ? Double.NaN : units.unit(words).orElse(Double.NaN);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
