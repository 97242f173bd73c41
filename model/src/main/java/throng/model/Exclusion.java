package throng.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Ground where nobody is counted. It is never redrawn or deleted, since closed answers rest on it.
 *
 * @param id random, so that catalogs which grew apart after a restore never share one by chance
 * @param shape a polygon or multipolygon as well-known text, in longitude and latitude. Every cell
 *     that it overlaps is excluded.
 * @param fromSlot the first slot in which it is excluded
 * @param untilSlot the first in which it no longer is, or {@link Place#FOREVER}
 * @param dropped from cluster version 8, the digest of a shape that no kept epoch needs, and that
 *     is now empty
 */
public record Exclusion(
    long id,
    String name,
    String shape,
    long fromSlot,
    long untilSlot,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Digest dropped) {
  public Exclusion(long id, String name, String shape, long fromSlot, long untilSlot) {
    this(id, name, shape, fromSlot, untilSlot, null);
  }

  /** With a digest in place of its shape. */
  public Exclusion withoutOutline() {
    return dropped != null
        ? this
        : new Exclusion(
            id, name, "POLYGON EMPTY", fromSlot, untilSlot, Digest.of(shape.getBytes(UTF_8)));
  }

  public Exclusion withSlots(long from, long until) {
    return new Exclusion(id, name, shape, from, until, dropped);
  }

  public boolean holdsIn(long slot) {
    return fromSlot <= slot && slot < untilSlot;
  }

  /** Whether it has no end. It may have yet to begin. */
  public boolean stands() {
    return untilSlot == Place.FOREVER;
  }
}
