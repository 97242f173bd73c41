package throng.proxy.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.util.AffineTransformation;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.model.PlaceSheet;
import throng.model.PlaceSheets;
import throng.model.PlaceSheets.Retired;
import throng.model.Placement;
import throng.model.Role;
import throng.model.Wgs84;
import throng.model.ZoneChange;
import throng.proxy.places.PlaceShapes;

/**
 * What a catalog must obey for the promises to hold. Each check throws an {@link
 * IllegalArgumentException} that says what is wrong.
 */
public final class CatalogValidator {

  /** Of places that are not retired, and of ids, while nodes of release 0.6.0 may run. */
  private static final int MAX_PLACES_BEFORE_SHEETS = 10_000;

  private static final int MAX_ID_BEFORE_SHEETS = 0xffff;

  /** A platform 10 m wide passes, with the default cell. */
  private static final double MIN_WIDTH_IN_CELLS = 0.05;

  private static final int MIN_VOTERS = 3;
  private static final int MIN_STORAGE = Placement.COPIES + 1;

  private CatalogValidator() {}

  /** Checks a first catalog, which has these places with those of its sheets. */
  public static void check(Parameters parameters, Catalog catalog, List<Place> places) {
    checkSize(catalog);
    checkNodes(catalog);
    checkPlaces(parameters, places, 0);
  }

  private static void checkNodes(Catalog catalog) {

    Set<String> names = new HashSet<>();
    for (Node node : catalog.nodes()) {
      require(names.add(node.name()), "two nodes are named " + node.name());
      require(!catalog.revoked().contains(node.name()), node.name() + " is revoked, so remove it");
    }
    require(
        catalog.nodes(Role.PROXY).stream().filter(Node::voter).count() >= MIN_VOTERS,
        "a cluster needs at least " + MIN_VOTERS + " proxies that vote; add one first");
    require(
        catalog.nodes(Role.STORAGE).size() >= MIN_STORAGE,
        "a cluster needs at least " + MIN_STORAGE + " storage servers; add one first");
  }

  /**
   * Stored places, which have ids up to {@code lastStored}, are not checked alone again: a restore
   * can go back to before the service area was widened for them.
   */
  private static void checkPlaces(Parameters parameters, List<Place> places, int lastStored) {
    PlaceShapes shapes = new PlaceShapes(places);
    Set<Integer> ids = new HashSet<>();
    for (PlaceShapes.Shape shape : shapes.all()) {
      if (lastStored == 0 || shape.place().id() > lastStored) {
        requireServed(parameters.bounds(), shape);
        checkAlone(parameters, shape.place(), shape.outline());
      }
      require(ids.add(shape.place().id()), "two places have the id " + shape.place().id());
    }

    Multimaps.index(places, Place::publicId)
        .asMap()
        .values()
        .forEach(CatalogValidator::checkNamesakes);
    shapes.forEachOverlap(CatalogValidator::checkDepth);
  }

  /** Checks the number of places, and the bytes. */
  public static void checkSize(Catalog catalog) {
    PlaceSheets sheets = catalog.keptSheets();
    checkCount(
        catalog.get(CatalogPart.CLUSTER_VERSION),
        sheets.counted()
            + catalog.places().stream().filter(place -> place.untilSlot() == Place.FOREVER).count(),
        catalog.lastPlaceId());
    require(
        sheets.sheets().isEmpty()
            || catalog.get(CatalogPart.CLUSTER_VERSION) >= PlaceSheets.FIRST_VERSION,
        "so many places need 'throng upgrade finish'");
    require(
        sheets.bytes() <= PlaceSheets.MAX_BYTES,
        "the places would take over %d MiB; draw them with fewer points"
            .formatted(PlaceSheets.MAX_BYTES >> 20));

    // A sheet's entry is short, so it may use the reserve, as other changes do.
    if (catalog.sheets().isEmpty() || !CatalogRoom.hasAccounts(catalog)) {
      CatalogRoom.checkOutlines(catalog);
    }
  }

