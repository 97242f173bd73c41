package throng.index.zones;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.ZoneChange;
import throng.model.ZoneRulesUpdate;
import throng.model.ZoneRulesUpdate.Schedule;

/**
 * A release of IANA's time zone database, from which a cluster can take newer rules.
 *
 * @param version such as {@code 2027b}
 */
public record ZoneDatabase(String version, Map<String, ZoneRules> zones) {
  /** That of the running Java. */
  public static ZoneDatabase ofThisJava() {
    return new ZoneDatabase(
        ZoneRulesProvider.getVersions("UTC").lastKey(),
        Maps.asMap(
            Sets.filter(ZoneId.getAvailableZoneIds(), id -> !id.contains("~")),
            name -> ZoneId.of(name).getRules()));
  }

  /**
   * A catalog's changes of zone, and one more with these rules if they are newer than its own.
   *
   * <p>They begin a day after the first free slot. A clock that is set back then repeats the local
   * times before it, and a closed window's own times must never become ambiguous.
   */
  public List<ZoneChange> updated(Catalog catalog, long firstFreeSlot) {
    List<ZoneChange> before = catalog.get(CatalogPart.ZONE_CHANGES);
    TimeZones own = TimeZones.of(catalog);
    if (version.compareTo(own.version()) <= 0) {
      return before;
    }
    long slot = before.stream().mapToLong(ZoneChange::fromSlot).reduce(firstFreeSlot, Math::max);
    return ImmutableList.<ZoneChange>builder()
        .addAll(before)
        .add(new ZoneChange(slot, catalog.timeZone(), differences(own, beginsAt(slot))))
        .build();
  }

  /** The Unix second from which an update of some slot holds. */
  public static long beginsAt(long slot) {
    return Math.max(0, slot + Epochs.SLOTS_PER_DAY) * (Epochs.SLOT_MILLIS / 1000);
  }

  /** A zone that is new to the cluster brings its whole past. */
  private ZoneRulesUpdate differences(TimeZones own, long from) {
    Map<SortedMap<Long, Integer>, List<String>> alike = new LinkedHashMap<>();
    new TreeMap<>(zones)
        .forEach(
            (name, rules) -> {
              Optional<SortedMap<Long, Integer>> known =
                  own.named(name).map(zone -> Offsets.of(zone.getRules(), from));
              SortedMap<Long, Integer> offsets = Offsets.of(rules, known.isPresent() ? from : 0);
              if (!known.equals(Optional.of(offsets))) {
                alike.computeIfAbsent(offsets, any -> new ArrayList<>()).add(name);
              }
            });
    return new ZoneRulesUpdate(
        version,
        alike.entrySet().stream()
            .map(each -> new Schedule(each.getValue(), each.getKey()))
            .toList());
  }
}
