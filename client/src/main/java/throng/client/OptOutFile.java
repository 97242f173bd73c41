package throng.client;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a list of opt-outs. A line that may hold more than one name is a fault: taken for
 * a name it would match no phone, and nobody would notice.
 *
 * @param ended whether it has the line {@link #END}
 * @param whole whether no name comes after that
 */
record OptOutFile(PhoneSet phones, boolean ended, boolean whole) {
  static final String END = "# end";

  /** So much text is hashed at a time, and no line may be longer. */
  private static final int BLOCK_BYTES = 1 << 18;

  private static final int BLOCKS_AT_ONCE = 8;
  private static final CharMatcher BLANK =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B\u001A")).precomputed();
  private static final CharMatcher SEPARATOR = CharMatcher.anyOf(",;|\t\"").precomputed();
  private static final CharMatcher BINARY =
      CharMatcher.javaIsoControl().and(CharMatcher.isNot('\t')).precomputed();

  /** A column's title is no name, or an export that failed after it would pass for a list. */
  private static final Pattern TITLE =
      Pattern.compile(
          "(?i)(phone|msisdn|imsi|imei|mobile|subscriber|device)s?([ _-]?(number|id)s?)?");

  /** A remark after a name, or a long number and a space with more on its other side. */
  private static final Pattern SECOND_VALUE =
      Pattern.compile(" #|(?<![\\d ()+-])\\s+\\+?\\d{9}|\\d{9} |.\\s\\+\\d|-\\d\\d \\d{9}");

  /**
   * Throws an {@link IllegalArgumentException} for the first line that is no name.
   *
   * @param growing whether a last line with no line break may be cut short, and is to be left out
   */
  static OptOutFile read(InputStream in, PhoneHash hash, boolean growing, long maxNames)
      throws IOException {
    List<Block> blocks = new ArrayList<>();
    Deque<ForkJoinTask<Block>> pending = new ArrayDeque<>();
    byte[] bytes = new byte[BLOCK_BYTES];
    int kept = 0;
    boolean more = true;
    while (more) {
      int length = kept + in.readNBytes(bytes, kept, bytes.length - kept);
      more = length == bytes.length;
      int end = more || growing ? afterLastLine(bytes, length) : length;
      if (more && end == 0) {
        throw new IllegalArgumentException("it has a line of over 256 KiB; give one name a line");
      }
      String text = new String(bytes, 0, end, StandardCharsets.UTF_8);
      pending.add(ForkJoinTask.adapt(() -> new Block(text, hash)).fork());
      kept = length - end;
      System.arraycopy(bytes, end, bytes, 0, kept);
      while (pending.size() > (more ? BLOCKS_AT_ONCE : 0)) {
        addChecked(pending.remove().join(), blocks);
      }
      if (blocks.stream().mapToLong(block -> block.phones.length).sum() > maxNames) {
        throw new IllegalArgumentException(
            "it has over %s names; give this process 1 GB of heap for each ten million"
                .formatted(maxNames));
      }
    }
    return new OptOutFile(
        new PhoneSet(blocks.stream().map(block -> block.phones).toList()),
        blocks.stream().anyMatch(block -> block.ended),
        blocks.stream()
            .filter(block -> block.ended || block.phones.length > 0)
            .map(block -> block.whole)
            .reduce(false, (earlier, later) -> later));
  }

  /** The message goes to a log, so it does not quote the line. */
  private static void addChecked(Block block, List<Block> blocks) {
    blocks.add(block);
    if (block.fault != null) {
      long line = blocks.stream().mapToLong(each -> each.lines).sum();
      throw new IllegalArgumentException("line " + line + " " + block.fault);
    }
  }

  private static int afterLastLine(byte[] bytes, int length) {
    int afterReturn = 0;
    for (int end = length; end > 0; end--) {
      if (bytes[end - 1] == '\n') {
        return end;
      }
      afterReturn = Math.max(afterReturn, bytes[end - 1] == '\r' ? end : 0);
    }
    return afterReturn;
  }

  /** Some whole lines, up to the first with a fault. */
  private static final class Block {
    final long[] phones;
    int lines;
    boolean ended;
    boolean whole;
    @Nullable String fault;

    Block(String text, PhoneHash hash) {
      LongStream.Builder found = LongStream.builder();
      text.lines()
          .takeWhile(line -> fault == null)
          .forEach(
              line -> nameIn(BLANK.trimFrom(line)).ifPresent(name -> found.add(hash.of(name))));
      phones = found.build().toArray();
    }

    private Optional<String> nameIn(String line) {
      lines++;
      if (line.startsWith("# ") || CharMatcher.is('#').matchesAllOf(line)) {
        whole |= Ascii.equalsIgnoreCase(line, END);
        ended |= whole;
        return Optional.empty();
      }
      boolean quoted = isQuoted(line);
      String name = quoted ? line.substring(1, line.length() - 1).replace("\"\"", "\"") : line;
      // No report with a placeholder for its phone is ever sent.
      if (PhoneNames.isPlaceholder(name) || (lines == 1 && TITLE.matcher(name).matches())) {
        return Optional.empty();
      }
      whole = false;
      fault =
          BINARY.matchesAnyOf(name)
              ? "is not UTF-8 text; save it as UTF-8"
              : PhoneNames.problem(name).orElse(null);
      if (fault == null && !quoted && hasSeveralValues(name)) {
        fault = "seems to hold more than one name; give one a line, or put this one in quotes";
      }
      return fault == null ? Optional.of(name) : Optional.empty();
    }

    /** As one field of a CSV is. */
    private static boolean isQuoted(String line) {
      return line.length() > 1
          && line.startsWith("\"")
          && line.endsWith("\"")
          && !line.substring(1, line.length() - 1).replace("\"\"", "").contains("\"");
    }

    private static boolean hasSeveralValues(String line) {
      return SEPARATOR.matchesAnyOf(line)
          || (line.indexOf(' ') >= 0 && SECOND_VALUE.matcher(line).find());
    }
  }
}
