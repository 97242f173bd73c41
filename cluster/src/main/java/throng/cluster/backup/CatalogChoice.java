package throng.cluster.backup;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.StorageHeads;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Exclusion;
import throng.model.Manifest;
import throng.model.Parameters;
import throng.model.PrivacyRecords;
import throng.model.Revocations;
import throng.model.Signed;

/**
 * Chooses the catalog that a restored cluster goes on with, so that nothing is taken back and no
 * stored epoch changes.
 */
final class CatalogChoice {
  /** Earlier releases may have sealed by settings that they never published. */
  private static final int FIRST_PUBLISHED_RULES = 3;

  /** The newest of some epochs, and the catalog that was published with them. */
  private record History(Manifest newest, Catalog catalog) {}

  private final Catalog known;
  private final @Nullable Signed saved;
  private final StorageHeads storage;
  private final Parameters parameters;
  private final List<History> histories = new ArrayList<>();

  /** The folder's rival, if that is of the backup's history. */
  private final Optional<Signed> rival;

  /**
   * Takes the catalog in the operator's settings and the folder's rival to it, and the backup's
   * newest manifest and catalog.
   */
  CatalogChoice(
      Catalog known,
      Optional<Signed> rival,
      StorageHeads storage,
      Parameters parameters,
      Manifest backedUp,
      @Nullable Signed saved) {
    this.known = known;
    this.saved = saved;
    this.storage = storage;
    this.parameters = parameters;
    this.rival =
        rival
            .filter(each -> StorageHeads.catalogIn(each).protectsMoreThan(known))
            .filter(each -> saved == null || areOfOneHistory(each, saved, parameters));
    histories.add(
        new History(backedUp, saved == null ? known.asCreated() : StorageHeads.catalogIn(saved)));
    Optional<Catalog> live =
        storage.signedCatalog().map(StorageHeads::catalogIn).filter(each -> !wasGivenUp(each));
    Optional<Manifest> stored = storage.signedManifest().map(StorageHeads::manifestIn);
    if (live.isPresent() && stored.isPresent()) {
      histories.add(new History(stored.get(), live.get()));
    }
  }

  /**
   * The newest of the signed catalogs, but for those that an earlier restore gave up. Throws unless
   * the cluster will then have all that the others and the operator's settings have, and all that
   * any has revoked or excluded.
   */
  Optional<Signed> newest(List<Signed> signed) throws IOException {
    List<Signed> kept =
        Stream.concat(signed.stream(), rival.stream())
            .filter(each -> !wasGivenUp(StorageHeads.catalogIn(each)))
            .toList();
    List<Catalog> all = new ArrayList<>(kept.stream().map(StorageHeads::catalogIn).toList());
    if (!wasGivenUp(known)) {
      all.add(known);
    }
    all.sort(Comparator.comparingLong(Catalog::version));
    for (int i = 1; i < all.size(); i++) {
      // Two of one version may differ, and a later one still have all that either has.
      Catalog earlier = all.get(i - 1);
      if (all.stream().skip(i).noneMatch(later -> later.mayFollow(earlier, parameters))) {
        throw grownApart();
      }
    }
    // Any setting can be changed back, so only the audit trail shows that the newest has them all.
    if (saved != null
        && !all.isEmpty()
        && PrivacyRecords.of(StorageHeads.catalogIn(saved)).addTo(Iterables.getLast(all))) {
      throw grownApart();
    }
    Optional<Signed> newest = StorageHeads.newestCatalog(kept.stream());
    Optional<Catalog> chosen = newest.map(StorageHeads::catalogIn);
    boolean onlyInSettings =
        wasGivenUp(known)
            ? protectsMoreThan(chosen)
            : known.version() > chosen.map(Catalog::version).orElse(0L);
    if (onlyInSettings
        && storage.tips().values().stream().anyMatch(tip -> tip.catalogInUse() < known.version())) {
      throw new IOException(
          "this folder knows of later changes to nodes, keys or places than the backup or the"
              + " servers do. Copy every node's settings.json out of the cluster's folder again,"
              + " restart the nodes, and restore again. If those were never told of them, restore"
              + " from the cluster's folder, and then run 'throng status' from this one");
    }
    return newest;
  }

  private static IOException grownApart() {
    return new IOException(
        "nodes, keys, places or sources were changed after the cluster had lost its catalog, and a"
            + " restore would undo those changes or the backup's. Stop every node, empty each"
            + " one's data/, and restore from an operator's folder as it was before them");
  }

  /** Without a signed catalog, nodes go by their settings, in which any key may be good. */
  private boolean protectsMoreThan(Optional<Catalog> chosen) {
    Revocations revoked = Revocations.of(known);
    return chosen
        .map(known::protectsMoreThan)
        .orElse(
            !revoked.names().isEmpty()
                || !revoked.keys().isEmpty()
                || known.get(CatalogPart.EXCLUSIONS).stream().anyMatch(Exclusion::stands)
                || !known.get(CatalogPart.JSON_OPT_OUT).isEmpty());
  }

  private static boolean areOfOneHistory(Signed one, Signed other, Parameters parameters) {
    Catalog first = StorageHeads.catalogIn(one);
    Catalog second = StorageHeads.catalogIn(other);
    return first.mayFollow(second, parameters) || second.mayFollow(first, parameters);
  }

  /** Whether the backup's history went on without a catalog. */
  boolean wasGivenUp(Catalog catalog) {
    return altersEpochs(catalog)
        || rival
            .map(StorageHeads::catalogIn)
            .filter(live -> live.version() <= catalog.version())
            .filter(live -> live.protectsMoreThan(catalog))
            .isPresent();
  }

  private boolean altersEpochs(Catalog catalog) {
    return histories.stream()
        .anyMatch(
            history ->
                history.newest.rules(parameters).version() >= FIRST_PUBLISHED_RULES
                    && catalog.version() >= history.catalog.version()
                    && catalog.backdates(
                        history.catalog, parameters.epochs(), history.newest.epoch()));
  }
}
