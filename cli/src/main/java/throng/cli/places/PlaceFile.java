package throng.cli.places;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.index.quadtree.Quadtree;
import throng.cluster.folder.PlaceDefinition;
import throng.index.area.PlaceFeatures.Named;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Place;
import throng.proxy.catalog.CatalogValidator;
import throng.proxy.places.PlaceShapes;

/** Turns a file into places that a cluster can take, and lists all of its faults together. */
public final class PlaceFile {
  private static final int MAX_FAULTS_SHOWN = 1000;
  private static final double MAX_RADIUS = 100_000;

  private record Boxed(Place place, Envelope box) {}

  private final PlaceOptions options;
  private final Parameters parameters;
  private final PlaceInput input;
  private final PlaceIds ids;
  private final Quadtree counted = new Quadtree();
  private final Map<String, PlaceDefinition> places = new LinkedHashMap<>();
  private int lastNumber;

  private PlaceFile(
      PlaceInput input, PlaceOptions options, Parameters parameters, List<Place> known) {
    this.input = input;
    this.options = options;
    this.parameters = parameters;
    ids = new PlaceIds(known, input.places());
    lastNumber = known.stream().mapToInt(Place::id).max().orElse(0);
    for (PlaceShapes.Shape shape : new PlaceShapes(known).all()) {
      if (shape.place().untilSlot() == Place.FOREVER) {
        count(shape.place(), shape.outline());
      }
    }
  }

  /**
   * The file's places, by id. What it changed or left out goes to standard error.
   *
   * @param parameters give the service area and the minimum area that each place is held to
   * @param known the places that the cluster has, or has had
   */
  public static Map<String, PlaceDefinition> read(
      Path file, PlaceOptions options, Parameters parameters, List<Place> known)
      throws IOException {
    return read(file, options, parameters, known, Build.newestVersion());
  }

  /** The same for a cluster of some version, which says how many places it can have. */
  public static Map<String, PlaceDefinition> read(
      Path file, PlaceOptions options, Parameters parameters, List<Place> known, int version)
      throws IOException {
    PlaceInput input = PlaceInput.read(file, options.nameProperty);
    // Checking each takes far longer, and those that are left out may make room.
    if (!options.skipInvalid || input.places().size() > Place.MAX_COUNTED) {
      CatalogValidator.checkCount(
          version,
          known.stream().filter(place -> place.untilSlot() == Place.FOREVER).count()
              + input.places().size(),
          (long) known.size() + input.places().size());
    }
    PlaceFile read = new PlaceFile(input, options, parameters, known);
    List<String> faults = input.faults();
    for (Named place : input.places()) {
      try {
        read.add(place);
      } catch (IllegalArgumentException e) {
        faults.add(place.path() + ": " + e.getMessage());
      }
    }
    if (!faults.isEmpty() && !(options.skipInvalid && !read.places.isEmpty())) {
      throw new IllegalArgumentException(listed(file, faults));
    }
    input.notes().forEach(note -> System.err.println(file + ": " + note));
    if (!faults.isEmpty()) {
      System.err.printf("%s%n%s: left out those %d%n", listed(file, faults), file, faults.size());
    }
    return read.places;
  }

  /** The parameters with the widest service area that a cluster has had, or is about to have. */
  public static Parameters newest(Parameters fixed, Catalog catalog) {
    return catalog.changes().isEmpty() ? fixed : fixed.after(Iterables.getLast(catalog.changes()));
  }

  private void add(Named named) {
    Geometry drawn =
        outline(
            named,
            input.parts().get(named.path()),
            Optional.ofNullable(options.radius)
                .or(() -> Optional.of(PlaceOptions.TABLE_RADIUS).filter(any -> input.isTable())),
            "place");
    boolean grow = options.grow && !isLargeEnough(drawn);
    Geometry shape =
        grow ? Outlines.grown(drawn, parameters.minCell(), this::isLargeEnough) : drawn;
    String id = ids.choose(named, shape);
    PlaceDefinition definition =
        new PlaceDefinition(
            named.name(), shape.toText(), named.minStay().orElse(options.minStay).toMillis());
    Place place = definition.toPlace(lastNumber + 1, id, Place.ALWAYS);
    CatalogValidator.checkOne(parameters, place);
    checkOverlaps(place, shape.getEnvelopeInternal());

    lastNumber++;
    ids.take(id, named.name(), named.path());
    count(place, shape);
    places.put(id, definition);
    if (grow) {
      input
          .notes()
          .add("%s: widened '%s' to the minimum area".formatted(named.path(), named.name()));
    }
    if (!named.id().isEmpty() && !named.id().equals(id)) {
      input.notes().add("%s has the id '%s', not %s".formatted(named.path(), id, named.id()));
    }
  }

  static Geometry outline(
      Named place, List<Coordinate> parts, Optional<Double> defaultRadius, String command) {
    if (place.shape().getDimension() > 0) {
      return place.shape();
    }
    double radius =
        place
            .radius()
            .or(() -> defaultRadius)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "'%s' is a Point, which encloses no area; add it with '%s add --radius'"
                            .formatted(place.name(), command)));
    if (!(radius >= 1 && radius <= MAX_RADIUS)) {
      throw new IllegalArgumentException("a radius must be from 1 to 100,000 metres");
    }
    return Outlines.station(place.shape(), parts, radius);
  }

  private boolean isLargeEnough(Geometry shape) {
    return CatalogValidator.sizeProblem(parameters, "", shape).isEmpty();
  }

  private void checkOverlaps(Place place, Envelope box) {
    List<Place> near = new ArrayList<>(List.of(place));
    counted.query(
        box,
        found -> {
          if (found instanceof Boxed other && other.box.intersects(box)) {
            near.add(other.place);
          }
        });
    if (near.size() > Place.MAX_DEPTH) {
      CatalogValidator.checkOverlaps(near);
    }
  }

  private void count(Place place, Geometry shape) {
    counted.insert(shape.getEnvelopeInternal(), new Boxed(place, shape.getEnvelopeInternal()));
  }

  static String listed(Path file, List<String> faults) {
    List<String> lines = new ArrayList<>();
    faults.stream().limit(MAX_FAULTS_SHOWN).forEach(fault -> lines.add(file + ": " + fault));
    if (faults.size() > MAX_FAULTS_SHOWN) {
      lines.add("%s: and %d more faults".formatted(file, faults.size() - MAX_FAULTS_SHOWN));
    }
    return String.join("\n", lines);
  }
}