  /** Checks how many places a cluster of some version would count, and the last one's id. */
  public static void checkCount(int version, long counted, long lastId) {
    boolean sheets = version >= PlaceSheets.FIRST_VERSION;
    String until = sheets ? "" : ", until 'throng upgrade finish'";
    int most = sheets ? Place.MAX_COUNTED : MAX_PLACES_BEFORE_SHEETS;
    require(
        counted <= most,
        "there can be at most %d places that are not retired%s, and there would be %d"
            .formatted(most, until, counted));
    int ever = sheets ? Place.MAX_ID : MAX_ID_BEFORE_SHEETS;
    require(
        lastId <= ever,
        "a cluster can name at most %d places with those that it has retired%s, and there would be %d"
            .formatted(ever, until, lastId));
  }

  /**
   * Checks a change's bytes, so that a catalog which is full of places still takes a revocation.
   */
  static void checkRoom(Catalog current, Catalog next) {
    if (next.lastPlaceId() > current.lastPlaceId()) {
      checkSize(next);
    }
    CatalogRoom.checkChange(current, next);
  }

  private static void checkTimeZone(Catalog current, Catalog next, long slot) {
    List<ZoneChange> before = current.get(CatalogPart.ZONE_CHANGES);
    List<ZoneChange> after = next.get(CatalogPart.ZONE_CHANGES);
    require(
        Collections.indexOfSubList(after, before) == 0
            && after.stream().skip(before.size()).allMatch(added -> added.fromSlot() > slot),
        "the time zone can change only from a slot that has not begun");
  }

  /**
   * Checks a change, which may not touch what any place was in a slot up to {@code slot}.
   *
   * @param places all of the next catalog's, if they differ from the current one's
   */
  static void checkChange(
      Parameters parameters, Catalog current, Catalog next, List<Place> places, long slot) {
    checkRoom(current, next);
    checkNodes(next);
    int newest = current.lastPlaceId();
    if (next.lastPlaceId() > newest) {
      checkPlaces(parameters, places, newest);
    }

    SourceValidator.checkChange(next.rulesAt(parameters, Long.MAX_VALUE).bounds(), current, next);
    checkKeys(next.rulesAt(parameters, Long.MAX_VALUE).bounds(), current, next);
    ExclusionValidator.checkChange(parameters, current, next, slot);
    checkTimeZone(current, next, slot);
    ScaleValidator.checkChange(current, next, slot);
    FlowValidator.checkChange(current, next, slot);
    checkOptOutPath(next.get(CatalogPart.JSON_OPT_OUT));
    require(next.gaps().containsAll(current.gaps()), "a declared gap can't be taken back");
    require(
        next.get(CatalogPart.CLUSTER_VERSION) >= current.get(CatalogPart.CLUSTER_VERSION),
        "the cluster's version can't be lowered");
    checkSheets(current, next, slot);
    List<Place> before = current.places();
    Map<Integer, Place> added = new HashMap<>(Maps.uniqueIndex(next.places(), Place::id));
    for (Place old : before) {
      Place place = added.remove(old.id());
      require(
          place != null && continues(old, place, slot),
          quoted(old) + " can't be redrawn or removed, only retired from a future slot");
    }
    for (Place place : added.values()) {
      require(
          place.id() > newest && place.fromSlot() > slot,
          quoted(place) + " needs a new id, and must start in a future slot");
    }
    checkNew(parameters, places.stream().filter(place -> place.id() > newest).toList());
  }

