package throng.model.flows;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import throng.model.Zone;
import throng.model.ZoneGrid;
import throng.model.Zoning;

/**
 * The numbers of a zoning's zones, groups and regions. Each level is numbered in the order in which
 * the zones name it. Stored tables have these numbers, so that must never change.
 */
public final class ZoneTree {
  /** At each level, the ground that is in no zone. */
  public static final int ELSEWHERE = 0;

  public static final String ELSEWHERE_ID = "elsewhere";

  private record Numbering(List<String> ids, ImmutableIntArray ofZone) {}

  private final Map<FlowLevel, Numbering> levels = new EnumMap<>(FlowLevel.class);

  public ZoneTree(Zoning zoning) {
    List<Zone> zones = zonesOf(zoning);
    checkNesting(zones);
    levels.put(FlowLevel.ZONE, number(zones, Zone::id));
    levels.put(FlowLevel.GROUP, number(zones, Zone::group));
    levels.put(FlowLevel.REGION, number(zones, Zone::region));
  }

  /** In the order of their numbers. Those of a grid have no shape. */
  public static List<Zone> zonesOf(Zoning zoning) {
    return zoning.grid() == null ? zoning.zones() : squares(zoning.grid());
  }

  /** A level's ids, by their numbers. */
  public List<String> ids(FlowLevel level) {
    return requireNonNull(levels.get(level)).ids;
  }

  /** The pair under which a level's table counts a pair of zones or places. */
  public long pairAt(FlowLevel level, long pair) {
    return FlowPairs.of(
        endAt(level, FlowPairs.origin(pair)), endAt(level, FlowPairs.destination(pair)));
  }

  /** What holds a zone at a level. A place stays itself. */
  public int endAt(FlowLevel level, int end) {
    return FlowPairs.isZone(end) ? requireNonNull(levels.get(level)).ofZone.get(end) : end;
  }

  private static Numbering number(List<Zone> zones, Function<Zone, String> id) {
    Map<String, Integer> numbers = new LinkedHashMap<>(Map.of(ELSEWHERE_ID, ELSEWHERE));
    ImmutableIntArray.Builder ofZone = ImmutableIntArray.builder().add(ELSEWHERE);
    for (Zone zone : zones) {
      ofZone.add(numbers.computeIfAbsent(id.apply(zone), unused -> numbers.size()));
    }
    return new Numbering(List.copyOf(numbers.keySet()), ofZone.build());
  }

  /** Throws an {@link IllegalArgumentException} that names a zone, unless they nest. */
  public static void checkNesting(List<Zone> zones) {
    Map<String, Zone> byId = new HashMap<>();
    Map<String, Zone> firstOfGroup = new HashMap<>();
    for (Zone zone : zones) {
      checkArgument(
          !List.of(zone.id(), zone.group(), zone.region()).contains(ELSEWHERE_ID),
          "zone '%s' can't use the id '%s', which stands for the ground in no zone",
          zone.id(),
          ELSEWHERE_ID);
      checkArgument(byId.put(zone.id(), zone) == null, "two zones have the id '%s'", zone.id());
      Zone first = firstOfGroup.computeIfAbsent(zone.group(), unused -> zone);
      checkArgument(
          first.region().equals(zone.region()),
          "group '%s' is in two regions: zone '%s' says '%s', and zone '%s' says '%s'",
          zone.group(),
          first.id(),
          first.region(),
          zone.id(),
          zone.region());
    }
  }

  private static List<Zone> squares(ZoneGrid grid) {
    List<Zone> zones = new ArrayList<>();
    for (int row = 0; row < grid.rows(); row++) {
      for (int column = 0; column < grid.columns(); column++) {
        zones.add(
            new Zone(
                "z" + column + "-" + row,
                "g" + column / ZoneGrid.GROUP_SIDE + "-" + row / ZoneGrid.GROUP_SIDE,
                "r" + column / ZoneGrid.REGION_SIDE + "-" + row / ZoneGrid.REGION_SIDE,
                ""));
      }
    }
    return zones;
  }
}
