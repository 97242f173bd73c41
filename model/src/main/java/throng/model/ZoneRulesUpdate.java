package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.SortedMap;

/**
 * What a release of IANA's time zone database changed in a cluster's rules.
 *
 * @param version such as {@code 2027b}
 */
public record ZoneRulesUpdate(String version, List<Schedule> schedules) {
  /**
   * The offsets of some zones.
   *
   * @param offsets in seconds east of UTC, each from a Unix second on. Earlier times keep theirs.
   */
  public record Schedule(List<String> zones, SortedMap<Long, Integer> offsets) {
    public Schedule {
      zones = List.copyOf(zones);
      offsets = ImmutableSortedMap.copyOf(offsets);
    }
  }

  public ZoneRulesUpdate {
    schedules = List.copyOf(schedules);
  }

  /** For a {@link CatalogStamp}, so this layout must never change. */
  void write(Output out) {
    out.unsigned(schedules.size());
    for (Schedule each : schedules) {
      out.bytes(String.join(" ", each.zones).getBytes(UTF_8));
      out.unsigned(each.offsets.size());
      each.offsets.forEach((from, offset) -> out.signed(from).signed(offset));
    }
  }
}
