package throng.model;

/**
 * Ground where nobody is counted. It is never redrawn or deleted, since closed answers rest on it.
 *
 * @param id random, so that catalogs which grew apart after a restore never share one by chance
 * @param shape a polygon or multipolygon as well-known text, in longitude and latitude. Every cell
 *     that it overlaps is excluded.
 * @param fromSlot the first slot in which it is excluded
 * @param untilSlot the first in which it no longer is, or {@link Place#FOREVER}
 */
public record Exclusion(long id, String name, String shape, long fromSlot, long untilSlot) {
  public Exclusion withSlots(long from, long until) {
    return new Exclusion(id, name, shape, from, until);
  }

  public boolean holdsIn(long slot) {
    return fromSlot <= slot && slot < untilSlot;
  }

  /** Whether it has no end. It may have yet to begin. */
  public boolean stands() {
    return untilSlot == Place.FOREVER;
  }
}
