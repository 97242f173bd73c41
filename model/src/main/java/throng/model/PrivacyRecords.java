package throng.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The exclusions and the audit trails of some catalogs. Like {@link Revocations}, these only add
 * up, whichever catalog goes on after a restore or a recovery.
 *
 * @param exclusions by id
 */
public record PrivacyRecords(Map<Long, Exclusion> exclusions, List<OperatorChange> trail) {
  public static PrivacyRecords of(Catalog catalog) {
    return new PrivacyRecords(
        Maps.uniqueIndex(catalog.get(CatalogPart.EXCLUSIONS), Exclusion::id),
        catalog.get(CatalogPart.AUDIT));
  }

  public PrivacyRecords plus(Catalog catalog) {
    Map<Long, Exclusion> all = new LinkedHashMap<>(exclusions);
    for (Exclusion each : catalog.get(CatalogPart.EXCLUSIONS)) {
      all.merge(each.id(), each, (known, shown) -> known.stands() ? shown : known);
    }
    return new PrivacyRecords(ImmutableMap.copyOf(all), trailWith(catalog));
  }

  /**
   * The catalog with all of these that it lacks, at the same version. Closed epochs were made
   * without such an exclusion, so it begins anew, no sooner than {@code freeSlot}.
   */
  public Catalog applyTo(Catalog catalog, long freeSlot) {
    Stream<Exclusion> renewed =
        lackedBy(catalog).stream()
            .map(each -> each.withSlots(Math.max(each.fromSlot(), freeSlot), Place.FOREVER));
    return catalog
        .with(
            CatalogPart.EXCLUSIONS,
            Stream.concat(catalog.get(CatalogPart.EXCLUSIONS).stream(), renewed).toList())
        .with(CatalogPart.AUDIT, trailWith(catalog));
  }

  /** Whether {@link #applyTo} changes a catalog. */
  public boolean addTo(Catalog catalog) {
    return !applyTo(catalog, Place.ALWAYS).equals(catalog);
  }

  /** The exclusions that nobody has removed, and that a catalog has never had. */
  public List<Exclusion> lackedBy(Catalog catalog) {
    Set<Long> had =
        catalog.get(CatalogPart.EXCLUSIONS).stream().map(Exclusion::id).collect(toSet());
    return exclusions.values().stream()
        .filter(each -> each.stands() && !had.contains(each.id()))
        .toList();
  }

  private List<OperatorChange> trailWith(Catalog catalog) {
    List<OperatorChange> own = catalog.get(CatalogPart.AUDIT);
    List<OperatorChange> merged =
        Stream.concat(own.stream(), trail.stream())
            .distinct()
            .sorted(Comparator.comparingLong(OperatorChange::timeMillis))
            .toList();
    Set<OperatorChange> had = Set.copyOf(own);
    // Proxies' clocks differ, so sorting alone could reorder a trail that lacks nothing.
    return had.containsAll(merged) || had.containsAll(OperatorChange.kept(merged))
        ? own
        : OperatorChange.kept(merged);
  }
}
