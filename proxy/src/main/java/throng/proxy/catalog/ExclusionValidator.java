package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;
import throng.index.area.ExcludedGround;
import throng.model.Bounds;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Parameters;
import throng.model.Wgs84;

/**
 * What a change of excluded ground must obey. Each check throws an {@link IllegalArgumentException}
 * that says what is wrong.
 */
public final class ExclusionValidator {
  /** Of all outlines, in cell sides. Proxies and gateways follow each one after a change. */
  private static final int MAX_OUTLINE_CELLS = 500_000;

  private ExclusionValidator() {}

  /** Checks a change, which may not touch what was excluded in a slot up to {@code slot}. */
  static void checkChange(Parameters parameters, Catalog current, Catalog next, long slot) {
    List<Exclusion> before = current.get(CatalogPart.EXCLUSIONS);
    List<Exclusion> after = next.get(CatalogPart.EXCLUSIONS);
    for (int i = 0; i < before.size(); i++) {
      checkArgument(
          i < after.size() && continues(before.get(i), after.get(i), slot),
          "the exclusion \"%s\" can't be redrawn or deleted, only ended from a future slot",
          before.get(i).name());
    }
    if (after.size() == before.size()) {
      return;
    }
    Set<Long> ids = new HashSet<>();
    before.forEach(each -> ids.add(each.id()));
    for (Exclusion added : after.subList(before.size(), after.size())) {
      checkArgument(!added.name().isBlank(), "an exclusion needs a name");
      checkArgument(
          ids.add(added.id()) && added.fromSlot() > slot && added.stands(),
          "\"%s\" needs a new id, must start in a future slot, and can have no end yet",
          added.name());
      Geometry shape = ExcludedGround.shapeOf(added);
      checkArgument(
          shape instanceof Polygonal && !shape.isEmpty() && shape.isValid(),
          "\"%s\" is not a valid area",
          added.name());
    }
    checkOutlines(parameters, after.stream().map(ExcludedGround::shapeOf).toList());
  }

  private static boolean continues(Exclusion old, Exclusion next, long slot) {
    return next.equals(old)
        || (old.stands()
            && next.untilSlot() > slot
            && next.equals(old.withSlots(old.fromSlot(), next.untilSlot())));
  }

  /** Checks the length of some shapes in degrees, together. */
  public static void checkOutlines(Parameters parameters, List<Geometry> shapes) {
    double metres = metres(shapes);
    long most = mostMetres(parameters);
    checkArgument(
        metres <= most,
        "the outlines of all ground that is excluded in any kept epoch would be %s km long, and the limit is %s km",
        Math.round(metres / 1000),
        most / 1000);
  }

  static boolean haveRoom(Parameters parameters, List<Exclusion> all) {
    return metres(all.stream().map(ExcludedGround::shapeOf).toList()) <= mostMetres(parameters);
  }

  private static double metres(List<Geometry> shapes) {
    return shapes.stream().mapToDouble(Geometry::getLength).sum()
        * Wgs84.metresPerDegreeOfLatitude(0);
  }

  private static long mostMetres(Parameters parameters) {
    return (long) MAX_OUTLINE_CELLS * parameters.minCell();
  }

  /** Whether a shape in degrees has any ground in a service area. */
  public static boolean isServed(Bounds bounds, Geometry shape) {
    Geometry served =
        shape
            .getFactory()
            .toGeometry(new Envelope(bounds.west(), bounds.east(), bounds.south(), bounds.north()));
    return served.contains(shape) || (served.intersects(shape) && !served.touches(shape));
  }
}
