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
        || DEGREES.matcher(cell).results().count() >= FEWEST_DEGREES) {
      throw new IllegalArgumentException("it is not WKT, WKB or GeoJSON");
    }
    return Optional.empty();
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
