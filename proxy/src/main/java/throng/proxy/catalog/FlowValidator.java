package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Polygonal;
import throng.index.area.ZoneLocator;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.FlowChange;
import throng.model.Zone;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowSettings;
import throng.model.flows.ZoneTree;

/**
 * What a change to flows must obey. Each check throws an {@link IllegalArgumentException} that says
 * what is wrong.
 */
public final class FlowValidator {
  public static final int MAX_ZONES = 4000;

  /** Of all zones together. They take about a quarter of the catalog. */
  public static final int MAX_VERTICES = 50_000;

  public static final int MAX_ID_LENGTH = 100;

  private FlowValidator() {}

  /** Checks a change, which may not touch a slot up to {@code slot}. */
  static void checkChange(Catalog current, Catalog next, long slot) {
    List<FlowChange> before = current.get(CatalogPart.FLOWS);
    List<FlowChange> after = next.get(CatalogPart.FLOWS);
    checkArgument(
        Collections.indexOfSubList(after, before) == 0, "a change to flows can't be taken back");
    checkArgument(
        current.get(CatalogPart.CLUSTER_VERSION) >= FlowChange.FIRST_VERSION
            || (after.isEmpty() && next.keys().stream().noneMatch(key -> key.scope().flows())),
        "flows can't be used until 'throng upgrade finish' has been run");
    int last = next.lastPlaceId();
    for (int i = before.size(); i < after.size(); i++) {
      FlowChange added = after.get(i);
      checkArgument(
          added.fromSlot() > slot && (i == 0 || added.fromSlot() >= after.get(i - 1).fromSlot()),
          "flows can change only from a slot that has not begun");
      checkArgument(
          !Boolean.TRUE.equals(added.on())
              || added.fromSlot() == FlowChange.onTheHour(added.fromSlot()),
          "flows can be turned on only on the hour");
      if (added.zoning() != null) {
        checkZoning(added.zoning());
      }
      if (added.places() != null) {
        checkArgument(
            Comparators.isInStrictOrder(added.places(), Comparator.naturalOrder())
                && added.places().stream().allMatch(id -> id > 0 && id <= last),
            "flow places must be named places, by rising id");
      }
      List<Integer> runs = added.toggled();
      if (runs != null) {
        checkArgument(
            CatalogRoom.hasAccounts(current)
                && runs.size() % 2 == 0
                && Comparators.isInStrictOrder(runs, Comparator.naturalOrder())
                && runs.stream().allMatch(id -> id > 0 && id <= last + 1),
            "flow places must change by runs of named places' ids, from cluster version 8");
      }
      FlowSettings settings = FlowSettings.at(after.subList(0, i + 1), added.fromSlot());
      checkArgument(
          !settings.on() || !settings.zoning().equals(FlowSettings.OFF.zoning()),
          "flows need zones; add some with 'throng zone add'");
      // Zones must leave the reserve to revocations, as places do. Nothing stops turning flows off.
      if (added.zoning() != null || added.places() != null) {
        CatalogRoom.checkOutlines(next);
      }
    }
  }

  public static void checkZoning(Zoning zoning) {
    ZoneGrid grid = zoning.grid();
    checkArgument(zoning.zones().isEmpty() == (grid != null), "give either zones or a grid");
    checkArgument(
        grid == null
            || (grid.width() > 0
                && grid.height() > 0
                && Double.isFinite(grid.west() + grid.south() + grid.width() + grid.height())
                && Math.min(grid.columns(), grid.rows()) > 0
                && (long) grid.columns() * grid.rows() <= FlowPairs.MAX_ZONE),
        "a grid needs from 1 to %s zones, each with a size",
        FlowPairs.MAX_ZONE);
    checkArgument(
        zoning.zones().size() <= MAX_ZONES,
        "there are %s zones, and the limit is %s; use larger ones",
        zoning.zones().size(),
        MAX_ZONES);
    int vertices = 0;
    for (Zone zone : zoning.zones()) {
      checkArgument(
          Stream.of(zone.id(), zone.group(), zone.region()).allMatch(FlowValidator::isId),
          "a zone's id, group and region each need 1 to %s characters that can be typed",
          MAX_ID_LENGTH);
      Geometry shape = ZoneLocator.shapeOf(zone);
      vertices += shape.getNumPoints();
      checkArgument(vertices <= MAX_VERTICES, "the zones have over %s vertices", MAX_VERTICES);
      checkArgument(
          shape instanceof Polygonal && !shape.isEmpty() && shape.isValid(),
          "zone '%s' is not a valid area",
          zone.id());
    }
    ZoneTree.checkNesting(zoning.zones());
  }

  /** A question has {@code *} for all. */
  public static boolean isId(String text) {
    return !text.isBlank()
        && !text.equals("*")
        && text.length() <= MAX_ID_LENGTH
        && CharMatcher.javaIsoControl().matchesNoneOf(text);
  }
}
