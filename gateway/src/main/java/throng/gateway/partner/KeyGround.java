package throng.gateway.partner;

import com.google.common.base.Suppliers;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.gateway.question.Problem;
import throng.model.KeyScope;
import throng.model.Place;

/** The ground that one key may ask about. Shapes are in degrees. Threads may share it. */
public final class KeyGround {
  /** About a metre, so that the key's own area is inside itself once it is rounded to the grid. */
  private static final double TOLERANCE_DEGREES = 1e-5;

  private final KeyScope scope;
  private final Set<String> places;
  private final Supplier<Optional<Geometry>> area;
  private final Supplier<Optional<PreparedGeometry>> prepared;
  private final Map<String, Boolean> coveredShapes = new ConcurrentHashMap<>();

  KeyGround(KeyScope scope) {
    this.scope = scope;
    places = Set.copyOf(scope.places());
    area =
        Suppliers.memoize(
            () -> Optional.of(scope.area()).filter(text -> hasArea()).map(KeyGround::read));
    prepared =
        Suppliers.memoize(
            () ->
                area().map(own -> PreparedGeometryFactory.prepare(own.buffer(TOLERANCE_DEGREES))));
  }

  /** The key's own area, if it has one. */
  public Optional<Geometry> area() {
    return area.get();
  }

  /** Whether {@link #covers} can be slow, and so belongs off the loop. */
  public boolean hasArea() {
    return !scope.area().isEmpty();
  }

  public boolean covers(Supplier<Geometry> shape) {
    return !scope.limitsGround()
        || prepared.get().filter(own -> own.covers(shape.get())).isPresent();
  }

  /** Whether a shape is inside the box around the key's area. */
  boolean boundsCover(Geometry shape) {
    return prepared
        .get()
        .filter(own -> own.getGeometry().getEnvelopeInternal().covers(shape.getEnvelopeInternal()))
        .isPresent();
  }

  public boolean has(Place place) {
    return !scope.limitsGround()
        || places.contains(place.publicId())
        || (hasArea()
            && coveredShapes.computeIfAbsent(place.shape(), text -> covers(() -> read(text))));
  }

  /** The same for a place that is not the key's as for one that does not exist. */
  public Problem refusal(String field) {
    return Problem.of(
        Problem.Kind.FORBIDDEN,
        field,
        hasArea()
            ? "this key may ask only about its own places, and ground that is wholly inside its area"
            : "this key may ask only about its own places");
  }

  /** Reads a shape of the catalog. */
  public static Geometry read(String text) {
    try {
      return new WKTReader().read(text);
    } catch (ParseException e) {
      throw new IllegalStateException("the proxies have read every shape of the catalog", e);
    }
  }
}
