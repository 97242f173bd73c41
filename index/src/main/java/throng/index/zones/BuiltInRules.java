package throng.index.zones;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Sets;
import java.time.ZoneId;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.threeten.bp.Instant;
import org.threeten.bp.zone.ZoneOffsetTransition;
import org.threeten.bp.zone.ZoneRules;

/**
 * The rules that every cluster starts from: IANA's, as ThreeTen-Backport ships them. Closed answers
 * rest on these, so no later release may change them. Newer rules go into a cluster's catalog.
 */
final class BuiltInRules {
  static final String VERSION = "2026e";

  private static final Set<String> SHIPPED = org.threeten.bp.ZoneId.getAvailableZoneIds();

  /** These look like abbreviations, but would not follow summer time. */
  private static final Set<String> MISLEADING = Set.of("EST", "HST", "MST");

  /** The library leaves out a few names whose rules never change, and which Java has. */
  static final Set<String> NAMES =
      Stream.concat(
              Sets.difference(SHIPPED, MISLEADING).stream(),
              ZoneId.getAvailableZoneIds().stream()
                  .filter(name -> name.matches("UTC|GMT0?|SystemV/\\w+")))
          .collect(toImmutableSet());

  private BuiltInRules() {}

  /** As {@link Offsets} lays them out. Takes one of the {@link #NAMES}. */
  static NavigableMap<Long, Integer> offsets(String name) {
    if (!SHIPPED.contains(name)) {
      return Offsets.of(ZoneId.of(name).getRules(), 0);
    }
    ZoneRules rules = org.threeten.bp.ZoneId.of(name).getRules();
    NavigableMap<Long, Integer> offsets = new TreeMap<>();
    offsets.put(0L, rules.getOffset(Instant.EPOCH).getTotalSeconds());
    for (ZoneOffsetTransition next = rules.nextTransition(Instant.EPOCH);
        next != null && next.toEpochSecond() < Offsets.END;
        next = rules.nextTransition(next.getInstant())) {
      offsets.put(next.toEpochSecond(), next.getOffsetAfter().getTotalSeconds());
    }
    return offsets;
  }
}
