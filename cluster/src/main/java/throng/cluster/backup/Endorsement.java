package throng.cluster.backup;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.cluster.admin.AdminClient;
import throng.cluster.admin.StorageHeads;
import throng.cluster.folder.ClusterFolder;
import throng.model.Catalog;
import throng.model.Manifest;
import throng.model.PublisherKeys;
import throng.model.Signed;
import throng.protocol.BackupProtocol.Tip;
import throng.proxy.catalog.CatalogDiff;

/**
 * The operator's word for manifests and catalogs that a retired key signed, and that the cluster's
 * folder can't vouch for. They may be from just before the rotation, or a thief's. So the operator
 * is shown what they say, and only then are they signed with the current key.
 */
final class Endorsement {
  private final AdminClient admin;

  /** Each in words. */
  private final Map<Signed, String> unproven = new LinkedHashMap<>();

  Endorsement(AdminClient admin) {
    this.admin = admin;
  }

  /** Whether all of a server's answer can be read, and some key of this cluster signed it. */
  static boolean isPossible(Tip tip, PublisherKeys keys) {
    return isPossible(tip.manifest(), keys, Manifest::decode)
        && isPossible(tip.catalog(), keys, Catalog::decode);
  }

  private static boolean isPossible(
      @Nullable Signed signed, PublisherKeys keys, Function<byte[], Object> decoder) {
    return signed == null || keys.accepts(signed) || keys.readRetired(signed, decoder).isPresent();
  }

  void addManifest(Signed signed, String holder) {
    long epoch = StorageHeads.manifestIn(signed).epoch();
    unproven.put(
        signed,
        "in %s, epochs up to %s".formatted(holder, admin.parameters().epochs().start(epoch + 1)));
  }

  void addCatalog(Signed signed, String holder) {
    String changes =
        CatalogDiff.describe(
            admin.parameters().epochs(), admin.knownCatalog(), StorageHeads.catalogIn(signed));
    // A forged name must not be able to rewrite the terminal.
    unproven.put(
        signed,
        admin.knownCatalog().equals(StorageHeads.catalogIn(signed))
            ? "in %s, the catalog that this folder's settings have".formatted(holder)
            : "in %s, a catalog that has %s"
                .formatted(holder, CharMatcher.javaIsoControl().replaceFrom(changes, '?')));
  }

  /**
   * Throws unless there is nothing to endorse, or the operator has named exactly this.
   *
   * @param distant the operator's folder whose catalog the cluster's folder has to be shown, if any
   */
  void require(String trusted, Optional<Path> distant) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    unproven
        .keySet()
        .forEach(each -> hasher.putInt(each.content().length).putBytes(each.content()));
    String fingerprint = hasher.hash().toString().substring(0, 32);
    if (!unproven.isEmpty() && !fingerprint.equals(trusted)) {
      throw new IOException(
          "a key that 'cert rotate' replaced has signed more than this folder knows of:\n  "
              + String.join("\n  ", unproven.values())
              + "\nNothing was changed. A thief with that key could have written this: if you don't recognize it, use"
              + " another backup, or empty the servers named."
              + (distant.isEmpty()
                  ? ""
                  : " After the @ below comes the path of the operator's folder, or of a copy of it.")
              + " If it is yours, restore again from the cluster's folder, with --trust "
              + new Trust(fingerprint, distant));
    }
  }

  boolean covers(Signed signed) {
    return unproven.containsKey(signed);
  }

  /** With the current key's signature, if it was added here. Call {@link #require} first. */
  Signed of(Signed signed) throws IOException {
    return covers(signed)
        ? ClusterFolder.open(admin.dir()).authority().endorse(signed.content())
        : signed;
  }
}
