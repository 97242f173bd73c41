package throng.proxy.flows;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import throng.cloak.flows.BlindSpell;
import throng.index.area.ZoneLocator;
import throng.index.zones.TimeZones;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.Grid;
import throng.model.Place;
import throng.model.Zoning;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowSettings;
import throng.model.flows.ZoneTree;

/**
 * What a catalog says of flows, day by day. Each answer about a slot follows from the changes up to
 * that slot, so proxies whose catalogs differ in later ones agree. Threads may share it.
 */
public final class FlowSchedule {
  /**
   * A day's legs are kept for so long after it: a wait, the longest carry, and an hour to decide.
   */
  static final int KEPT_SLOTS = (int) (3 * 3_600_000 / Epochs.SLOT_MILLIS);

  /** An hour that is undecided for so long after it has closed is a gap. */
  private static final long DECIDED_WITHIN_MILLIS = 3_600_000;

  private static final int CACHED_DAYS = 4;

  public static final FlowSchedule OFF = new FlowSchedule(List.of(), slot -> ZoneOffset.UTC);

  /**
   * A day with its settings. Its zones and places are indexed when they are first needed.
   *
   * @param places by their public ids
   */
  public record Day(
      FlowDay calendar,
      FlowSettings settings,
      Supplier<Zones> zones,
      Supplier<Map<String, Integer>> places) {}

  public record Zones(ZoneTree tree, ZoneLocator locator) {}

  private final List<FlowChange> changes;
  private final LongFunction<ZoneId> timeZones;
  private final Map<Zoning, Supplier<Zones>> zonings = new HashMap<>();
  private final Map<Integer, Place> places = new HashMap<>();

  /** The flow places after each change, by its slot. */
  private final NavigableMap<Long, Set<Integer>> marked = new TreeMap<>();

  private final ConcurrentNavigableMap<Long, Day> days = new ConcurrentSkipListMap<>();

  private FlowSchedule(List<FlowChange> changes, LongFunction<ZoneId> timeZones) {
    this.changes = changes;
    this.timeZones = timeZones;
  }

  /** Indexes the newest zones now, so that no sweep waits for that. */
  public static FlowSchedule of(
      List<FlowChange> changes, TimeZones timeZones, List<Place> places, Grid grid) {
    if (changes.isEmpty()) {
      return OFF;
    }
    FlowSchedule schedule = new FlowSchedule(changes, timeZones::ownIn);
    schedule.places.putAll(Maps.uniqueIndex(places, Place::id));
    FlowSettings settings = FlowSettings.OFF;
    schedule.add(settings.zoning(), grid);
    for (FlowChange change : changes) {
      settings = settings.with(change);
      schedule.add(settings.zoning(), grid);
      schedule.marked.put(change.fromSlot(), settings.places());
    }
    if (settings.on()) {
      Objects.requireNonNull(schedule.zones(settings).get());
    }
    return schedule;
  }

  private void add(Zoning zoning, Grid grid) {
    zonings.putIfAbsent(
        zoning,
        Suppliers.memoize(() -> new Zones(new ZoneTree(zoning), new ZoneLocator(grid, zoning))));
  }

  private Supplier<Zones> zones(FlowSettings settings) {
    return Objects.requireNonNull(zonings.get(settings.zoning()));
  }

  /**
   * Whether stays are followed in a slot. That begins with the change, so that the first day's
   * trips have origins, and ends once the last day's legs are no longer kept.
   */
  public boolean sweepsIn(long slot) {
    return !changes.isEmpty()
        && (isTurnedOnIn(slot)
            || dayAt(slot).settings.on()
            || dayAt(slot - KEPT_SLOTS).settings.on());
  }

  private boolean isTurnedOnIn(long slot) {
    boolean on = false;
    for (FlowChange change : changes) {
      on = (change.fromSlot() <= slot && change.on() != null) ? change.on() : on;
    }
    return on;
  }

