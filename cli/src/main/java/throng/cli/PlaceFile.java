package throng.cli;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import throng.cluster.folder.PlaceDefinition;
import throng.index.area.AreaException;
import throng.index.area.GeoJson;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Place;
import throng.proxy.catalog.CatalogValidator;

/** Reads a GeoJSON file of named places, and lists all of its faults together. */
final class PlaceFile {
  private static final int MAX_FAULTS_SHOWN = 1000;

  private PlaceFile() {}

  /**
   * The file's places, by name.
   *
   * @param minStay for those that state none
   * @param parameters give the service area and the minimum area that each place is held to
   * @param taken the {@link Place#normalName}s of the places that are counted already
   */
  static Map<String, PlaceDefinition> read(
      Path file, Duration minStay, Parameters parameters, List<String> taken) throws IOException {
    List<String> skipped = new ArrayList<>();
    List<String> faults = new ArrayList<>();
    List<GeoJson.Named> features = List.of();
    try {
      features = GeoJson.places(Inputs.json(file), skipped::add, faults::add);
    } catch (AreaException e) {
      faults.add(String.valueOf(e.getMessage()));
    }
    Map<String, PlaceDefinition> places = new LinkedHashMap<>();
    Map<String, String> owners = new HashMap<>();
    taken.forEach(name -> owners.put(name, "a place that is counted already"));
    for (GeoJson.Named feature : features) {
      PlaceDefinition place =
          new PlaceDefinition(
              feature.shape().toText(), feature.minStay().orElse(minStay).toMillis());
      places.put(feature.name(), place);
      String owner = owners.putIfAbsent(feature.name(), feature.path());
      if (owner != null) {
        faults.add(
            "%s: two places are named '%s': this, and %s"
                .formatted(feature.path(), feature.name(), owner));
      }
      try {
        CatalogValidator.checkOne(parameters, place.toPlace(1, feature.name(), Place.ALWAYS));
      } catch (IllegalArgumentException e) {
        faults.add(feature.path() + ": " + e.getMessage());
      }
    }
    if (faults.isEmpty() && places.isEmpty() && !skipped.isEmpty()) {
      faults.add("no Feature has a geometry");
    }
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(listed(file, faults));
    }
    skipped.forEach(
        feature -> System.err.printf("%s: skipped %s, which has no geometry%n", file, feature));
    return places;
  }

  /** The parameters with the widest service area that a cluster has had, or is about to have. */
  static Parameters newest(Parameters fixed, Catalog catalog) {
    return catalog.changes().isEmpty() ? fixed : fixed.after(Iterables.getLast(catalog.changes()));
  }

  private static String listed(Path file, List<String> faults) {
    List<String> lines = new ArrayList<>();
    faults.stream().limit(MAX_FAULTS_SHOWN).forEach(fault -> lines.add(file + ": " + fault));
    if (faults.size() > MAX_FAULTS_SHOWN) {
      lines.add("%s: and %d more faults".formatted(file, faults.size() - MAX_FAULTS_SHOWN));
    }
    return String.join("\n", lines);
  }
}
