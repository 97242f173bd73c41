package throng.gateway.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Json;
import throng.model.LocalPaths;

/**
 * The streets that the operator gives the map page.
 *
 * @param source the address of some tiles, the path of a GeoJSON file, or empty
 */
public record BaseMap(String source, String credit) {
  private static final int MAX_MEBIBYTES = 8;

  /** Its first group goes into a header, so a host may have only the characters of a name. */
  private static final Pattern TILES =
      Pattern.compile(
          "(?=.*\\{z})(?=.*\\{x})(?=.*\\{-?y})(https?://(?:\\{s}\\.)?[A-Za-z0-9.-]+(?::\\d+)?)"
              + "/(?:[^\\s{}]|\\{(?:[zxyr]|-y)})*+");

  static BaseMap of(Catalog catalog) {
    return new BaseMap(catalog.get(CatalogPart.BASE_MAP), catalog.get(CatalogPart.BASE_MAP_CREDIT));
  }

  /** A source as an operator typed it, as the catalog keeps it. Throws if it can't be used. */
  public static String checked(String typed) {
    if (typed.contains("://")) {
      checkArgument(
          TILES.matcher(typed).matches(),
          "a tile address must be like https://tiles.example.com/{z}/{x}/{y}.png");
      return typed;
    }
    Path file = LocalPaths.parse(typed).toAbsolutePath();
    read(file);
    return file.toString();
  }

  /** The tiles' host, as a Content-Security-Policy names it. */
  Optional<String> tileOrigin() {
    Matcher tiles = TILES.matcher(source);
    return tiles.matches() ? Optional.of(tiles.group(1).replace("{s}", "*")) : Optional.empty();
  }

  /** As the page gets it. It reads the file, so keep it off the loop. */
  ObjectNode describe(FileSystem files) {
    ObjectNode json = Json.MAPPER.createObjectNode().put("credit", source.isEmpty() ? "" : credit);
    if (tileOrigin().isPresent()) {
      json.put("tiles", source);
    } else if (!source.isEmpty()) {
      json.set("geojson", read(files.getPath(source)));
    }
    return json;
  }

  private static JsonNode read(Path file) {
    try {
      checkArgument(Files.isRegularFile(file), "there is no file %s", file);
      checkArgument(
          Files.size(file) <= MAX_MEBIBYTES << 20,
          "%s is over %s MiB; simplify it, or use tiles",
          file,
          MAX_MEBIBYTES);
      JsonNode json = Json.MAPPER.readTree(Files.readAllBytes(file));
      checkArgument(json.path("features").isArray(), "%s is not a FeatureCollection", file);
      checkArgument(
          json.findValues("coordinates").stream().allMatch(BaseMap::isInDegrees),
          "%s is not in longitude and latitude; export it as EPSG:4326",
          file);
      return json;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not GeoJSON", e);
    } catch (IOException e) {
      throw new IllegalArgumentException(file + " can't be read", e);
    }
  }

  /** Goes by a geometry's first position. */
  private static boolean isInDegrees(JsonNode coordinates) {
    return coordinates.path(0).isArray()
        ? isInDegrees(coordinates.get(0))
        : Math.abs(coordinates.path(1).asDouble()) <= 90;
  }
}
