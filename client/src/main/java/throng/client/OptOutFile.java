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
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a list of opt-outs. Each line is a remark, or {@linkplain OptOutLine one name}.
 *
 * @param kinds the {@link NameKinds} of all its names
 * @param whole whether it has the line {@link #END}, and no name after that
 */
record OptOutFile(PhoneSet phones, long kinds, boolean whole) {
  static final String END = "# end";

  /** So much text is hashed at a time, and no line may be longer. */
  private static final int BLOCK_BYTES = 1 << 18;

  private static final int BLOCKS_AT_ONCE = 8;

  /** With the separators of a spreadsheet's empty cells. */
  private static final CharMatcher BLANK =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B\u001A,;")).precomputed();

  /** What is appended to a file with no last line break, unless that is a remark or prose. */
  private static final Pattern JOINED_TO_END = Pattern.compile("(?i)# end(?!\\W*# | of )\\W*\\w.*");

  /** A column's title is no name, or an export that failed after it would pass for a list. */
  private static final Pattern TITLE =
      Pattern.compile(
          "(?i)(phone|msisdn|imsi|imei|mobile|subscriber|device)s?([ _-]?(number|id)s?)?");

  /**
   * Throws an {@link IllegalArgumentException} for the first line that is no name.
   *
   * @param growing whether a last line with no line break may be cut short, and is to be left out
   * @param progress is run after each part of the file
   */
  static OptOutFile read(
      InputStream in, PhoneHash hash, boolean growing, long maxNames, Runnable progress)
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
        progress.run();
      }
      if (blocks.stream().mapToLong(block -> block.phones.length).sum() > maxNames) {
        throw new IllegalArgumentException(
            "it has over %s names; give this process 1 GB of heap for each ten million"
                .formatted(maxNames));
      }
    }
    long kinds = blocks.stream().mapToLong(block -> block.kinds).reduce(0, (a, b) -> a | b);
    if ((kinds & NameKinds.ANY_NUMBER) != 0) {
      refuseNumbersInText(blocks);
    }
    return new OptOutFile(
        new PhoneSet(blocks.stream().map(block -> block.phones).toList()),
        kinds,
        blocks.stream()
            .filter(block -> block.ended || block.phones.length > 0)
            .map(block -> block.whole)
            .reduce(false, (earlier, later) -> later));
  }

  /** Among numbers, Ada:3471234567 is more likely a number with a remark than an id. */
  private static void refuseNumbersInText(List<Block> blocks) {
    long before = 0;
    for (Block block : blocks) {
      if (block.numberInText > 0) {
        throw new IllegalArgumentException(
            "line %s has a number and more; give the number alone. If reports have this very name, put it in double quotes"
                .formatted(before + block.numberInText));
      }
      before += block.lines;
    }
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
    long kinds;

    /** The first line that is a text with a number in it, and has no quotes; or 0. */
    int numberInText;

    boolean ended;
    boolean whole;
    @Nullable String fault;

    Block(String text, PhoneHash hash) {
      LongStream.Builder found = LongStream.builder();
      text.lines()
          .takeWhile(line -> fault == null)
          .forEach(line -> take(BLANK.trimFrom(line), hash, found));
      phones = found.build().toArray();
    }

    private void take(String line, PhoneHash hash, LongStream.Builder found) {
      lines++;
      boolean quoted = isQuoted(line);
      String name = quoted ? line.substring(1, line.length() - 1).replace("\"\"", "\"") : line;
      if (Ascii.equalsIgnoreCase(name, END)) {
        whole = true;
        ended = true;
      } else if (line.startsWith("# ") || CharMatcher.is('#').matchesAllOf(line)) {
        if (JOINED_TO_END.matcher(line).matches()) {
          fault = "has more after '# end'; put a line break between them";
        }
      } else if (!PhoneNames.isPlaceholder(name)
          && !(lines == 1 && TITLE.matcher(name).matches())) {
        // No report with a placeholder for its phone is ever sent.
        takeName(name, quoted, hash, found);
      }
    }

    private void takeName(String name, boolean quoted, PhoneHash hash, LongStream.Builder found) {
      long kind = NameKinds.of(name, hash.country);
      fault = OptOutLine.fault(name, kind, quoted, hash.country).orElse(null);
      whole = false;
      kinds |= kind;
      if (numberInText == 0
          && !quoted
          && kind == NameKinds.TEXT
          && !OptOutLine.numbersIn(name).isEmpty()) {
        numberInText = lines;
      }
      found.add(hash.listed(name));
      if (!Spellings.decoded(name).equals(name)) {
        found.add(hash.byFirstRules(name));
      }
    }

    /** As one field of a CSV is. */
    private static boolean isQuoted(String line) {
      return line.length() > 1
          && line.startsWith("\"")
          && line.endsWith("\"")
          && !line.substring(1, line.length() - 1).replace("\"\"", "").contains("\"");
    }
  }
}
