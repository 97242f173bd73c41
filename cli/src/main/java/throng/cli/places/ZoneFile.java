package throng.cli.places;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.cli.command.Inputs;
import throng.index.area.AreaException;
import throng.index.area.GeoJson;
import throng.index.area.ZoneLocator;
import throng.model.Bounds;
import throng.model.Parameters;
import throng.model.Place;
import throng.model.Wgs84;
import throng.model.Zone;
import throng.model.Zoning;
import throng.model.flows.ZoneTree;
import throng.proxy.catalog.ExclusionValidator;
import throng.proxy.catalog.FlowValidator;

/**
 * A GeoJSON file of the zones of flows, with the properties {@code id}, {@code group} and {@code
 * region}. In a file with no groups each zone is one, and with no regions each group is one.
 */
public final class ZoneFile {
  /** Of the smaller zone. Less is a sliver between outlines that were drawn apart. */
  private static final double MOST_OVERLAP = 0.05;

  /** In cells: a tenth, and doubled until the outlines fit, but under half. */
  private static final double LEAST_TOLERANCE = 0.1;

  private static final double MOST_TOLERANCE = 0.5;

  /** A group or region that is not stated is empty. */
  private record Drawn(String path, String id, String group, String region, Geometry shape) {
    String name() {
      return "zone '%s' (%s)".formatted(id, path);
    }
  }

  private final Path file;
  private final Consumer<String> notes;
  private final Map<String, JsonNode> features = new LinkedHashMap<>();
  private final List<Drawn> drawn = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();

  private ZoneFile(Path file, Consumer<String> notes) {
    this.file = file;
    this.notes = notes;
  }

  /**
   * The zones that meet the service area, in the order of their ids. Throws an {@link
   * IllegalArgumentException} that lists the faults, each with its zone.
   */
  public static Zoning read(Path file, Parameters parameters, Consumer<String> notes)
      throws IOException {
    ZoneFile reader = new ZoneFile(file, notes);
    reader.add("", Inputs.json(file, Inputs.document(file)));
    reader.draw();
    reader.requireNoFault();
    return reader.zoning(parameters);
  }

