package throng.rivals.flows;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import throng.city.Landmark;
import throng.city.Simulation;
import throng.index.area.ZoneLocator;
import throng.model.Grid;
import throng.model.Wgs84;
import throng.model.Zoning;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPairs;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;
import throng.rivals.flows.Diary.Stay;
import throng.rivals.flows.Diary.Visit;

/** The durations of the true trips and visits, by the row that should count them. */
final class TrueLegs {
  static final int HOUR = 3600;
  static final int DAY = 24 * HOUR;

  private static final int LONGEST_TRIP = 4 * HOUR;
  private static final double NEAR_METRES = 200;

  /**
   * @param start of its hour or day, in Unix seconds
   * @param origin empty for a visit
   */
  record RowKey(LegKind kind, FlowLevel level, long start, String origin, String destination) {}

  private final Map<RowKey, IntArrayList> legs = new ConcurrentHashMap<>();
  private final List<Landmark> places;
  private final Grid grid;
  private final ZoneTree tree;
  private final ZoneLocator locator;
  private final long from;
  private final long to;

  /** Those that ended in some Unix seconds, on all cores. */
  TrueLegs(
      Simulation simulation, Grid grid, Zoning zoning, List<Landmark> places, long from, long to) {
    this.grid = grid;
    this.places = places;
    this.from = from;
    this.to = to;
    tree = new ZoneTree(zoning);
    locator = new ZoneLocator(grid, zoning);
    ThreadLocal<Diary> diaries = ThreadLocal.withInitial(() -> new Diary(simulation, places));
    IntStream.range(0, simulation.phones())
        .parallel()
        .forEach(phone -> follow(diaries.get(), phone));
  }

  Map<RowKey, IntArrayList> all() {
    return legs;
  }

  private void follow(Diary diary, int phone) {
    List<Stay> stays = diary.stays(phone, from - LONGEST_TRIP, to + HOUR);
    List<Visit> visits = diary.visits(phone, stays, from - LONGEST_TRIP, to + HOUR);
    for (Visit visit : visits) {
      add(FlowPairs.visit(visit.place() + 1), visit.to(), visit.to() - visit.from());
    }
    for (int i = 1; i < stays.size(); i++) {
      Stay left = stays.get(i - 1);
      Stay came = stays.get(i);
      double east =
          (came.longitude() - left.longitude()) * Wgs84.metresPerDegreeOfLongitude(left.latitude());
      double north =
          (came.latitude() - left.latitude()) * Wgs84.metresPerDegreeOfLatitude(left.latitude());
      if (came.from() - left.to() <= LONGEST_TRIP && Math.hypot(east, north) > NEAR_METRES) {
        addTrip(left, came, visits);
      }
    }
  }

  private void addTrip(Stay left, Stay came, List<Visit> visits) {
    int origin = zoneOf(left);
    if (origin != zoneOf(came)) {
      add(FlowPairs.of(origin, zoneOf(came)), came.from(), came.from() - left.to());
    }
    List<Visit> during =
        visits.stream()
            .filter(each -> each.to() >= left.to() && each.from() <= came.from())
            .toList();
    if (during.isEmpty()) {
      return;
    }
    Visit first = during.get(0);
    Visit last = Iterables.getLast(during);
    if (first.from() >= left.to()) {
      add(FlowPairs.of(origin, endOf(first)), came.from(), first.from() - left.to());
    }
    if (last.place() != first.place()) {
      add(FlowPairs.of(origin, endOf(last)), came.from(), last.from() - left.to());
      add(FlowPairs.of(endOf(first), endOf(last)), came.from(), last.from() - first.to());
    }
  }

  private static int endOf(Visit visit) {
    return FlowPairs.place(visit.place() + 1);
  }

  private int zoneOf(Stay stay) {
    return locator.zoneOf(
        grid.nearestCell((int) grid.x(stay.longitude()), (int) grid.y(stay.latitude())));
  }

  private void add(long pair, long end, long seconds) {
    LegKind kind = LegKind.of(pair);
    for (FlowLevel level : FlowLevel.values()) {
      if (kind.isCountedAt(level) && end >= from && end < to) {
        long counted = tree.pairAt(level, pair);
        RowKey key =
            new RowKey(
                kind,
                level,
                end - end % (level.isDaily() ? DAY : HOUR),
                id(level, FlowPairs.origin(counted)),
                id(level, FlowPairs.destination(counted)));
        IntArrayList durations = legs.computeIfAbsent(key, absent -> new IntArrayList(2));
        synchronized (durations) {
          durations.add((int) seconds);
        }
      }
    }
  }

  private String id(FlowLevel level, int end) {
    if (FlowPairs.isZone(end)) {
      return tree.ids(level).get(end);
    }
    return end == FlowPairs.NO_ORIGIN ? "" : places.get(FlowPairs.placeId(end) - 1).name();
  }
}
