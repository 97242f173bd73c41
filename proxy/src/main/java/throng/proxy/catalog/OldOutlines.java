package throng.proxy.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static throng.model.CatalogPart.EXCLUSIONS;
import static throng.model.CatalogPart.FLOWS;
import static throng.model.CatalogPart.OUTLINES_FROM;
import static throng.model.CatalogPart.SCALES;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import throng.index.zones.TimeZones;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.Exclusion;
import throng.model.FlowChange;
import throng.model.Place;
import throng.model.ScaleChange;
import throng.model.flows.FlowDay;

/**
 * Gives a catalog's room back, from cluster version 8. An outline of an exclusion, a zoning or a
 * scale is dropped for its digest if it never held, or if all epochs in which it did have expired.
 * So is a list of flow places.
 */
public final class OldOutlines {
  /**
   * A zoning outlasts its successor's slot until midnight, and its day's flows close later still.
   */
  private static final long AFTERMATH_SLOTS = 2 * 24 * 3_600_000 / Epochs.SLOT_MILLIS;

  private final Catalog catalog;
  private final long presentSlot;

  /** What ended up to this slot has expired. */
  private final long expiredSlot;

  private OldOutlines(Catalog catalog, Epochs epochs, long expiredBefore, long presentSlot) {
    this.catalog = catalog;
    this.presentSlot = presentSlot;
    expiredSlot =
        expiredBefore == Epochs.NONE
            ? Long.MIN_VALUE
            : epochs.slot(expiredBefore) - AFTERMATH_SLOTS;
  }

  /**
   * The catalog without all that can go, at the same version.
   *
   * @param presentSlot one that has begun, so that no change can alter the days up to it
   */
  public static Catalog dropFrom(
      Catalog catalog, Epochs epochs, long expiredBefore, long presentSlot) {
    long from = Math.max(expiredBefore, catalog.get(OUTLINES_FROM));
    Catalog without = new OldOutlines(catalog, epochs, from, presentSlot).dropped();
    return without.equals(catalog) ? catalog : without.with(OUTLINES_FROM, from);
  }

  /** Whether a change drops outlines. */
  static boolean areDropped(Catalog current, Catalog next) {
    return !current.get(OUTLINES_FROM).equals(next.get(OUTLINES_FROM))
        || countIn(next) != countIn(current);
  }

  /** Throws an {@link IllegalArgumentException} unless such a change drops only what can go. */
  static void check(
      Catalog current, Catalog next, Epochs epochs, long expiredBefore, long presentSlot) {
    checkArgument(
        CatalogRoom.hasAccounts(current),
        "outlines can't be dropped until 'throng upgrade finish' has been run");
    long from = next.get(OUTLINES_FROM);
    long before = current.get(OUTLINES_FROM);
    Catalog most = new OldOutlines(current, epochs, from, presentSlot).dropped();
    checkArgument(
        before <= from
            && from <= Math.max(before, expiredBefore)
            && isBetween(EXCLUSIONS, current, next, most)
            && isBetween(FLOWS, current, next, most)
            && isBetween(SCALES, current, next, most),
        "an outline that kept epochs need can't be dropped");
    checkArgument(
        next.withoutOutlines()
            .withoutTrail()
            .with(OUTLINES_FROM, before)
            .withVersion(current.version())
            .equals(current.withoutOutlines().withoutTrail()),
        "a change that drops outlines can change nothing else");
  }

  private static <T> boolean isBetween(
      CatalogPart<List<T>> part, Catalog current, Catalog next, Catalog most) {
    List<T> before = current.get(part);
    List<T> after = next.get(part);
    List<T> allowed = most.get(part);
    return after.size() == before.size()
        && IntStream.range(0, after.size())
            .allMatch(
                at ->
                    after.get(at).equals(before.get(at)) || after.get(at).equals(allowed.get(at)));
  }

  static long countIn(Catalog catalog) {
    return catalog.get(EXCLUSIONS).stream().filter(each -> each.dropped() != null).count()
        + catalog.get(FLOWS).stream().mapToInt(FlowChange::countDropped).sum()
        + catalog.get(SCALES).stream().filter(each -> each.dropped() != null).count();
  }

  private Catalog dropped() {
    return catalog
        .with(EXCLUSIONS, catalog.get(EXCLUSIONS).stream().map(this::exclusion).toList())
        .with(FLOWS, flows())
        .with(SCALES, scales());
  }

  private Exclusion exclusion(Exclusion ground) {
    return ground.untilSlot() <= Math.max(ground.fromSlot(), expiredSlot)
        ? ground.withoutOutline()
        : ground;
  }

  /** The cluster's first stays, since a recovery may go back to that catalog. */
  private List<FlowChange> flows() {
    List<FlowChange> all = new ArrayList<>(catalog.get(FLOWS));
    long replaced = Place.FOREVER;
    long relisted = Place.FOREVER;
    for (int at = all.size() - 1; at >= 0; at--) {
      FlowChange change = all.get(at);
      if (change.places() != null) {
        // Visits are followed from the slot of marking, so a list matters before its midnight too.
        if (!change.wasCreated() && relisted <= Math.max(expiredSlot, change.fromSlot())) {
          all.set(at, change.withoutPlaces());
        }
        relisted = change.fromSlot();
      }
      if (change.zoning() != null) {
        if (!change.wasCreated()
            && (replaced <= expiredSlot || beginsNoDay(change.fromSlot(), replaced))) {
          all.set(at, all.get(at).withoutZoning());
        }
        replaced = change.fromSlot();
      }
    }
    return List.copyOf(all);
  }

  private boolean beginsNoDay(long from, long until) {
    return from == until
        || (from > Place.ALWAYS
            && until <= presentSlot
            && FlowDay.at(until - 1, TimeZones.of(catalog)::ownIn).fromSlot() < from);
  }

  /** The first also serves all epochs before it. */
  private List<ScaleChange> scales() {
    List<ScaleChange> all = new ArrayList<>(catalog.get(SCALES));
    long replaced = Place.FOREVER;
    for (int at = all.size() - 1; at >= 0; at--) {
      ScaleChange change = all.get(at);
      if (!change.zones().isEmpty()) {
        if (replaced <= expiredSlot || (at > 0 && replaced == change.fromSlot())) {
          all.set(at, change.withoutOutlines());
        }
        replaced = change.fromSlot();
      }
    }
    return List.copyOf(all);
  }
}
