package throng.gateway.partner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import throng.net.DurableFiles;

/**
 * The oldest file of an {@link AuditLog}, whose room is shared evenly among the keys. So a busy key
 * pushes out only its own lines.
 */
final class AuditArchive {
  /** The most that a line grows by when it comes to count others. */
  private static final int COUNT_BYTES = 32;

  /** A quote within a value is escaped, so only the field itself matches. */
  private static final Pattern KEY = Pattern.compile("\"key\":\"((?:[^\"\\\\]|\\\\.)*+)\"");

  private static final Pattern UNLOGGED =
      Pattern.compile("(?:\"unlogged\":(\\d+),)?(?=\"question\":\")");

  private interface LineReader {
    void read(String line) throws IOException;
  }

  private AuditArchive() {}

  /**
   * Moves a newer file's lines into the archive, and drops the oldest of each key that has over its
   * share. A key's last line always stays, and its first counts those that went.
   */
  static void absorb(Path archive, Path newer, long maxBytes) throws IOException {
    List<Path> files = List.of(archive, newer);
    Map<String, Long> left = new HashMap<>();
    read(files, line -> left.merge(key(line), line.length() + 1L, Long::sum));
    long share = share(left.values(), maxBytes) - COUNT_BYTES;
    Map<String, Long> gone = new HashMap<>();
    Path next = archive.resolveSibling("archive.tmp");
    try {
      try (Writer out = Files.newBufferedWriter(next, ISO_8859_1)) {
        read(
            files,
            line -> {
              long after = left.merge(key(line), -line.length() - 1L, Long::sum);
              if (after == 0 || after + line.length() < share) {
                Long before = gone.remove(key(line));
                out.append(before == null ? line : counting(line, before)).append('\n');
              } else {
                gone.merge(key(line), 1 + unlogged(line), Long::sum);
              }
            });
      }
      DurableFiles.sync(next);
      DurableFiles.move(next, archive);
      Files.delete(newer);
    } finally {
      Files.deleteIfExists(next);
    }
  }

  /** The most bytes for one key. What the quiet ones leave goes to the others. */
  private static long share(Collection<Long> sizes, long maxBytes) {
    long room = maxBytes;
    int keys = sizes.size();
    for (long size : sizes.stream().sorted().toList()) {
      if (size > room / keys) {
        return room / keys;
      }
      room -= size;
      keys--;
    }
    return maxBytes;
  }

  private static long unlogged(String line) {
    Matcher count = UNLOGGED.matcher(line);
    return count.find() && count.start(1) >= 0 ? Long.parseLong(count.group(1)) : 0;
  }

  private static String counting(String line, long more) {
    return UNLOGGED.matcher(line).replaceFirst("\"unlogged\":" + (unlogged(line) + more) + ",");
  }

  private static String key(String line) {
    Matcher key = KEY.matcher(line);
    return key.find() ? key.group(1) : "";
  }

  /** With a character for each byte, so that lines are measured and copied as they are. */
  private static void read(List<Path> files, LineReader reader) throws IOException {
    for (Path file : files) {
      try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
        for (String line = in.readLine(); line != null; line = in.readLine()) {
          reader.read(line);
        }
      }
    }
  }
}
