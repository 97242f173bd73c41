package throng.cluster.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import throng.cluster.admin.SignedCatalogFile;
import throng.model.Catalog;
import throng.model.LocalPaths;
import throng.model.PublisherKeys;
import throng.model.Signed;

/**
 * What an operator gives for an {@link Endorsement}, as {@code FINGERPRINT[@FOLDER]}.
 *
 * @param folder an operator's, which has later changes than the cluster's but no authority to sign
 *     them
 */
record Trust(String fingerprint, Optional<Path> folder) {
  static Trust parse(String text) {
    int at = text.indexOf('@');
    return at < 0
        ? new Trust(text, Optional.empty())
        : new Trust(text.substring(0, at), Optional.of(LocalPaths.parse(text.substring(at + 1))));
  }

  /** The signed catalog in the folder, if one is named. */
  Optional<Signed> catalog(PublisherKeys keys) throws IOException {
    if (folder.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new SignedCatalogFile(folder.get())
            .read()
            .filter(
                each -> keys.accepts(each) || keys.readRetired(each, Catalog::decode).isPresent())
            .orElseThrow(
                () ->
                    new IOException(
                        folder.get() + " has no file 'catalog' that this cluster signed")));
  }

  @Override
  public String toString() {
    return fingerprint + folder.map(path -> "@" + path).orElse("");
  }
}
