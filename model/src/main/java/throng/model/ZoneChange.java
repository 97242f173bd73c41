package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time zone from a slot on. Earlier epochs keep theirs, since a closed answer's usual
 * level goes by it.
 *
 * @param zone an IANA name
 * @param rules from cluster version 7, newer rules for any zones, which begin after that slot
 */
public record ZoneChange(
    long fromSlot,
    String zone,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ZoneRulesUpdate rules) {

  public ZoneChange(long fromSlot, String zone) {
    this(fromSlot, zone, null);
  }
}