  private static void checkSheets(Catalog current, Catalog next, long slot) {
    PlaceSheets before = current.get(CatalogPart.PLACE_SHEETS);
    PlaceSheets after = next.get(CatalogPart.PLACE_SHEETS);
    require(after.follows(before), "places can't be redrawn or removed, only retired");
    for (PlaceSheet sheet : Iterables.skip(after.sheets(), before.sheets().size())) {
      require(
          sheet.places() > 0 && sheet.firstId() > current.lastPlaceId() && sheet.fromSlot() > slot,
          "new places need new ids, and must start in a future slot");
    }
    List<PlaceSheet> wereLost = current.get(CatalogPart.LOST_SHEETS);
    List<PlaceSheet> lost = next.get(CatalogPart.LOST_SHEETS);
    require(
        Collections.indexOfSubList(lost, wereLost) == 0
            && before.sheets().containsAll(lost.subList(wereLost.size(), lost.size())),
        "only a sheet of places that the cluster has can be given up, and for good");
    require(
        lost.isEmpty() || current.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_8,
        "places can't be given up until 'throng upgrade finish' has been run");
    Set<Integer> retired = new HashSet<>(Lists.transform(before.retired(), Retired::place));
    for (Retired each : Iterables.skip(after.retired(), before.retired().size())) {
      require(
          retired.add(each.place())
              && each.untilSlot() > slot
              && each.untilSlot() < Place.FOREVER
              && before.sheets().stream()
                  .anyMatch(
                      sheet -> sheet.has(each.place()) && sheet.fromSlot() <= each.untilSlot()),
          "a place can be retired only once, and from a future slot");
    }
  }

  /**
   * A scope that could be narrowed would be widened again by an older catalog. A revoked key's no
   * longer matters, so it may go.
   */
  private static void checkKeys(Bounds served, Catalog current, Catalog next) {
    Map<String, PartnerKey> known = new HashMap<>();
    current.keys().forEach(key -> known.put(key.hash(), key));
    for (PartnerKey key : next.keys()) {
      PartnerKey old = known.put(key.hash(), key);
      require(old == null || key.revoked() || !old.revoked(), "a key stays revoked");
      require(
          old == null
              || old.scope().equals(key.scope())
              || (key.revoked() && CatalogRoom.hasAccounts(next)),
          "a key's scope can't be changed");
      if (old == null && !key.revoked() && !key.scope().area().isEmpty()) {
        AreaText.requireServed(served, key.name(), key.scope().area());
      }
    }
  }

  /** Checks a place that is to be added, by itself. */
  public static void checkOne(Parameters parameters, Place place) {
    for (PlaceShapes.Shape shape : new PlaceShapes(List.of(place)).all()) {
      requireServed(parameters.bounds(), shape);
      checkAlone(parameters, place, shape.outline());
    }
    checkNew(parameters, List.of(place));
  }

  private static boolean continues(Place old, Place place, long slot) {
    return place.equals(old)
        || (Math.min(old.untilSlot(), place.untilSlot()) > slot
            && old.untilSlot() == Place.FOREVER
            && place.equals(old.retiredAt(place.untilSlot())));
  }

  private static void checkAlone(Parameters parameters, Place place, Geometry shape) {
    require(place.id() >= 1 && place.id() <= Place.MAX_ID, quoted(place) + " has no valid id");
    require(!place.name().isBlank(), "a place needs a name");
    require(
        place.minStayMillis() >= 0 && place.minStayMillis() <= Place.MAX_MIN_STAY_MILLIS,
        "the min_stay of " + quoted(place) + " must be from 0s to 24h");
    refuse(areaProblem(parameters, quoted(place), inMetres(shape)));
  }

  private static void requireServed(Bounds bounds, PlaceShapes.Shape shape) {
    Envelope served = new Envelope(bounds.west(), bounds.east(), bounds.south(), bounds.north());
    require(
        served.covers(shape.outline().getEnvelopeInternal()),
        quoted(shape.place()) + " is not inside the service area");
  }

  /**
   * Checks places that are to be added. A count of a room and a distant field would be a count of
   * the room, and a thread can be laid through one. Stored places are not held to this: they can't
   * be removed, so they would stop every change.
   */
  public static void checkNew(Parameters parameters, List<Place> places) {
    for (Place place : places) {
      refuse(sizeProblem(parameters, quoted(place), PlaceShapes.parse(place).outline()));
    }
  }