  public Day dayAt(long slot) {
    Map.Entry<Long, Day> known = days.floorEntry(slot);
    if (known != null && known.getValue().calendar.whole().holds(slot)) {
      return known.getValue();
    }
    FlowDay calendar = FlowDay.at(slot, timeZones);
    FlowSettings settings = FlowSettings.at(changes, calendar.fromSlot());
    Day day =
        new Day(calendar, settings, zones(settings), Suppliers.memoize(() -> byPublicId(settings)));
    if (days.size() >= CACHED_DAYS) {
      days.pollFirstEntry();
    }
    days.put(calendar.fromSlot(), day);
    return day;
  }

  private Map<String, Integer> byPublicId(FlowSettings settings) {
    return settings.places().stream()
        .flatMap(id -> place(id).stream())
        .collect(Collectors.toMap(Place::publicId, Place::id, Math::max));
  }

  /** The first hour with flows that ends after a slot, has closed, and is not yet a gap. */
  public Optional<FlowPeriod> nextDue(long decidedUntil, long nowMillis, long carryMillis) {
    long now = Math.floorDiv(nowMillis, Epochs.SLOT_MILLIS);
    for (long slot = Math.max(decidedUntil, now - KEPT_SLOTS); slot < now; ) {
      Day day = dayAt(slot);
      FlowPeriod hour = day.calendar.hours().get(day.calendar.hourOf(slot));
      long waited = nowMillis - hour.closesMillis(carryMillis);
      if (day.settings.on() && waited >= 0 && waited < DECIDED_WITHIN_MILLIS) {
        return Optional.of(hour);
      }
      slot = hour.untilSlot();
    }
    return Optional.empty();
  }

  /** Whether one of a period's flow places was marked too late for all its visits to be known. */
  public boolean addsPlacesShortlyBefore(FlowPeriod period) {
    Set<Integer> own = dayAt(period.fromSlot()).settings.places();
    long early = period.followedFromSlot();
    return !own.stream().allMatch(place -> followsVisitsTo(place, early));
  }

  /** The time before all of a period's flow places were marked. */
  public BlindSpell beforePlacesOf(FlowPeriod period) {
    Set<Integer> own = dayAt(period.fromSlot()).settings.places();
    long first = period.fromSlot();
    for (Map.Entry<Long, Set<Integer>> each :
        marked.headMap(first, true).descendingMap().entrySet()) {
      if (!each.getValue().containsAll(own)) {
        break;
      }
      first = each.getKey();
    }
    return BlindSpell.before(first * Epochs.SLOT_MILLIS);
  }

  /** The flow place that a day counts a place as: itself, or another drawing of it. */
  Optional<Integer> countedAs(int placeId, Day day) {
    return day.settings.places().contains(placeId)
        ? Optional.of(placeId)
        : place(placeId).map(place -> day.places.get().get(place.publicId()));
  }

  boolean followsAnyDrawingOf(int place, long slot) {
    return followsVisitsTo(place, slot) || countedAs(place, dayAt(slot)).isPresent();
  }

  boolean areOnePlace(int one, int other) {
    return one == other
        || place(one).map(Place::publicId).equals(place(other).map(Place::publicId));
  }

  /** Whether a visit outlasted a {@code min_stay} that a redrawing made it prove anew. */
  boolean spansDrawing(int placeId, long fromTicks, long untilTicks) {
    return place(placeId).filter(place -> LegRecord.slot(fromTicks) < place.fromSlot()).isPresent()
        && (untilTicks - fromTicks) * Fix.TICK_MILLIS > minStayMillis(placeId);
  }

  boolean isDrawn(int placeId, long slot) {
    return place(placeId).filter(place -> place.countedIn(slot)).isPresent();
  }

  /** That begins as a place is marked, so that the first day's visits have starts. */
  boolean followsVisitsTo(int place, long slot) {
    Map.Entry<Long, Set<Integer>> newest = marked.floorEntry(slot);
    return dayAt(slot).settings.places().contains(place)
        || (newest != null && newest.getValue().contains(place));
  }

  /** A visit is counted once it has lasted so long. One may outlast a place that was given up. */
  long minStayMillis(int placeId) {
    return place(placeId).map(Place::minStayMillis).orElse(Place.MAX_MIN_STAY_MILLIS);
  }

  private Optional<Place> place(int id) {
    return Optional.ofNullable(places.get(id));
  }
}
