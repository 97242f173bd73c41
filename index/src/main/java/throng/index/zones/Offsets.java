package throng.index.zones;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Between Java's rules and a zone's offsets in seconds, each from a Unix second on. */
final class Offsets {
  /** The last offset before this stands for all later time. */
  static final long END = Instant.parse("2100-01-01T00:00:00Z").getEpochSecond();

  private Offsets() {}

  /** Those from a second on. */
  static NavigableMap<Long, Integer> of(ZoneRules rules, long from) {
    Instant start = Instant.ofEpochSecond(from);
    NavigableMap<Long, Integer> offsets = new TreeMap<>();
    offsets.put(from, rules.getOffset(start).getTotalSeconds());
    for (ZoneOffsetTransition next = rules.nextTransition(start);
        next != null && next.toEpochSecond() < END;
        next = rules.nextTransition(next.getInstant())) {
      offsets.put(next.toEpochSecond(), next.getOffsetAfter().getTotalSeconds());
    }
    return offsets;
  }

  /** The first offset stands for all earlier time. */
  static ZoneRules toRules(SortedMap<Long, Integer> offsets) {
    ZoneOffset first = ZoneOffset.ofTotalSeconds(offsets.values().iterator().next());
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset before = first;
    for (var each : offsets.entrySet()) {
      ZoneOffset after = ZoneOffset.ofTotalSeconds(each.getValue());
      if (!after.equals(before)) {
        LocalDateTime local = LocalDateTime.ofEpochSecond(each.getKey(), 0, before);
        transitions.add(ZoneOffsetTransition.of(local, before, after));
      }
      before = after;
    }
    return ZoneRules.of(first, first, List.of(), transitions, List.of());
  }
}
