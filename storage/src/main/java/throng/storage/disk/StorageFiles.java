package throng.storage.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a server's files. A name says all that a restart needs to know of a finished span.
 *
 * <pre>
 * catalog              the newest signed catalog
 * DIGEST.places        a sheet of places that it names
 * notice               the newest signed notice
 * prepared             the last manifest that was about to be published
 * restoring            empty; there while a restore has not ended
 * SPAN.manifest-log    manifests as they arrive     then  SPAN.manifests
 * SPAN.block-log       blocks as they arrive        then  SPAN.PARTITION.segment
 * quarantine/N/        files of another history
 * </pre>
 */
public record StorageFiles(Path root) {
  /** The furthest span from 1970 that has a name. */
  public static final long MAX_SPAN = 999_999_999;

  private static final Pattern NAME =
      Pattern.compile("(-?\\d{1,9})\\.(?:(\\d{1,4})\\.segment|manifest-log|manifests|block-log)");

  /** A file that belongs to a span. Only a segment has a partition. */
  public record Entry(Path path, long span, int partition) {}

  public Path catalog() {
    return root.resolve("catalog");
  }

  public Path notice() {
    return root.resolve("notice");
  }

  public Path prepared() {
    return root.resolve("prepared");
  }

  public Path restoring() {
    return root.resolve("restoring");
  }

  /** Where a file is written before it takes its name. Only one is written at a time. */
  Path scratch() {
    return root.resolve("scratch");
  }

  Path quarantine() {
    return root.resolve("quarantine");
  }

  public Path manifestLog(long span) {
    return root.resolve(span + ".manifest-log");
  }

  public Path manifests(long span) {
    return root.resolve(span + ".manifests");
  }

  public Path blockLog(long span) {
    return root.resolve(span + ".block-log");
  }

  public Path segment(long span, int partition) {
    return root.resolve(span + "." + partition + ".segment");
  }

  /** Every name that the files of a span with these partitions can have. */
  public List<Path> filesOf(long span, Collection<Integer> partitions) {
    List<Path> names = new ArrayList<>(List.of(manifestLog(span), manifests(span), blockLog(span)));
    partitions.forEach(partition -> names.add(segment(span, partition)));
    return names;
  }

  /** What a file's name says, if it is that of a span's file. */
  static Optional<Entry> entry(Path path) {
    Matcher name = NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches()) {
      return Optional.empty();
    }
    int partition = name.group(2) == null ? 0 : Integer.parseInt(name.group(2));
    return Optional.of(new Entry(path, Long.parseLong(name.group(1)), partition));
  }

  /** The files of every span, oldest first. Other files are left alone. */
  public List<Entry> list() throws IOException {
    List<Entry> entries = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(root)) {
      for (Path path : files) {
        entry(path).ifPresent(entries::add);
      }
    }
    entries.sort(Comparator.comparingLong(Entry::span).thenComparing(Entry::path));
    return entries;
  }
}
