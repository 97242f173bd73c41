package throng.model;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The exclusions, opt-out lists, kinds of id and audit trails of some catalogs. Like {@link
 * Revocations}, these only add up, whichever catalog goes on after a restore or a recovery.
 *
 * @param exclusions by id
 * @param optOut the latest choice of a list, or of none
 * @param ids the latest choice of a kind of id
 */
public record PrivacyRecords(
    Map<Long, Exclusion> exclusions,
    Optional<OptOutChoice> optOut,
    Optional<IdKindChoice> ids,
    List<OperatorChange> trail) {
  private static final Comparator<OperatorChange> BY_TIME =
      Comparator.comparingLong(OperatorChange::timeMillis);

  public static PrivacyRecords of(Catalog catalog) {
    return new PrivacyRecords(Map.of(), Optional.empty(), Optional.empty(), List.of())
        .plus(catalog);
  }

  public PrivacyRecords plus(Catalog catalog) {
    Map<Long, Exclusion> all = new LinkedHashMap<>(exclusions);
    for (Exclusion each : catalog.get(CatalogPart.EXCLUSIONS)) {
      all.merge(each.id(), each, (known, shown) -> known.stands() ? shown : known);
    }
    Optional<OptOutChoice> latest =
        Stream.concat(OptOutChoice.of(catalog).stream(), optOut.stream())
            .max(Comparator.comparingLong(OptOutChoice::timeMillis));
    Optional<IdKindChoice> kind =
        Stream.concat(IdKindChoice.of(catalog).stream(), ids.stream())
            .max(Comparator.comparingLong(IdKindChoice::timeMillis));
    return new PrivacyRecords(ImmutableMap.copyOf(all), latest, kind, trailWith(catalog));
  }

  /**
   * The catalog with all of these that it lacks, at the same version. Closed epochs were made
   * without such an exclusion, so it begins anew, no sooner than {@code freeSlot}. Nobody is
   * counted until then.
   */
  public Catalog applyTo(Catalog catalog, long freeSlot) {
    Stream<Exclusion> renewed =
        lackedBy(catalog).stream()
            .map(each -> each.withSlots(Math.max(each.fromSlot(), freeSlot), Place.FOREVER));
    Catalog listed = withOptOut(catalog);
    return idsLackedBy(catalog)
        .map(choice -> choice.keptIn(listed))
        .orElse(listed)
        .with(
            CatalogPart.EXCLUSIONS,
            Stream.concat(catalog.get(CatalogPart.EXCLUSIONS).stream(), renewed).toList())
        .with(
            CatalogPart.COUNTS_FROM_SLOT,
            mustPause(catalog, freeSlot) ? freeSlot : catalog.get(CatalogPart.COUNTS_FROM_SLOT))
        .with(CatalogPart.AUDIT, trailWith(catalog));
  }

  private boolean mustPause(Catalog catalog, long freeSlot) {
    Set<String> excluded =
        catalog.get(CatalogPart.EXCLUSIONS).stream()
            .filter(each -> each.holdsIn(freeSlot - 1))
            .map(Exclusion::shape)
            .collect(toSet());
    boolean overdue =
        lackedBy(catalog).stream()
            .anyMatch(each -> each.fromSlot() < freeSlot && !excluded.contains(each.shape()));
    return overdue && RestoreNotes.countsFrom(catalog) < freeSlot;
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

  /** A kind of id that was stated after a catalog's own, and that the catalog has not seen. */
  public Optional<IdKindChoice> idsLackedBy(Catalog catalog) {
    return ids.filter(choice -> choice.isNewTo(catalog))
        .filter(choice -> isRecent(choice.lastChange(), catalog));
  }

  /** A choice from before all that a full trail holds may have been replaced without a trace. */
  private boolean isRecent(OperatorChange change, Catalog catalog) {
    return OperatorChange.newest(mergedWith(catalog)).contains(change);
  }

  private Catalog withOptOut(Catalog catalog) {
    return optOut
        .filter(choice -> !choice.applyTo(catalog).equals(catalog))
        .filter(choice -> isRecent(choice.lastChange(), catalog))
        .map(choice -> choice.applyTo(catalog))
        .orElse(catalog);
  }

  private List<OperatorChange> mergedWith(Catalog catalog) {
    return Stream.concat(catalog.get(CatalogPart.AUDIT).stream(), trail.stream())
        .distinct()
        .sorted(BY_TIME)
        .toList();
  }

  private List<OperatorChange> trailWith(Catalog catalog) {
    List<OperatorChange> own = catalog.get(CatalogPart.AUDIT);
    List<OperatorChange> merged = mergedWith(catalog);
    Set<OperatorChange> had = Set.copyOf(own);
    // Proxies' clocks differ, so sorting alone could reorder a trail that lacks nothing.
    return had.containsAll(merged) || had.containsAll(OperatorChange.kept(merged))
        ? own
        : OperatorChange.kept(merged);
  }
}
