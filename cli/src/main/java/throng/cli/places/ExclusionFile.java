package throng.cli.places;

import com.google.common.base.Preconditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import throng.index.area.PlaceFeatures.Named;
import throng.model.Bounds;
import throng.proxy.catalog.ExclusionValidator;

/** A file of ground to exclude. Nothing in it is skipped, or it would be taken for excluded. */
public final class ExclusionFile {
  private static final int MAX_MARGIN = 10_000;

  @Parameters(paramLabel = "FILE", description = "GeoJSON Features, each with a name property.")
  private Path file;

  @Option(
      names = "--radius",
      paramLabel = "METRES",
      description = "Of the circle around each point that has no radius.")
  private @Nullable Double radius;

  @Option(
      names = "--margin",
      paramLabel = "METRES",
      description = "Added on every side, since fixes stray off the ground. Default: 50.")
  private int margin = 50;

  @Option(
      names = "--name-property",
      paramLabel = "P",
      description = "The property with the names. Default: name.")
  private @Nullable String nameProperty;

  /** The shapes in degrees, with their margins, by name. Features of one name are one exclusion. */
  public Map<String, Geometry> read(Bounds served) throws IOException {
    Preconditions.checkArgument(
        margin >= 0 && margin <= MAX_MARGIN, "--margin must be from 0 to 10,000 metres");
    PlaceInput input = PlaceInput.read(file, nameProperty);
    List<String> faults = input.faults();
    input.notes().forEach(note -> faults.add("would have " + note));
    Map<String, List<Geometry>> parts = new LinkedHashMap<>();
    for (Named feature : input.places()) {
      try {
        Geometry shape =
            PlaceFile.outline(
                feature,
                input.parts().get(feature.path()),
                Optional.ofNullable(radius),
                "exclusion");
        if (!ExclusionValidator.isServed(served, shape)) {
          throw new IllegalArgumentException(
              "'%s' is outside the service area; GeoJSON has the longitude first"
                  .formatted(feature.name()));
        }
        parts.computeIfAbsent(feature.name(), name -> new ArrayList<>()).add(shape);
      } catch (IllegalArgumentException e) {
        faults.add(feature.path() + ": " + e.getMessage());
      }
    }
    if (faults.isEmpty() && parts.isEmpty()) {
      faults.add("it has no Feature");
    }
    if (!faults.isEmpty()) {
      throw new IllegalArgumentException(PlaceFile.listed(file, faults));
    }
    Map<String, Geometry> shapes = new LinkedHashMap<>();
    parts.forEach(
        (name, some) -> shapes.put(name, Outlines.withMargin(OverlayNGRobust.union(some), margin)));
    return shapes;
  }
}
