package throng.protocol.sheets;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import throng.model.Catalog;
import throng.model.Digest;
import throng.model.PlaceSheet;
import throng.net.DurableFiles;

/** Sheets of places on a disk, each as {@code DIGEST.places}. Its methods block. */
public record SheetFolder(Path root) {
  private static final String SUFFIX = ".places";

  /** The two of a backup, which each have every sheet. */
  public static List<SheetFolder> ofBackup(Path backup) {
    return List.of(in(backup), new SheetFolder(backup.resolve("places-copy")));
  }

  /** That of a proxy's data or an operator's folder. */
  public static SheetFolder in(Path parent) {
    return new SheetFolder(parent.resolve("places"));
  }

  public Path file(Digest sheet) {
    return root.resolve("%016x%016x%s".formatted(sheet.high(), sheet.low(), SUFFIX));
  }

  /** Nothing if it is missing, damaged or can't be read. */
  public Optional<byte[]> read(Digest sheet) {
    try {
      return Optional.of(Files.readAllBytes(file(sheet)))
          .filter(bytes -> Digest.of(bytes).equals(sheet));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  public void write(byte[] bytes) throws IOException {
    DurableFiles.write(file(Digest.of(bytes)), bytes);
  }

  /** Those of a catalog's sheets that have no file. It reads none. */
  public List<Digest> lacking(Catalog catalog) {
    return catalog.keptSheets().sheets().stream()
        .map(PlaceSheet::digest)
        .filter(sheet -> !Files.exists(file(sheet)))
        .toList();
  }

  /** Deletes what was written before a time, in Unix milliseconds, and a catalog does not name. */
  public void prune(Catalog catalog, long before) throws IOException {
    Set<Path> named =
        catalog.sheets().stream().map(each -> file(each.digest())).collect(Collectors.toSet());
    for (Path file : Files.isDirectory(root) ? MoreFiles.listFiles(root) : List.<Path>of()) {
      if (!named.contains(file) && Files.getLastModifiedTime(file).toMillis() < before) {
        Files.delete(file);
      }
    }
  }
}
