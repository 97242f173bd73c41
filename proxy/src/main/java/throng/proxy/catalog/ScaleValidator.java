package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collections;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.ScaleChange;

/**
 * What a change of the scale must obey. Each check throws an {@link IllegalArgumentException} that
 * says what is wrong.
 */
public final class ScaleValidator {
  /** Of all zones of one scale. They take under a quarter of the catalog. */
  public static final int MAX_VERTICES = 50_000;

  /** Its part of a partner's area must still be an area that can be counted. */
  public static final int MAX_VERTICES_OF_A_ZONE = 5000;

  private ScaleValidator() {}

  /** Checks a change, which may not touch the scale of a slot up to {@code slot}. */
  static void checkChange(Catalog current, Catalog next, long slot) {
    List<ScaleChange> before = current.get(CatalogPart.SCALES);
    List<ScaleChange> after = next.get(CatalogPart.SCALES);
    checkArgument(Collections.indexOfSubList(after, before) == 0, "a scale can't be taken back");
    for (int i = before.size(); i < after.size(); i++) {
      ScaleChange added = after.get(i);
      checkArgument(
          current.get(CatalogPart.CLUSTER_VERSION) >= ScaleChange.FIRST_VERSION,
          "scale can't be set until 'throng upgrade finish' has been run");
      checkArgument(
          added.fromSlot() > slot && (i == 0 || added.fromSlot() >= after.get(i - 1).fromSlot()),
          "the scale can change only from a slot that has not begun");
      int factors = added.factors().size();
      checkArgument(
          added.hasZones()
              ? factors == ScaleChange.zonesAfter(after.subList(0, i + 1)).size()
              : factors == 1 && added.zones().isEmpty(),
          "a scale needs one factor, or one for each zone");
      added.factors().forEach(ScaleValidator::checkFactor);
      if (!added.zones().isEmpty()) {
        checkZones(added.zones().stream().map(AreaText::read).toList());
        // Zones must leave the reserve to revocations, as places do.
        CatalogRoom.checkOutlines(next);
      }
    }
  }

  public static void checkFactor(double factor) {
    checkArgument(
        factor >= ScaleChange.LEAST_FACTOR && factor <= ScaleChange.MOST_FACTOR,
        "a scale is the people that one phone stands for, from %s to %s; with 40% of the market, it is about 2.5",
        ScaleChange.LEAST_FACTOR,
        ScaleChange.MOST_FACTOR);
  }

  private static void checkZones(List<Geometry> zones) {
    checkArgument(
        zones.size() <= ScaleChange.MAX_ZONES,
        "a scale can have at most %s zones",
        ScaleChange.MAX_ZONES);
    checkArgument(
        fit(zones),
        "a zone can have at most %s vertices, and all together %s",
        MAX_VERTICES_OF_A_ZONE,
        MAX_VERTICES);
    checkArgument(
        zones.stream()
            .allMatch(zone -> zone instanceof Polygonal && !zone.isEmpty() && zone.isValid()),
        "a zone is not a valid area");
  }

  /** Whether some zones have few enough vertices. */
  public static boolean fit(List<Geometry> zones) {
    return zones.stream().allMatch(zone -> zone.getNumPoints() <= MAX_VERTICES_OF_A_ZONE)
        && zones.stream().mapToInt(Geometry::getNumPoints).sum() <= MAX_VERTICES;
  }
}
