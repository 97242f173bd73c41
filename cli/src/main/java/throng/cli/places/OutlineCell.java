package throng.cli.places;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Preconditions;
import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.StringReader;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKBReader;
import org.locationtech.jts.io.WKTReader;
import throng.client.ids.IdText;
import throng.client.input.ReportField;
import throng.index.area.GeoJson;
import throng.model.Json;

/** A table's cell that holds a geometry, as map programs and databases export it. */
final class OutlineCell {
  private static final int WGS_84 = 4326;
  private static final Pattern WKT =
      Pattern.compile(
          "(?is)(?:SRID=(\\d{1,9});)?\\s*((?:MULTI|CURVE)?"
              + "(?:POINT|LINESTRING|POLYGON|SURFACE|GEOMETRYCOLLECTION)[ ZM]*\\([\\sA-Z(]*-?[\\d.]+\\s+-?\\d.*)");
  private static final Pattern WKB =
      Pattern.compile(
          "(?i)(?:\\\\x|0x)?((?:01(?:0[1-7]00|e[9a-f]03)00.0|00.000000[1-7])[0-9a-f]{32,})");
  private static final Pattern GEO_JSON = Pattern.compile("(?s)\\{.*\"coordinates\".*");
  private static final Pattern OTHER =
      Pattern.compile(
          "(?is).*<(\\w+:)?(Polygon|coordinates|posList)\\b.*|\\{.*[\"'](rings|coordinates)[\"'].*");

  /** A polygon's WKB after a database's own header, or in Base64. */
  private static final Pattern WRAPPED_WKB =
      Pattern.compile(
          "(?i:(?:\\\\x|0x)?[0-9a-f]*(?:010[36]000000|00000003e[be])[0-9a-f]{100,})"
              + "|AQ[MY]AA[A-Za-z0-9+/]{90,}=*");

  /** Bytes as Python, PostgreSQL or JavaScript print them. */
  private static final Pattern BYTES =
      Pattern.compile("(?:\\\\(?:x00|000|u0000)){3}|\\x00{3}|\\b1[, ]+[36](?:[, ]+0){3}[, ]+\\d");

  /** The words of a column's name that say it holds an outline, or a box around one. */
  private static final Pattern OF_OUTLINE =
      Pattern.compile(
          "\\b(e?wk[bt]|(the|st ?as)?geom\\w*|geog|geography|(geo)?shape|(geo|topo)json|[kg]ml|(multi)?poly(gon|line)?s?"
              + "|outline|boundary|footprint|perimeter|geofence|rings|b(ounding)? ?box|bounds|extent|envelope)\\b");

  private static final Pattern ABOUT_OUTLINE =
      Pattern.compile(
          "\\b(id|name|type|source|url|date|area|len|leng|length|st(area|length)|notes?|status|colou?r)\\b");

  /** No outline is shorter, in any notation. */
  private static final int FEWEST_CHARS = 16;

  /** What an export leaves of an outline. */
  private static final Pattern STUB = Pattern.compile("(?i)polygon|blob|binary|object");

  private static final Pattern ONE_POINT =
      Pattern.compile("\\D{0,12}(\\d++([.,]\\d++)?\\D{0,12}){1,2}");

  /** Text for people, which has no long or decimal number. */
  private static final Pattern WORDS =
      Pattern.compile("\\p{L}++(?:[ ,()'-]++(?:\\p{L}++|\\d{1,2}+)){2,30}[.)]?");

  /** A column that gives a place's size, by a name that is not read. */
  private static final Pattern OF_EXTENT =
      Pattern.compile(
          "(bbox )?((min|max) ?(lat|latitude|lon|lng|longitude|x|y)|(lat|latitude|lon|lng|longitude|x|y) ?(min|max))"
              + "|(diameter|buffer)( \\w+)?|\\w+ radius( \\w+)?");

  private static final Pattern DEGREES = Pattern.compile("\\d\\.\\d{3}");

  /** The numbers of a triangle, in any notation. */
  private static final int FEWEST_DEGREES = 6;

  private OutlineCell() {}

  /**
   * The cell's geometry as GeoJSON; empty if it holds something else. Throws an {@link
   * IllegalArgumentException} if it holds one that can't be read.
   */
  static Optional<JsonNode> read(String cell) {
    Matcher text = WKT.matcher(cell);
    Matcher binary = WKB.matcher(cell);
    try {
      if (text.matches()) {
        int srid = text.group(1) == null ? 0 : Integer.parseInt(text.group(1));
        StringReader wkt = new StringReader(text.group(2));
        Geometry shape = new WKTReader().read(wkt);
        Preconditions.checkArgument(
            !DEGREES.matcher(CharStreams.toString(wkt)).find(), "it has a second geometry");
        return inDegrees(shape, srid);
      } else if (binary.matches()) {
        Geometry shape = new WKBReader().read(HexFormat.of().parseHex(binary.group(1)));
        return inDegrees(shape, shape.getSRID());
      } else if (GEO_JSON.matcher(cell).matches()) {
        return Optional.of(Json.MAPPER.readTree(cell));
      }
    } catch (ParseException | IOException e) {
      throw new IllegalArgumentException("it is cut short, or is not WKT, WKB or GeoJSON", e);
    }
    if (OTHER.matcher(cell).matches()
        || WRAPPED_WKB.matcher(cell).matches()
        || BYTES.matcher(cell).find()
        || DEGREES.matcher(cell).results().count() >= FEWEST_DEGREES) {
      throw new IllegalArgumentException("it is not WKT, WKB or GeoJSON");
    }
    return Optional.empty();
  }

  /** Whether a cell that {@link #read} finds nothing in is, by its column, a place's extent. */
  static boolean mayHoldExtent(String column, String cell) {
    if (IdText.isNoValue(cell)) {
      return false;
    }
    String name = String.join(" ", ReportField.words(column));
    return (OF_EXTENT.matcher(name).matches() && cell.chars().anyMatch(Character::isDigit))
        || (OF_OUTLINE.matcher(name).find()
            && !ABOUT_OUTLINE.matcher(name).find()
            && (STUB.matcher(cell).find()
                || (cell.length() >= FEWEST_CHARS
                    && !ONE_POINT.matcher(cell).matches()
                    && !WORDS.matcher(cell).matches())));
  }

  private static Optional<JsonNode> inDegrees(Geometry shape, int srid) {
    if (srid != 0 && srid != WGS_84) {
      throw new IllegalArgumentException("its SRID is " + srid + ", not " + WGS_84);
    }
    if (shape.getDimension() == 1
        || (shape.getDimension() == 0 && shape.getNumPoints() > 1)
        || shape.getGeometryType().equals("GeometryCollection")) {
      throw new IllegalArgumentException("it is a " + shape.getGeometryType() + ", not a polygon");
    }
    return Optional.of(
        shape.getDimension() == 0
            ? point(shape.getCentroid().getX(), shape.getCentroid().getY())
            : GeoJson.write(shape));
  }

  static JsonNode point(double lon, double lat) {
    var point = Json.MAPPER.createObjectNode().put("type", "Point");
    point.putArray("coordinates").add(lon).add(lat);
    return point;
  }
}
