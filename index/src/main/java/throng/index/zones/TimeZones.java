package throng.index.zones;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.ZoneChange;
import throng.model.ZoneRulesUpdate;
import throng.model.ZoneRulesUpdate.Schedule;

/**
 * A cluster's rules for every time zone: the {@link BuiltInRules}, and then each update in its
 * catalog from that update's own time on. A zone's id is not its name, so never show or store one.
 *
 * @param first the name of the cluster's own zone, until the first of its changes
 */
public record TimeZones(String first, List<ZoneChange> changes) {
  private static final Map<String, String> BY_LOWER_CASE =
      Maps.uniqueIndex(BuiltInRules.NAMES, Ascii::toLowerCase);

  /** One for each zone that was asked for, and one more for each update that changed it. */
  private static final Map<History, ZoneId> MADE = new ConcurrentHashMap<>();

  private record History(String name, List<Schedule> schedules) {
    ZoneId toZone() {
      NavigableMap<Long, Integer> offsets =
          BuiltInRules.NAMES.contains(name) ? BuiltInRules.offsets(name) : new TreeMap<>();
      for (Schedule each : schedules) {
        offsets.tailMap(each.offsets().firstKey()).clear();
        offsets.putAll(each.offsets());
      }
      return OwnRulesProvider.register(name, Offsets.toRules(offsets));
    }
  }

  public static TimeZones of(Catalog catalog) {
    return new TimeZones(catalog.get(CatalogPart.TIME_ZONE), catalog.get(CatalogPart.ZONE_CHANGES));
  }

  /** The cluster's own zone in a slot. */
  public static ZoneId ofCluster(Catalog catalog, long slot) {
    return of(catalog).known(catalog.timeZoneIn(slot));
  }

  /**
   * The cluster's own zone at a time, which may be a local one. A change that is made after that
   * time never alters it.
   */
  public ZoneId ownAt(Function<ZoneId, Instant> timeIn) {
    ZoneId zone = known(first);
    for (ZoneChange change : changes) {
      if (Math.floorDiv(timeIn.apply(zone).toEpochMilli(), Epochs.SLOT_MILLIS)
          < change.fromSlot()) {
        break;
      }
      zone = known(change.zone());
    }
    return zone;
  }

  /** The cluster's own zone, once every change has begun. */
  public ZoneId own() {
    return known(Iterables.getLast(Lists.transform(changes, ZoneChange::zone), first));
  }

  /** The cluster's own zone as a five-minute slot begins. */
  public ZoneId ownIn(long slot) {
    return ownAt(any -> Instant.ofEpochMilli(slot * Epochs.SLOT_MILLIS));
  }

  private ZoneId known(String name) {
    return named(name)
        .orElseThrow(() -> new IllegalStateException("there are no rules for the zone " + name));
  }

  public List<ZoneRulesUpdate> updates() {
    return changes.stream().map(ZoneChange::rules).filter(Objects::nonNull).toList();
  }

  /** The zone with an IANA name, in any case. */
  public Optional<ZoneId> named(String typed) {
    return Optional.ofNullable(BY_LOWER_CASE.get(Ascii.toLowerCase(typed)))
        .or(
            () ->
                schedules()
                    .flatMap(each -> each.zones().stream())
                    .filter(name -> Ascii.equalsIgnoreCase(name, typed))
                    .findFirst())
        .map(
            name -> new History(name, schedules().filter(of -> of.zones().contains(name)).toList()))
        .map(history -> MADE.computeIfAbsent(history, History::toZone));
  }

  /** The newest release of IANA's database that these have. */
  public String version() {
    List<ZoneRulesUpdate> updates = updates();
    return updates.isEmpty() ? BuiltInRules.VERSION : updates.get(updates.size() - 1).version();
  }

  private Stream<Schedule> schedules() {
    return updates().stream().flatMap(update -> update.schedules().stream());
  }
}