  /** Why a new place's outline, in degrees, is too small or too thin. */
  public static Optional<String> sizeProblem(
      Parameters parameters, String place, Geometry outline) {
    double leastWidth = parameters.minCell() * MIN_WIDTH_IN_CELLS;
    Geometry whole = inMetres(outline);
    for (int i = 0; i < whole.getNumGeometries(); i++) {
      Geometry part = whole.getGeometryN(i);
      String name = (whole.getNumGeometries() > 1 ? "a separate part of " : "") + place;
      Optional<String> small = areaProblem(parameters, name, part);
      if (small.isPresent()) {
        return small;
      }
      double width = 2 * part.getArea() / part.getLength();
      if (width < leastWidth) {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "%s is %.1f m wide on average, and the least is %.1f m",
                name,
                width,
                leastWidth));
      }
      if (ThinGround.isNeededBy(part, parameters.minCell())) {
        return Optional.of(
            String.format(
                Locale.ROOT,
                "%s is mostly a thread under %.1f m wide, or has a small piece on a long one",
                name,
                parameters.minCell() * ThinGround.WIDTH_IN_CELLS));
      }
    }
    return Optional.empty();
  }

  /** Checks that few enough of some places share any point. */
  public static void checkOverlaps(List<Place> places) {
    new PlaceShapes(places).forEachOverlap(CatalogValidator::checkDepth);
  }

  private static Geometry inMetres(Geometry shape) {
    Envelope box = shape.getEnvelopeInternal();
    double latitude = (box.getMinY() + box.getMaxY()) / 2;
    return AffineTransformation.scaleInstance(
            Wgs84.metresPerDegreeOfLongitude(latitude), Wgs84.metresPerDegreeOfLatitude(latitude))
        .transform(shape);
  }

  private static Optional<String> areaProblem(Parameters parameters, String name, Geometry metres) {
    long minimum = (long) parameters.minCell() * parameters.minCell();
    return metres.getArea() >= minimum
        ? Optional.empty()
        : Optional.of(
            "%s covers %d square metres, and the minimum area is %d"
                .formatted(name, (long) metres.getArea(), minimum));
  }

  private static void refuse(Optional<String> problem) {
    require(problem.isEmpty(), problem.orElse(""));
  }

  private static void checkNamesakes(Collection<Place> places) {
    RangeSet<Long> slots = TreeRangeSet.create();
    for (Place place : places) {
      if (place.fromSlot() < place.untilSlot()) {
        Range<Long> counted = Range.closedOpen(place.fromSlot(), place.untilSlot());
        require(!slots.intersects(counted), "two places are named " + quoted(place));
        slots.add(counted);
      }
    }
  }

  private static void checkDepth(PlaceShapes.Overlap overlap) {
    if (overlap.places().size() > Place.MAX_DEPTH) {
      List<String> names = overlap.places().stream().map(CatalogValidator::quoted).toList();
      Point point = overlap.shared().getInteriorPoint();
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "%s overlaps %s at longitude %.6f, latitude %.6f; at most %d places may share a point",
              names.get(Place.MAX_DEPTH),
              String.join(", ", names.subList(0, Place.MAX_DEPTH)),
              point.getX(),
              point.getY(),
              Place.MAX_DEPTH));
    }
  }

  private static String quoted(Place place) {
    return '"' + place.name() + '"';
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  /** Throws an {@link IllegalArgumentException} unless a text is an absolute path, or empty. */
  public static void checkOptOutPath(String path) {
    if (!path.isEmpty() && !Path.of(path).isAbsolute()) {
      throw new IllegalArgumentException(
          "opt-out must be an absolute path, since each proxy reads it on its own machine");
    }
  }
}
