package throng.gateway.partner;

import com.google.common.base.Equivalence;
import com.google.common.base.Suppliers;
import java.lang.ref.WeakReference;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Supplier;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import throng.gateway.memory.HeapAccount;
import throng.gateway.memory.LruCache;
import throng.gateway.question.Problem;
import throng.model.KeyScope;
import throng.model.Place;
import throng.model.PlaceDirectory;
import throng.net.MemoryBudget;

/** The ground that one key may ask about. Shapes are in degrees. Threads may share it. */
public final class KeyGround {
  /** About a metre, so that the key's own area is inside itself once it is rounded to the grid. */
  private static final double TOLERANCE_DEGREES = 1e-5;

  private static final int BYTES_PER_SHAPE = 100;

  record Covered(KeyGround ground, String shape) {}

  private record Counted(WeakReference<PlaceDirectory> among, int own) {}

  private final KeyScope scope;
  private final Set<String> places;
  private final Supplier<Optional<Geometry>> area;
  private final Supplier<Optional<PreparedGeometry>> prepared;
  private final LruCache<Covered, Boolean> coveredShapes;
  private volatile Counted counted = new Counted(new WeakReference<>(null), 0);

  /** Which places are inside which keys' areas, for all keys of a gateway. */
  static LruCache<Covered, Boolean> newCache(HeapAccount heap) {
    return heap.cache(MemoryBudget.partOfMemory(8), (shape, inside) -> BYTES_PER_SHAPE);
  }

  KeyGround(KeyScope scope, LruCache<Covered, Boolean> coveredShapes) {
    this.coveredShapes = coveredShapes;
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
            && coveredShapes.get(
                new Covered(this, place.shape()), key -> covers(() -> read(key.shape))));
  }

  /** What {@link #count} would give, if that needs no work. */
  public OptionalInt knownCount(PlaceDirectory all) {
    Counted last = counted;
    if (!scope.limitsGround()) {
      return OptionalInt.of(all.newest().size());
    }
    return Equivalence.identity().equivalent(last.among.get(), all)
        ? OptionalInt.of(last.own)
        : OptionalInt.empty();
  }

  /** How many drawings of places are the key's. It can be slow. */
  public int count(PlaceDirectory all) {
    int own = (int) all.all().stream().filter(this::has).count();
    counted = new Counted(new WeakReference<>(all), own);
    return own;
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
