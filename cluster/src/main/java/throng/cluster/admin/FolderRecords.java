package throng.cluster.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import throng.cluster.folder.FolderResolver;
import throng.model.Catalog;
import throng.model.PartnerKey;
import throng.model.PrivacyRecords;
import throng.model.Revocations;
import throng.net.Settings;

/** What operators' folders know that no restore may undo. */
record FolderRecords(
    Revocations revocations, PrivacyRecords privacy, List<PartnerKey> revokedKeys) {
  static FolderRecords of(Catalog catalog) {
    return new FolderRecords(
        Revocations.of(catalog), PrivacyRecords.of(catalog), revokedIn(catalog).toList());
  }

  /** The signed ones count too, since the settings may be ahead of the cluster, or overwritten. */
  static List<Catalog> catalogsIn(Path dir) throws IOException {
    Set<Catalog> found = new LinkedHashSet<>();
    for (Map.Entry<Path, Settings> folder : FolderResolver.operators(dir).entrySet()) {
      SignedCatalogFile signed = new SignedCatalogFile(folder.getKey());
      found.add(folder.getValue().catalog());
      signed.read().map(StorageHeads::catalogIn).ifPresent(found::add);
      signed.readRival().map(StorageHeads::catalogIn).ifPresent(found::add);
    }
    return List.copyOf(found);
  }

  FolderRecords plus(Catalog catalog) {
    return new FolderRecords(
        revocations.plus(catalog),
        privacy.plus(catalog),
        Stream.concat(revokedKeys.stream(), revokedIn(catalog)).distinct().toList());
  }

  /** The catalog with these revocations in force, at the same version. */
  Catalog revokeIn(Catalog catalog) {
    CatalogDraft draft = CatalogDraft.after(revocations.applyTo(catalog));
    draft.revokeGivenUp(revokedKeys);
    return draft.build().withVersion(catalog.version());
  }

  private static Stream<PartnerKey> revokedIn(Catalog catalog) {
    return catalog.keys().stream().filter(PartnerKey::revoked);
  }
}
