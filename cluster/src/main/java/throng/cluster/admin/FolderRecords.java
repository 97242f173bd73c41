package throng.cluster.admin;

import java.util.List;
import java.util.stream.Stream;
import throng.model.Catalog;
import throng.model.PartnerKey;
import throng.model.PrivacyRecords;
import throng.model.Revocations;

/** What operators' folders know that no restore may undo. */
record FolderRecords(
    Revocations revocations, PrivacyRecords privacy, List<PartnerKey> revokedKeys) {
  static FolderRecords of(Catalog catalog) {
    return new FolderRecords(
        Revocations.of(catalog), PrivacyRecords.of(catalog), revokedIn(catalog).toList());
  }

  FolderRecords plus(Catalog catalog) {
    return new FolderRecords(
        revocations.plus(catalog),
        privacy.plus(catalog),
        Stream.concat(revokedKeys.stream(), revokedIn(catalog)).distinct().toList());
  }

  /** The catalog with these revocations in force, at the same version. */
  Catalog revokeIn(Catalog catalog) {
    CatalogDraft draft = CatalogDraft.after(revocations.applyWithNodesTo(catalog));
    draft.revokeGivenUp(revokedKeys);
    return draft.build().withVersion(catalog.version());
  }

  private static Stream<PartnerKey> revokedIn(Catalog catalog) {
    return catalog.keys().stream().filter(PartnerKey::revoked);
  }
}
