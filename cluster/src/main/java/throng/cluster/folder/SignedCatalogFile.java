package throng.cluster.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import throng.cluster.admin.AdminClient;
import throng.cluster.backup.StorageHeads;
import throng.model.Catalog;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Output;
import throng.model.Signed;
import throng.net.DurableFiles;

/**
 * The newest catalog that an operator has seen, with the proxies' signature. Storage takes no
 * other, so this is how a restore keeps the revocations that came after the backup.
 */
public final class SignedCatalogFile {
  private static final Format FORMAT = new Format("operator's signed catalog", "THOC", 1);

  private final Path folder;
  private final Path file;

  public SignedCatalogFile(Path operatorsFolder) {
    folder = operatorsFolder;
    file = folder.resolve("catalog");
  }

  /** Nothing if it is missing or damaged; a restore then goes by the settings. */
  public Optional<Signed> read() throws IOException {
    try {
      return Optional.of(FORMAT.read(Files.readAllBytes(file), Signed::read));
    } catch (NoSuchFileException | FormatException e) {
      return Optional.empty();
    }
  }

  /** Fetches the catalog from storage, if the operator knows of a newer one than is here. */
  public void refresh(AdminClient admin) throws IOException {
    long kept = read().map(SignedCatalogFile::version).orElse(Catalog.FIRST_VERSION);
    if (kept < admin.knownCatalog().version() && Files.isWritable(folder)) {
      Optional<Signed> newest = StorageHeads.ask(admin, admin.knownCatalog()).signedCatalog();
      if (newest.isPresent() && version(newest.get()) > kept) {
        Output out = new Output();
        newest.get().write(out);
        DurableFiles.write(file, FORMAT.wrap(out.toByteArray()));
      }
    }
  }

  private static long version(Signed signed) {
    return StorageHeads.catalogIn(signed).version();
  }
}
