package throng.model;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.model.legacy.EpochCoverage;

/** What a {@link Manifest} says of its epoch as a whole, beside the blocks, in either version. */
public sealed interface EpochTotals {
  /** The estimator that this release names in its manifests, once an upgrade is finished. */
  int CURRENT_ESTIMATOR = 4;

  /** The estimator for a new epoch. An older gateway would take a later one for its own. */
  static int estimatorUnder(Catalog catalog) {
    int version = catalog.get(CatalogPart.CLUSTER_VERSION);
    return version >= Build.VERSION_8 ? CURRENT_ESTIMATOR : version >= Build.VERSION_7 ? 3 : 2;
  }

  Rules rules(Parameters parameters);

  ManifestParts parts();

  /** The version of the estimator that answers for the epoch; 0 for those of 0.4.0 and before. */
  default int estimator() {
    return parts().get(ManifestPart.ESTIMATOR).orElse(0);
  }

  /** Whether its estimator allows for a crowd's spilling over an outline, which takes more sums. */
  default boolean needsSpills() {
    return estimator() >= 2;
  }

  /** The rest object's weight, or 0 if there is none. */
  int restWeight();

  /** The rest object, on the epoch's grid. */
  @Nullable Rest restOn(Grid grid);

  /** Whether two epochs of one cluster were made under the same rules. */
  default boolean hasRulesOf(EpochTotals other) {
    return (this instanceof V2 these && other instanceof V2 those)
        ? these.rules.equals(those.rules)
        : (this instanceof V1 && other instanceof V1);
  }

  /** Where its count is whole; nothing for a gap, and before version 5. */
  default Optional<Completeness> completeness() {
    return completenessIn(parts());
  }

  private static Optional<Completeness> completenessIn(ManifestParts parts) {
    Optional<Completeness> stated = parts.get(ManifestPart.COMPLETENESS);
    stated = stated.isPresent() ? stated : parts.get(ManifestPart.BOUNDED_COMPLETENESS);
    return stated.isPresent() ? stated : parts.get(ManifestPart.DOUBTED_COMPLETENESS);
  }

  /** The coverage of the whole service area. */
  Coverage overall();

  /** Its share; NaN if that is unknown. */
  default double overallCoverage() {
    return overall().share();
  }

  /**
   * An epoch of release 0.3.0 or before, whose rules are those that the cluster was created with.
   *
   * @param wholeShards of {@code shards}, how many shards' worth of its reports were tallied
   * @param places in a slot's last epoch, that slot's counts
   */
  record V1(@Nullable Rest rest, int wholeShards, int shards, List<PlaceCount> places)
      implements EpochTotals {
    public V1 {
      places = List.copyOf(places);
    }

    @Override
    public Rules rules(Parameters parameters) {
      return parameters.versionOneRules();
    }

    @Override
    public ManifestParts parts() {
      return ManifestParts.NONE;
    }

    @Override
    public int restWeight() {
      return rest == null ? 0 : rest.weight();
    }

    @Override
    public @Nullable Rest restOn(Grid grid) {
      return rest;
    }

    @Override
    public Coverage overall() {
      return Coverage.unstated((double) wholeShards / shards);
    }
  }

  /**
   * An epoch that states its own rules.
   *
   * @param secretVersion which of the proxies' secrets drew its holdback
   * @param restWeight the phones that are in no region; its own is the whole service area
   * @param releasingTiles how many tiles have an object in the epoch's blocks
   */
  record V2(
      Rules rules,
      int secretVersion,
      int restWeight,
      int releasingTiles,
      EpochCoverage coverage,
      ManifestParts parts)
      implements EpochTotals {
    /** With no parts, as before version 5. */
    public V2(
        Rules rules,
        int secretVersion,
        int restWeight,
        int releasingTiles,
        EpochCoverage coverage) {
      this(rules, secretVersion, restWeight, releasingTiles, coverage, ManifestParts.NONE);
    }

    /** The totals of a new epoch that is no gap. */
    public static V2 of(
        Rules rules,
        int secretVersion,
        int restWeight,
        int releasingTiles,
        Completeness completeness) {
      return of(rules, secretVersion, restWeight, releasingTiles, ManifestParts.NONE)
          .stating(completeness);
    }

    /** Adds the completeness to totals that have none. */
    public V2 stating(Completeness completeness) {
      ManifestPart<Completeness> part =
          completeness.bounded() ? ManifestPart.BOUNDED_COMPLETENESS : ManifestPart.COMPLETENESS;
      if (completeness.hasDoubts()) {
        part = ManifestPart.DOUBTED_COMPLETENESS;
      }
      return of(rules, secretVersion, restWeight, releasingTiles, parts.with(part, completeness));
    }

    /** From version 5, all that is left of the earlier kind of coverage is the admitted share. */
    public static V2 of(
        Rules rules, int secretVersion, int restWeight, int releasingTiles, ManifestParts parts) {
      EpochCoverage admitted =
          completenessIn(parts)
              .map(stated -> new EpochCoverage(stated.admitted(), EpochCoverage.WHOLE, List.of()))
              .orElse(EpochCoverage.UNKNOWN);
      return new V2(rules, secretVersion, restWeight, releasingTiles, admitted, parts);
    }

    public <T> V2 with(ManifestPart<T> part, T value) {
      return new V2(
          rules, secretVersion, restWeight, releasingTiles, coverage, parts.with(part, value));
    }

    /** The totals of an epoch that no report reached. */
    public static V2 ofGap(Rules rules) {
      return of(rules, 0, 0, 0, ManifestParts.NONE);
    }

    @Override
    public Rules rules(Parameters parameters) {
      return rules;
    }

    @Override
    public @Nullable Rest restOn(Grid grid) {
      return restWeight == 0 ? null : new Rest(grid.extent(), restWeight);
    }

    @Override
    public Coverage overall() {
      return completeness()
          .map(Completeness::overall)
          .orElseGet(
              () -> Coverage.unstated(coverage.of(rules.holdback(), district -> 1, patch -> 1)));
    }
  }
}
