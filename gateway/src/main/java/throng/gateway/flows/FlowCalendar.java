package throng.gateway.flows;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.gateway.memory.HeapAccount;
import throng.gateway.memory.LruCache;
import throng.gateway.question.Problem;
import throng.index.zones.TimeZones;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.FlowChange;
import throng.model.Place;
import throng.model.Zoning;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowPeriod;
import throng.model.flows.FlowSettings;
import throng.net.MemoryBudget;

/** A catalog's hours and days of flows, and what each was counted by. Threads may share it. */
public final class FlowCalendar {
  /** An hour or a day. It has no layout if flows were off. */
  record Period(FlowPeriod time, @Nullable Layout layout) {}

  private record Level(Zoning zoning, FlowLevel level) {}

  private final LruCache<Level, ZoneShapes> zones;

  public FlowCalendar(HeapAccount heap) {
    zones = heap.cache(MemoryBudget.partOfMemory(16), (level, shapes) -> shapes.heapBytes());
  }

  /** A level's periods that have any of the slots {@code [from, until)}. */
  List<Period> periods(
      Catalog catalog, List<Place> places, FlowLevel level, long from, long until) {
    Map<FlowSettings, Layout> layouts = new HashMap<>();
    List<Period> periods = new ArrayList<>();
    for (long slot = from; slot < until; ) {
      FlowDay day = dayAt(catalog, slot);
      FlowSettings settings = FlowSettings.at(catalog.get(CatalogPart.FLOWS), day.fromSlot());
      Layout layout =
          settings.on()
              ? layouts.computeIfAbsent(settings, absent -> layout(places, settings, level))
              : null;
      (level.isDaily() ? List.of(day.whole()) : day.hours())
          .stream()
              .filter(time -> time.untilSlot() > from && time.fromSlot() < until)
              .forEach(time -> periods.add(new Period(time, layout)));
      slot = day.whole().untilSlot();
    }
    return periods;
  }

  /** The start of a level's period that holds a slot. */
  static long startOfPeriod(Catalog catalog, FlowLevel level, long slot) {
    FlowDay day = dayAt(catalog, slot);
    return level.isDaily() ? day.fromSlot() : day.hours().get(day.hourOf(slot)).fromSlot();
  }

  /** The refusal of a question in whose window flows were never on. */
  static Problem off(Catalog catalog, String field) {
    List<FlowChange> changes = catalog.get(CatalogPart.FLOWS);
    long since = Long.MAX_VALUE;
    for (FlowChange change : changes) {
      if (change.on() != null) {
        since = change.on() ? Math.min(since, change.fromSlot()) : Long.MAX_VALUE;
      }
    }
    return Problem.invalid(
        field,
        since == Long.MAX_VALUE
            ? "flows are off; the operator turns them on with 'throng set flows=on'"
            : "flows are off at that time, and on from "
                + start(dayAt(catalog, since - 1).whole().untilSlot()));
  }

  static Instant start(long slot) {
    return Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS);
  }

  private static FlowDay dayAt(Catalog catalog, long slot) {
    return FlowDay.at(slot, TimeZones.of(catalog)::ownIn);
  }

  private Layout layout(List<Place> places, FlowSettings settings, FlowLevel level) {
    return new Layout(
        zones.get(
            new Level(settings.zoning(), level), key -> new ZoneShapes(key.zoning, key.level)),
        places.stream().filter(place -> settings.places().contains(place.id())).toList());
  }
}
