package throng.cluster.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import throng.model.Catalog;
import throng.model.Parameters;
import throng.model.Signed;

/** Chooses the catalog that a restored cluster goes on with, so that nothing is taken back. */
final class CatalogChoice {
  private CatalogChoice() {}

  /**
   * The newest of the signed catalogs. Throws unless the cluster will then have all that any of
   * them has, or the operator's settings.
   */
  static Optional<Signed> newest(
      List<Signed> signed, Catalog known, StorageHeads storage, Parameters parameters)
      throws IOException {
    List<Catalog> all = new ArrayList<>(signed.stream().map(StorageHeads::catalogIn).toList());
    long newestSigned = all.stream().mapToLong(Catalog::version).max().orElse(0);
    all.add(known);
    all.sort(Comparator.comparingLong(Catalog::version));
    for (int i = 1; i < all.size(); i++) {
      if (!all.get(i).mayFollow(all.get(i - 1), parameters)) {
        throw new IOException(
            "nodes, keys or places were changed after the cluster had lost its catalog, and a"
                + " restore would undo those changes or the backup's. Stop every node, empty each"
                + " one's data/, and restore from an operator's folder as it was before them");
      }
    }
    if (known.version() > newestSigned
        && storage.tips().values().stream().anyMatch(tip -> tip.catalogInUse() < known.version())) {
      throw new IOException(
          "this folder knows of later changes to nodes, keys or places than the backup or the"
              + " servers do. Copy every node's settings.json out of the cluster's folder again,"
              + " restart the nodes, and restore again");
    }
    return StorageHeads.newestCatalog(signed.stream());
  }
}
