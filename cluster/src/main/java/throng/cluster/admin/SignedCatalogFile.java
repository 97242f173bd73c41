package throng.cluster.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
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
  private final Path rivalFile;
  private volatile boolean rivalExpected;

  public SignedCatalogFile(Path operatorsFolder) {
    folder = operatorsFolder;
    file = folder.resolve("catalog");
    rivalFile = folder.resolve("catalog.rival");
  }

  /** Nothing if it is missing or damaged; a restore then goes by the settings. */
  public Optional<Signed> read() throws IOException {
    return read(file);
  }

  /**
   * The last catalog that protected more than this folder's, though its version was no higher.
   * Either a restore gave the folder's up, or the cluster had lost its disks, and only a backup can
   * tell.
   */
  public Optional<Signed> readRival() throws IOException {
    return read(rivalFile);
  }

  /** Has {@link #refresh} look for a {@link #readRival rival}. */
  public void expectRival() {
    rivalExpected = true;
  }

  /** Fetches the catalog from storage, if the operator knows of one that is not here. */
  public void refresh(AdminClient admin) throws IOException {
    Catalog known = admin.knownCatalog();
    if (Files.isWritable(folder)) {
      admin.sheets().keep(known);
    }
    long kept = read().map(SignedCatalogFile::version).orElse(Catalog.FIRST_VERSION);
    if ((kept < known.version() || rivalExpected) && Files.isWritable(folder)) {
      Optional<Signed> newest = StorageHeads.ask(admin, known).signedCatalog();
      // What is kept here is handed on, and a retired key may be a thief's.
      if (newest.isPresent()
          && !admin.endpoint().credentials().publisherKeys().isRetired(newest.get())) {
        Catalog stored = StorageHeads.catalogIn(newest.get());
        if (stored.version() <= known.version() && stored.protectsMoreThan(known)) {
          write(rivalFile, newest.get());
        } else if (stored.version() > kept) {
          write(file, newest.get());
        }
      }
    }
  }

  private static Optional<Signed> read(Path from) throws IOException {
    try {
      return Optional.of(FORMAT.read(Files.readAllBytes(from), Signed::read));
    } catch (NoSuchFileException | FormatException e) {
      return Optional.empty();
    }
  }

  private static void write(Path to, Signed catalog) throws IOException {
    Output out = new Output();
    catalog.write(out);
    DurableFiles.write(to, FORMAT.wrap(out.toByteArray()));
  }

  private static long version(Signed signed) {
    return StorageHeads.catalogIn(signed).version();
  }
}
