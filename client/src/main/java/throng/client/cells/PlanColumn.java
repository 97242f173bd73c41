package throng.client.cells;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import throng.client.input.ReportField;

/** What a plan's columns may hold. The first names are multimno's and OpenCelliD's. */
@SuppressWarnings("ImmutableEnumChecker") // The list is immutable.
enum PlanColumn {
  CELL(null, "cellid", "cell", "cgi", "ecgi", "eci", "ci", "cid", "id"),
  MCC(null, "mcc"),
  NET(null, "net", "mnc"),
  AREA(null, "area", "lac", "tac"),
  LAT(ReportField.LAT, "latitude", "lat"),
  LON(ReportField.LON, "longitude", "lon", "lng", "long"),
  DIRECTIONALITY(null, "directionality"),
  AZIMUTH(ReportField.HEADING, "azimuthangle", "azimuth", "bearing", "direction", "orientation"),
  BEAM_WIDTH(ReportField.HEADING, "horizontalbeamwidth", "beamwidth", "hbeamwidth", "hbw"),
  RANGE(ReportField.ACCURACY, "range", "cellrange", "radius", "cellradius"),
  VALID_DATE_START(null, "validdatestart", "validfrom", "datestart", "startdate"),
  VALID_DATE_END(null, "validdateend", "validto", "validuntil", "dateend", "enddate");

  /** The field whose units its name may end in. */
  private final @Nullable ReportField units;

  private final List<String> names;

  PlanColumn(@Nullable ReportField units, String... names) {
    this.units = units;
    this.names = List.of(names);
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

  /** In metres or degrees. */
  double unit(List<String> words) {
    return units == null ? 1 : units.unit(words).orElse(1.0);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