  private void add(String path, JsonNode json) {
    String field = path.isEmpty() ? "zones" : path;
    if (!json.has("features")) {
      features.put(field, json);
      return;
    }
    try {
      List<JsonNode> inner = GeoJson.features(json, field);
      for (int i = 0; i < inner.size(); i++) {
        add((path.isEmpty() ? "" : path + ".") + "features[" + i + "]", inner.get(i));
      }
    } catch (AreaException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
  }

  private void draw() {
    List<JsonNode> unnamed = features.values().stream().filter(ZoneFile::isUnnamed).toList();
    Optional<String> ofIds = ZoneIds.property(file, unnamed, notes);
    ofIds.ifPresent(name -> notes.accept("the zones' ids are their property '" + name + "'"));
    features.forEach((field, json) -> draw(field, json, ofIds));
  }

  private static boolean isUnnamed(JsonNode feature) {
    return feature.path("properties").properties().stream()
        .noneMatch(
            each ->
                each.getKey().matches("(?i)\\s*(id|name)\\s*")
                    && !each.getValue().asText("").isBlank());
  }

  private void draw(String field, JsonNode json, Optional<String> ofIds) {
    String id = "";
    try {
      JsonNode properties = json.path("properties");
      String at = field + ".properties";
      // A Feature's own id comes last, since many programs write its row's number there.
      id =
          text(properties, "id", at)
              .or(() -> text(properties, "name", at))
              .or(() -> ofIds.flatMap(name -> text(properties, name.strip(), at)))
              .or(() -> text(json, "id", field))
              .orElseThrow(() -> AreaException.invalid(at, "needs an 'id'" + others(properties)));
      String group = text(properties, "group", at).orElse("");
      String region = text(properties, "region", at).orElse("");
      drawn.add(new Drawn(field, id, group, region, GeoJson.shape(json, field)));
    } catch (AreaException e) {
      faults.add((id.isEmpty() ? "" : "zone '" + id + "': ") + e.getMessage());
    }
  }

  private static String others(JsonNode properties) {
    return properties.isEmpty()
        ? ""
        : Ascii.truncate(
            "; it has " + String.join(", ", ImmutableList.copyOf(properties.fieldNames())),
            200,
            "...");
  }

  /** A shapefile's properties are in capitals, and its whole numbers may end in {@code .0}. */
  private static Optional<String> text(JsonNode object, String name, String path) {
    List<String> given = new ArrayList<>();
    for (Map.Entry<String, JsonNode> each : object.properties()) {
      JsonNode value = each.getValue();
      if (Ascii.equalsIgnoreCase(each.getKey().strip(), name)
          && !value.isNull()
          && !(value.isTextual() && value.asText().isBlank())) {
        String text =
            value.isTextual()
                ? Place.normalName(value.asText())
                : value.canConvertToExactIntegral() ? value.bigIntegerValue().toString() : "";
        if (!FlowValidator.isId(text)) {
          throw AreaException.invalid(
              path + "." + each.getKey(),
              "must be a whole number, or text of up to %d characters that can be typed, and not *"
                  .formatted(FlowValidator.MAX_ID_LENGTH));
        }
        given.add(text);
      }
    }
    if (given.stream().distinct().count() > 1) {
      throw AreaException.invalid(path, "has '" + name + "' twice, with different values");
    }
    return given.stream().findFirst();
  }

  private Zoning zoning(Parameters parameters) {
    checkArgument(!drawn.isEmpty(), "%s: it has no Feature", file);
    List<Drawn> inside = served(parameters);
    checkArgument(
        inside.size() <= FlowValidator.MAX_ZONES,
        "%s: it has %s zones, and the limit is %s; use larger ones",
        file,
        inside.size(),
        FlowValidator.MAX_ZONES);
    checkNames(inside);
    checkApart(inside);
    requireNoFault();
    List<Geometry> shapes = simplified(inside, parameters.minCell());
    Zoning zoning =
        Zoning.of(
            IntStream.range(0, inside.size())
                .mapToObj(i -> zone(inside.get(i), shapes.get(i).toText()))
                .toList());
    ZoneLocator locator = new ZoneLocator(parameters.grid(parameters.initialRules()), zoning);
    Bounds bounds = parameters.bounds();
    Envelope served = new Envelope(bounds.west(), bounds.east(), bounds.south(), bounds.north());
    List<Zone> kept = new ArrayList<>();
    List<String> touching = new ArrayList<>();
    for (int i = 0; i < inside.size(); i++) {
      Drawn zone = inside.get(i);
      if (locator.hasCell(i + 1)) {
        kept.add(zoning.zones().get(i));
      } else if (!served.covers(zone.shape.getEnvelopeInternal())) {
        touching.add(zone.id);
      } else {
        faults.add(
            "%s holds the middle of no cell, and cells are %d m wide; join it to a neighbour"
                .formatted(zone.name(), parameters.minCell()));
      }
    }
    requireNoFault();
    checkArgument(!kept.isEmpty(), "%s: its zones only touch the service area", file);
    if (!touching.isEmpty()) {
      notes.accept(
          "left out %d of %d zones, which only touch the service area: %s"
              .formatted(
                  touching.size(),
                  drawn.size(),
                  Ascii.truncate(String.join(", ", touching), 200, "...")));
    }
    return Zoning.of(kept);
  }

  private List<Drawn> served(Parameters parameters) {
    List<Drawn> inside =
        drawn.stream()
            .filter(zone -> ExclusionValidator.isServed(parameters.bounds(), zone.shape))
            .sorted(Comparator.comparing(Drawn::id))
            .toList();
    checkArgument(
        !inside.isEmpty(),
        "%s: no zone is in the service area; GeoJSON has the longitude first",
        file);
    if (inside.size() < drawn.size()) {
      notes.accept(
          "left out %d of %d zones, which are outside the service area: %s"
              .formatted(
                  drawn.size() - inside.size(),
                  drawn.size(),
                  Ascii.truncate(
                      String.join(", ", Sets.difference(ids(drawn), ids(inside))), 200, "...")));
    }
    return inside;
  }

  private static Set<String> ids(List<Drawn> zones) {
    return new TreeSet<>(Lists.transform(zones, Drawn::id));
  }

  private void checkNames(List<Drawn> zones) {
    boolean groups = zones.stream().anyMatch(zone -> !zone.group.isEmpty());
    boolean regions = zones.stream().anyMatch(zone -> !zone.region.isEmpty());
    Map<String, Drawn> byId = new TreeMap<>();
    for (Drawn zone : zones) {
      Drawn first = byId.putIfAbsent(zone.id, zone);
      if (first != null) {
        faults.add(
            "%s has the id of %s; draw a zone of several parts as one MultiPolygon"
                .formatted(zone.name(), first.path));
      }
      if ((groups && zone.group.isEmpty()) || (regions && zone.region.isEmpty())) {
        faults.add(
            "%s has no '%s', as the others do"
                .formatted(zone.name(), groups && zone.group.isEmpty() ? "group" : "region"));
      }
    }
    requireNoFault();
    try {
      ZoneTree.checkNesting(Lists.transform(zones, zone -> zone(zone, "")));
    } catch (IllegalArgumentException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
    if (!groups && !regions) {
      notes.accept(
          "the zones have no 'group' or 'region', so pairs with few trips show in no table");
    }
  }

  private static Zone zone(Drawn zone, String shape) {
    String group = zone.group.isEmpty() ? zone.id : zone.group;
    return new Zone(zone.id, group, zone.region.isEmpty() ? group : zone.region, shape);
  }

  /** Each zone is named with one other at most, since thousands may lie on each other. */
  private void checkApart(List<Drawn> zones) {
    STRtree tree = new STRtree();
    zones.forEach(zone -> tree.insert(zone.shape.getEnvelopeInternal(), zone));
    for (Drawn zone : zones) {
      List<Drawn> near = new ArrayList<>();
      tree.query(zone.shape.getEnvelopeInternal(), other -> near.add((Drawn) other));
      near.stream()
          .filter(other -> other.id.compareTo(zone.id) < 0)
          .sorted(Comparator.comparing(Drawn::id))
          .filter(other -> overlap(zone.shape, other.shape))
          .findFirst()
          .ifPresent(other -> faults.add(zone.name() + " overlaps " + other.name()));
    }
  }

  private static boolean overlap(Geometry one, Geometry other) {
    return OverlayNGRobust.overlay(one, other, OverlayNG.INTERSECTION).getArea()
        > MOST_OVERLAP * Math.min(one.getArea(), other.getArea());
  }

  private List<Geometry> simplified(List<Drawn> zones, int cellMetres) {
    for (double cells = LEAST_TOLERANCE; cells < MOST_TOLERANCE; cells *= 2) {
      double degrees = cells * cellMetres / Wgs84.metresPerDegreeOfLatitude(0);
      List<Geometry> shapes =
          zones.stream().map(zone -> ScaleFile.simplified(zone.shape, degrees)).toList();
      if (shapes.stream().mapToInt(Geometry::getNumPoints).sum() <= FlowValidator.MAX_VERTICES) {
        if (cells > LEAST_TOLERANCE) {
          notes.accept(
              "the zones' outlines were simplified by up to %d m"
                  .formatted(Math.round(cells * cellMetres)));
        }
        return shapes;
      }
    }
    Drawn largest =
        zones.stream().max(Comparator.comparingInt(zone -> zone.shape.getNumPoints())).get();
    throw new IllegalArgumentException(
        "%s: even simplified, the zones have over %d vertices; %s has most"
            .formatted(file, FlowValidator.MAX_VERTICES, largest.name()));
  }

  private void requireNoFault() {
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(PlaceFile.listed(file, faults));
    }
  }
}
