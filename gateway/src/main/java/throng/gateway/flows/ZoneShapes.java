package throng.gateway.flows;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import throng.index.area.ZoneLocator;
import throng.index.geometry.Polygons;
import throng.model.ZoneGrid;
import throng.model.Zoning;
import throng.model.flows.FlowLevel;
import throng.model.flows.ZoneTree;

/** One level of a zoning: its ids, and their outlines in degrees. Threads may share it. */
final class ZoneShapes {
  private static final int BYTES_PER_ZONE = 700;
  private static final int BYTES_PER_CHARACTER = 6;

  private final Zoning zoning;
  private final ZoneTree tree;
  private final FlowLevel level;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final ListMultimap<Integer, Integer> members = ArrayListMultimap.create();
  private final Map<Integer, Geometry> outlines = new ConcurrentHashMap<>();

  ZoneShapes(Zoning zoning, FlowLevel level) {
    this.zoning = zoning;
    this.level = level;
    tree = new ZoneTree(zoning);
    ids().forEach(id -> numbers.put(id, numbers.size()));
    for (int zone = 1; zone < tree.ids(FlowLevel.ZONE).size(); zone++) {
      members.put(tree.endAt(level, zone), zone);
    }
  }

  /** By their numbers. */
  List<String> ids() {
    return tree.ids(level);
  }

  @Nullable Integer number(String id) {
    return numbers.get(id);
  }

  /** Another level that has an id. */
  Optional<FlowLevel> levelOf(String id) {
    return Arrays.stream(FlowLevel.values())
        .filter(each -> tree.ids(each).contains(id))
        .findFirst();
  }

  /** The id of what holds a number's ground at this or a wider level. */
  String idAt(FlowLevel wider, int number) {
    return tree.ids(wider).get(tree.endAt(wider, members.get(number).get(0)));
  }

  /** Nothing for the ground that is in no zone. */
  Optional<Geometry> outline(int number) {
    return number == ZoneTree.ELSEWHERE
        ? Optional.empty()
        : Optional.of(outlines.computeIfAbsent(number, this::join));
  }

  int heapBytes() {
    return BYTES_PER_ZONE * members.size()
        + BYTES_PER_CHARACTER
            * zoning.zones().stream().mapToInt(zone -> zone.shape().length()).sum();
  }

  private Geometry join(int number) {
    ZoneGrid grid = zoning.grid();
    if (grid == null) {
      return OverlayNGRobust.union(
          members.get(number).stream()
              .map(zone -> ZoneLocator.shapeOf(zoning.zones().get(zone - 1)))
              .toList());
    }
    Envelope box = new Envelope();
    for (int zone : members.get(number)) {
      int column = (zone - 1) % grid.columns();
      int row = (zone - 1) / grid.columns();
      for (int corner = 0; corner <= 1; corner++) {
        box.expandToInclude(
            grid.west() + (column + corner) * grid.width(),
            grid.south() + (row + corner) * grid.height());
      }
    }
    return Polygons.FACTORY.toGeometry(box);
  }
}
