package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Lists;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many people a phone stands for, from a slot on. Earlier epochs keep theirs. The first of a
 * catalog also serves all epochs before it, which no answer could give in people until then.
 *
 * @param factors one for everywhere, or one for each zone
 * @param zones polygons as well-known text, in longitude and latitude. With several factors and
 *     none, they are those of the last change that has any.
 * @param dropped from cluster version 8, the digest of zones that no kept epoch needs, and that are
 *     now left out
 */
public record ScaleChange(
    long fromSlot,
    List<Double> factors,
    List<String> zones,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Digest dropped) {
  public static final int FIRST_VERSION = Build.VERSION_7;

  /** A smaller number is most likely a market share. */
  public static final int LEAST_FACTOR = 1;

  public static final int MOST_FACTOR = 1000;
  public static final int MAX_ZONES = 1000;

  public ScaleChange {
    factors = List.copyOf(factors);
    zones = List.copyOf(zones);
  }

  public ScaleChange(long fromSlot, List<Double> factors, List<String> zones) {
    this(fromSlot, factors, zones, null);
  }

  /** With a digest in place of any zones. */
  public ScaleChange withoutOutlines() {
    return zones.isEmpty()
        ? this
        : new ScaleChange(
            fromSlot, factors, List.of(), Digest.of(String.join("\n", zones).getBytes(UTF_8)));
  }

  public static ScaleChange everywhere(long fromSlot, double factor) {
    return new ScaleChange(fromSlot, List.of(factor), List.of());
  }

  public boolean hasZones() {
    return factors.size() > 1;
  }

  /** The zones that a change after these has, if it states none. */
  public static List<String> zonesAfter(List<ScaleChange> changes) {
    return Lists.reverse(changes).stream()
        .map(ScaleChange::zones)
        .filter(zones -> !zones.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Such as {@code 2.6}, or {@code 2.1 to 3.4 in 12 zones}. */
  public String text() {
    return hasZones()
        ? "%s to %s in %d zones"
            .formatted(
                text(Collections.min(factors)), text(Collections.max(factors)), factors.size())
        : text(factors.get(0));
  }

  private static String text(double factor) {
    return BigDecimal.valueOf(factor).stripTrailingZeros().toPlainString();
  }

  /** For a {@link CatalogStamp}, so the layout must never change. */
  void write(Output out) {
    out.signed(fromSlot).unsigned(factors.size()).unsigned(zones.size());
    factors.forEach(out::decimal);
    zones.forEach(zone -> out.bytes(zone.getBytes(UTF_8)));
    if (dropped != null) {
      dropped.write(out);
    }
  }
}
