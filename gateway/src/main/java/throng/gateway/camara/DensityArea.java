package throng.gateway.camara;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygon;
import throng.gateway.question.Fields;
import throng.gateway.question.Problem;

/** The ground that a {@link DensityQuestion} asks about. */
sealed interface DensityArea {
  /** The specification's default, about 150 m. Finer cells would only cut up the same regions. */
  int FINEST_PRECISION = 7;

  String PRECISION = "precision";
  CamaraException.Code INVALID = DensityQuestion.code(400, "INVALID_AREA");
  CamaraException.Code TOO_FINE = DensityQuestion.code(422, "UNSUPPORTED_PRECISION");

  /** What was asked for, in longitude and latitude. */
  List<Geometry> shapes();

  /** The cells of the answer, or nothing if there are more than {@code limit}. */
  Optional<List<String>> geohashes(int limit);

  static DensityArea read(Fields fields, DensityVersion version) {
    JsonNode area = CamaraShapes.area(fields);
    String type = area.get("areaType").asText();
    if (type.equals("POLYGON")) {
      return new Covered(CamaraShapes.polygon(area, INVALID), Covered.precision(fields));
    }
    if (version == DensityVersion.V0_3) {
      throw INVALID.because("area.areaType: must be POLYGON");
    }
    if (!type.equals("GEOHASHLIST")) {
      throw Problem.invalid("area.areaType", "must be POLYGON or GEOHASHLIST");
    }
    if (fields.get(PRECISION) != null) {
      throw Problem.invalid(PRECISION, "must be left out with a list of geohashes");
    }
    return Listed.read(area);
  }

  /** A polygon, and the cells of one size that it overlaps. */
  record Covered(Polygon polygon, int precision) implements DensityArea {
    private static final int LONGEST_GEOHASH = 12;

    private static int precision(Fields fields) {
      JsonNode value = fields.get(PRECISION);
      if (value == null) {
        return FINEST_PRECISION;
      }
      if (!value.canConvertToExactIntegral()
          || value.doubleValue() < 1
          || value.doubleValue() > LONGEST_GEOHASH) {
        throw Problem.invalid(PRECISION, "must be a whole number from 1 to " + LONGEST_GEOHASH);
      }
      if (value.intValue() > FINEST_PRECISION) {
        throw TOO_FINE.because(PRECISION + ": can be at most " + FINEST_PRECISION);
      }
      return value.intValue();
    }

    @Override
    public List<Geometry> shapes() {
      return List.of(polygon);
    }

    @Override
    public Optional<List<String>> geohashes(int limit) {
      return Geohashes.covering(polygon, precision, limit);
    }
  }

  /** Cells of any sizes. */
  record Listed(List<String> cells) implements DensityArea {
    private static final int MAX_CELLS = 1000;
    private static final String FIELD = "area.geohashes";
    private static final Pattern GEOHASH = Pattern.compile("[0-9b-hjkmnp-z]{1,12}");

    private static Listed read(JsonNode area) {
      Fields.requireKnown(area, CamaraShapes.AREA + ".", List.of("areaType", "geohashes"));
      JsonNode list = area.path("geohashes");
      if (!list.isArray() || list.isEmpty() || list.size() > MAX_CELLS) {
        throw Problem.invalid(FIELD, "must be a list of 1 to " + MAX_CELLS + " geohashes");
      }
      Set<String> cells = new LinkedHashSet<>();
      for (int i = 0; i < list.size(); i++) {
        if (!list.get(i).isTextual() || !GEOHASH.matcher(list.get(i).asText()).matches()) {
          throw Problem.invalid(FIELD + "[" + i + "]", "is not a geohash in lower case");
        }
        cells.add(list.get(i).asText());
      }
      if (cells.stream().anyMatch(cell -> cell.length() > FINEST_PRECISION)) {
        throw TOO_FINE.because(
            FIELD + ": each can have at most " + FINEST_PRECISION + " characters");
      }
      return new Listed(List.copyOf(cells));
    }

    @Override
    public List<Geometry> shapes() {
      return cells.stream().map(Geohashes::box).toList();
    }

    @Override
    public Optional<List<String>> geohashes(int limit) {
      return Optional.of(cells).filter(all -> all.size() <= limit);
    }
  }
}
