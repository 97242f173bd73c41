package throng.city;

import java.util.Arrays;
import java.util.List;
import org.locationtech.jts.algorithm.locate.SimplePointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Polygon;
import throng.model.Place;

/** A place that partners ask about. Its outline is in longitude and latitude. */
public final class Landmark implements TruthArea {
  /** No landmark reaches further from its middle, in metres. */
  private static final double MAX_RADIUS = 300;

  private final String name;
  private final Polygon outline;
  private final TruthArea surroundings;

  Landmark(String name, Polygon outline) {
    this.name = name;
    this.outline = outline;
    surroundings = TruthArea.circle(longitude(), latitude(), MAX_RADIUS);
  }

  public String name() {
    return name;
  }

  public Polygon outline() {
    return outline;
  }

  @Override
  public double metresAway(double longitude, double latitude) {
    return surroundings.metresAway(longitude, latitude);
  }

  @Override
  public boolean contains(double longitude, double latitude) {
    return surroundings.contains(longitude, latitude)
        && SimplePointInAreaLocator.isContained(new Coordinate(longitude, latitude), outline);
  }

  /** The longitude of its middle. */
  public double longitude() {
    return outline.getEnvelopeInternal().centre().x;
  }

  /** The latitude of its middle. */
  public double latitude() {
    return outline.getEnvelopeInternal().centre().y;
  }

  /** The outline as a closed GeoJSON ring. */
  public List<List<Double>> ring() {
    return Arrays.stream(outline.getCoordinates()).map(c -> List.of(c.x, c.y)).toList();
  }

  /** As a named place that a cluster has from its creation. */
  public Place toPlace(int id) {
    return new Place(id, name, outline.toText(), Place.ALWAYS, Place.FOREVER);
  }
}
