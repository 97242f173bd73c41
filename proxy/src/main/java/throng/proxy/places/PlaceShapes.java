package throng.proxy.places;

import com.google.common.base.Preconditions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygonal;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.geom.util.PolygonExtracter;
import org.locationtech.jts.index.strtree.STRtree;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.model.Place;
import throng.model.Wgs84;

/** The outlines of some places, and where they overlap. Threads may share it. */
public final class PlaceShapes {
  private final List<Shape> shapes;
  private final STRtree tree = new STRtree();

  /** A place, with its outline in degrees. */
  public record Shape(Place place, Geometry outline, IndexedPointInAreaLocator locator) {
    /** The outline itself is outside, so places that only touch share no point. */
    boolean holds(Coordinate point) {
      return locator.locate(point) == Location.INTERIOR;
    }

    /**
     * The ground inside its rim, if any is. The rim is so many metres wide, and wider in each
     * separate part where it would otherwise cover less than an area, in square metres.
     */
    Optional<Shape> core(double metres, double leastArea) {
      double latitude = outline.getEnvelopeInternal().centre().y;
      double east = Wgs84.metresPerDegreeOfLongitude(latitude);
      double north = Wgs84.metresPerDegreeOfLatitude(latitude);
      Geometry ground = AffineTransformation.scaleInstance(east, north).transform(outline);
      List<Geometry> cores = new ArrayList<>();
      for (int part = 0; part < ground.getNumGeometries(); part++) {
        PolygonExtracter.getPolygons(inset(ground.getGeometryN(part), metres, leastArea), cores);
      }
      cores.removeIf(Geometry::isEmpty);
      if (cores.isEmpty()) {
        return Optional.empty();
      }
      Geometry core =
          AffineTransformation.scaleInstance(1 / east, 1 / north)
              .transform(ground.getFactory().buildGeometry(cores));
      return Optional.of(new Shape(place, core, new IndexedPointInAreaLocator(core)));
    }

    private static Geometry inset(Geometry part, double metres, double leastArea) {
      double width = metres;
      while (true) {
        Geometry core = part.buffer(-width, 1);
        double lacking = leastArea - (part.getArea() - core.getArea());
        if (lacking <= 0 || core.isEmpty()) {
          return core;
        }
        width += Math.ceil(lacking / part.getLength());
      }
    }
  }

  /** Two or more places, by rising id, and the ground that they share during some slots. */
  public record Overlap(List<Place> places, Geometry shared, long fromSlot, long untilSlot) {}

  /** Throws an {@link IllegalArgumentException} if a place's shape is not an area. */
  public PlaceShapes(List<Place> places) {
    shapes = places.stream().map(PlaceShapes::parse).toList();
    shapes.forEach(shape -> tree.insert(shape.outline.getEnvelopeInternal(), shape));
    tree.build();
  }

  /** In the order of the places. */
  public List<Shape> all() {
    return shapes;
  }

  /**
   * Gives every group of places that share ground at some time, each before any group that extends
   * it. Groups are at most one larger than {@link Place#MAX_DEPTH}.
   */
  public void forEachOverlap(Consumer<Overlap> action) {
    for (Shape shape : shapes) {
      Place place = shape.place;
      extend(
          new Overlap(List.of(place), shape.outline, place.fromSlot(), place.untilSlot()), action);
    }
  }

  /** The shapes whose boxes meet a box, by rising id. */
  private List<Shape> near(Envelope box) {
    List<Shape> found = new ArrayList<>();
    tree.query(box, shape -> found.add((Shape) shape));
    found.sort(Comparator.comparingInt(shape -> shape.place.id()));
    return found;
  }

  private void extend(Overlap group, Consumer<Overlap> action) {
    int last = group.places.get(group.places.size() - 1).id();
    for (Shape shape : near(group.shared.getEnvelopeInternal())) {
      long from = Math.max(group.fromSlot, shape.place.fromSlot());
      long until = Math.min(group.untilSlot, shape.place.untilSlot());
      if (shape.place.id() <= last || from >= until) {
        continue;
      }
      Geometry met = OverlayNGRobust.overlay(group.shared, shape.outline, OverlayNG.INTERSECTION);
      if (met.getArea() > 0) {
        List<Place> places = new ArrayList<>(group.places);
        places.add(shape.place);
        Geometry shared = met.getFactory().buildGeometry(PolygonExtracter.getPolygons(met));
        Overlap larger = new Overlap(places, shared, from, until);
        action.accept(larger);
        if (places.size() <= Place.MAX_DEPTH) {
          extend(larger, action);
        }
      }
    }
  }

  /** Throws an {@link IllegalArgumentException} if its shape is not an area. */
  public static Shape parse(Place place) {
    try {
      Geometry outline = new WKTReader().read(place.shape());
      Preconditions.checkArgument(
          outline instanceof Polygonal && outline.isValid(),
          "\"%s\" is not a valid area",
          place.name());
      return new Shape(place, outline, new IndexedPointInAreaLocator(outline));
    } catch (ParseException e) {
      throw new IllegalArgumentException('"' + place.name() + "\" is not well-known text", e);
    }
  }
}
