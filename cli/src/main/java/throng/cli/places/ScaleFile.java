package throng.cli.places;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.GeometryFixer;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.precision.GeometryPrecisionReducer;
import org.locationtech.jts.simplify.TopologyPreservingSimplifier;
import throng.cli.command.Inputs;
import throng.index.area.AreaException;
import throng.index.area.GeoJson;
import throng.model.Bounds;
import throng.model.ScaleChange;
import throng.model.Wgs84;
import throng.proxy.catalog.ExclusionValidator;
import throng.proxy.catalog.ScaleValidator;

/** A GeoJSON file of zones, each with the people that one phone stands for in it. */
public final class ScaleFile {
  private static final List<String> PROPERTIES = List.of("scale", "factor");
  private static final PrecisionModel ABOUT_A_METRE = new PrecisionModel(1e5);

  /** In degrees: about 10 m, and doubled until the outlines fit, up to about 1 km. */
  private static final double LEAST_TOLERANCE = 1e-4;

  private static final double MOST_TOLERANCE = 1e-2;

  /** 2,600 may have a decimal comma, or be thousands. */
  private static final Pattern NUMBER = Pattern.compile("\\d+(\\.\\d+|,(\\d{1,2}|\\d{4,}))?");

  /** A zone, in degrees. */
  public record Zone(Geometry shape, double factor) {}

  private final List<Zone> zones = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();

  private ScaleFile() {}

  /**
   * The zones that meet the service area, smallest first. Where some overlap, the smaller keeps the
   * ground. Nothing else is skipped, or its ground would get a neighbour's factor.
   */
  public static List<Zone> read(Path file, Bounds served, Consumer<String> notes)
      throws IOException {
    ScaleFile all = new ScaleFile();
    all.add("", Inputs.json(file, Inputs.document(file)));
    List<Zone> inside =
        all.zones.stream()
            .filter(zone -> ExclusionValidator.isServed(served, zone.shape))
            .sorted(Comparator.comparingDouble(zone -> zone.shape.getArea()))
            .toList();
    if (all.faults.isEmpty() && inside.isEmpty()) {
      all.faults.add(
          all.zones.isEmpty()
              ? "it has no Feature"
              : "no zone is in the service area; GeoJSON has the longitude first");
    }
    if (inside.size() > ScaleChange.MAX_ZONES) {
      all.faults.add(
          "it has %d zones, and the limit is %d; use larger districts"
              .formatted(inside.size(), ScaleChange.MAX_ZONES));
    }
    if (!all.faults.isEmpty()) {
      throw new IllegalArgumentException(PlaceFile.listed(file, all.faults));
    }
    if (inside.size() < all.zones.size()) {
      notes.accept(
          "left out %d of %d zones, which are outside the service area"
              .formatted(all.zones.size() - inside.size(), all.zones.size()));
    }
    return simplified(file, apart(file, inside), notes);
  }

  private void add(String path, JsonNode json) {
    String field = path.isEmpty() ? "zones" : path;
    try {
      if (json.has("features")) {
        List<JsonNode> features = GeoJson.features(json, field);
        for (int i = 0; i < features.size(); i++) {
          add((path.isEmpty() ? "" : path + ".") + "features[" + i + "]", features.get(i));
        }
      } else {
        double factor = factor(json.path("properties"), field + ".properties");
        zones.add(new Zone(GeoJson.shape(json, field), factor));
      }
    } catch (AreaException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
  }

  /** A shapefile's properties are in capitals, and a joined table's are text. */
  private static double factor(JsonNode properties, String path) {
    List<Double> given = new ArrayList<>();
    for (Map.Entry<String, JsonNode> each : properties.properties()) {
      if (PROPERTIES.contains(Ascii.toLowerCase(each.getKey().strip()))
          && !each.getValue().isNull()) {
        try {
          JsonNode value = each.getValue();
          given.add(value.isNumber() ? checked(value.doubleValue()) : factor(value.asText()));
        } catch (IllegalArgumentException e) {
          throw AreaException.invalid(
              path + "." + each.getKey(), "can't be used: " + e.getMessage());
        }
      }
    }
    if (given.stream().distinct().count() != 1) {
      throw AreaException.invalid(
          path,
          given.isEmpty()
              ? "needs a 'scale', the people that one phone stands for, such as 2.6"
              : "has a 'scale' and a 'factor' that differ");
    }
    return given.get(0);
  }

  /** A factor as it is typed. */
  public static double factor(String text) {
    checkArgument(
        NUMBER.matcher(text.strip()).matches(),
        "'%s' is not a scale such as 2.6",
        Ascii.truncate(text, 60, "..."));
    return checked(Double.parseDouble(text.strip().replace(',', '.')));
  }

  private static double checked(double factor) {
    ScaleValidator.checkFactor(factor);
    return factor;
  }

  private static List<Zone> apart(Path file, List<Zone> bySize) {
    List<Zone> apart = new ArrayList<>();
    for (int i = 0; i < bySize.size(); i++) {
      Zone zone = bySize.get(i);
      PreparedGeometry whole = PreparedGeometryFactory.prepare(zone.shape);
      Geometry left = zone.shape;
      for (Zone smaller : bySize.subList(0, i)) {
        if (whole.intersects(smaller.shape)) {
          checkArgument(
              smaller.factor == zone.factor || !smaller.shape.covers(zone.shape),
              "%s: two zones have the same outline, with the scales %s and %s",
              file,
              smaller.factor,
              zone.factor);
          left = OverlayNGRobust.overlay(left, smaller.shape, OverlayNG.DIFFERENCE);
        }
      }
      apart.add(new Zone(left, zone.factor));
    }
    return apart;
  }

  /** An outline within so many degrees of another, in normal form. It may be empty. */
  static Geometry simplified(Geometry shape, double tolerance) {
    return GeometryPrecisionReducer.reduce(
            GeometryFixer.fix(TopologyPreservingSimplifier.simplify(shape, tolerance)),
            ABOUT_A_METRE)
        .norm();
  }

  private static List<Zone> simplified(Path file, List<Zone> zones, Consumer<String> notes) {
    for (double tolerance = LEAST_TOLERANCE; tolerance <= MOST_TOLERANCE; tolerance *= 2) {
      List<Zone> simple = new ArrayList<>();
      for (Zone zone : zones) {
        Geometry shape = simplified(zone.shape, tolerance);
        if (!shape.isEmpty()) {
          simple.add(new Zone(shape, zone.factor));
        }
      }
      if (ScaleValidator.fit(Lists.transform(simple, Zone::shape))) {
        if (tolerance > LEAST_TOLERANCE) {
          notes.accept(
              "the zones' outlines were simplified by up to %d m"
                  .formatted(Math.round(tolerance * Wgs84.metresPerDegreeOfLatitude(0))));
        }
        return simple;
      }
    }
    throw new IllegalArgumentException(
        "%s: even simplified, the zones have over %d vertices, or one has over %d; leave out small islands"
            .formatted(file, ScaleValidator.MAX_VERTICES, ScaleValidator.MAX_VERTICES_OF_A_ZONE));
  }
}
