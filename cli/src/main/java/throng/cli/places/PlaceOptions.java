package throng.cli.places;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a file of places is to be read. */
public final class PlaceOptions {
  /** A table holds nothing but points. In GeoJSON, one may be a stray label. */
  static final double TABLE_RADIUS = 80;

  @Option(
      names = "--min-stay",
      paramLabel = "TIME",
      description =
          "Count only phones that stay this long, unless a place has a min_stay. Default: 0s.")
  Duration minStay = Duration.ZERO;

  @Option(
      names = "--radius",
      paramLabel = "METRES",
      description =
          "Of the circle around each point that has no radius. Default: 80 in CSV and GTFS.")
  @Nullable Double radius;

  @Option(
      names = "--name-property",
      paramLabel = "P",
      description = "The property or column with the names. Default: name, or stop_name.")
  @Nullable String nameProperty;

  @Option(names = "--grow", description = "Widen a place that is under the minimum area.")
  boolean grow;

  @Option(
      names = "--skip-invalid",
      description = "Leave out the places that have a fault, and add the others.")
  boolean skipInvalid;

  public static PlaceOptions withMinStay(Duration minStay) {
    PlaceOptions options = new PlaceOptions();
    options.minStay = minStay;
    return options;
  }
}
