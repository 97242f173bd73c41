package throng.client;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a list of opt-outs. Each line is a remark, or {@linkplain OptOutLine one name}.
 *
 * @param aliases the {@linkplain PhoneHash#listedAliases other hashes} of its names, and those of
 *     the other numbers that its lines may mean
 * @param kinds which names can be checked against it
 * @param whole whether it has the line {@link #END}, and no name after that
 */
record OptOutFile(PhoneSet phones, PhoneSet aliases, ListedKinds kinds, boolean whole) {
  static final String END = "# end";

  /** Says that any text can be checked against the list, whatever else it has. */
  private static final String ANY_TEXT = "# any text";

  /** So much text is hashed at a time, and no line may be longer. */
  private static final int BLOCK_BYTES = 1 << 18;

  private static final int BLOCKS_AT_ONCE = 8;

  /** With the separators of a spreadsheet's empty cells. */
  private static final CharMatcher BLANK =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B\u001A,;")).precomputed();

  /** What is appended to a file with no last line break, unless that is a remark or prose. */
  private static final Pattern JOINED_TO_END = Pattern.compile("(?i)# end(?!\\W*# | of )\\W*\\w.*");

  /** A column's title or footer, or a spreadsheet's line that states its separator. */
  private static final Pattern TITLE =
      Pattern.compile(
          "(?i)(phone|msisdn|imsi|imei|mobile|subscriber|device)s?([ _-]?(number|id)s?)?|(number|id|name)s?|sep=\\|?"
              + "|(total|count|rows)([:=]\\d{1,6})?|eof");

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
      boolean first = blocks.isEmpty() && pending.isEmpty();
      pending.add(ForkJoinTask.adapt(() -> new Block(text, hash, first)).fork());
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
    ListedKinds.Builder all = new ListedKinds.Builder(true);
    blocks.forEach(block -> all.addAll(block.kinds));
    ListedKinds kinds = all.build();
    if (kinds.hasNumber()) {
      refuseDoubtfulLines(blocks);
    }
    return new OptOutFile(
        new PhoneSet(blocks.stream().map(block -> block.phones).toList()),
        new PhoneSet(blocks.stream().map(block -> block.aliases).toList()),
        kinds,
        blocks.stream()
            .filter(block -> block.ended || block.phones.length + block.aliases.length > 0)
            .map(block -> block.whole)
            .reduce(false, (earlier, later) -> later));
  }

  /** Among numbers, Ada:3471234567 is more likely a number with a remark than an id. */
  private static void refuseDoubtfulLines(List<Block> blocks) {
    DoubtfulLines all = new DoubtfulLines();
    long before = 0;
    for (Block block : blocks) {
      all.addAll(block.doubtful, before);
      before += block.lines;
    }
    OptionalLong line = all.first();
    if (line.isPresent()) {
      throw new IllegalArgumentException(
          "line %s has a number and more; give the number alone%s"
              .formatted(line.getAsLong(), OptOutLine.QUOTE_IT));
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

  private record Hashes(LongStream.Builder phones, LongStream.Builder aliases) {}

  /** Some whole lines, up to the first with a fault. */
  private static final class Block {
    final long[] phones;
    final long[] aliases;
    final DoubtfulLines doubtful = new DoubtfulLines();
    final ListedKinds.Builder kinds;
    int lines;
    boolean ended;
    boolean whole;
    @Nullable String fault;

    Block(String text, PhoneHash hash, boolean first) {
      kinds = new ListedKinds.Builder(first);
      Hashes found = new Hashes(LongStream.builder(), LongStream.builder());
      text.lines()
          .takeWhile(line -> fault == null)
          .forEach(line -> take(BLANK.trimFrom(line), hash, found));
      doubtful.judge(hash.country);
      phones = found.phones.build().toArray();
      aliases = found.aliases.build().toArray();
    }

    private void take(String line, PhoneHash hash, Hashes found) {
      lines++;
      boolean quoted = isQuoted(line);
      String name = quoted ? line.substring(1, line.length() - 1).replace("\"\"", "\"") : line;
      if (Ascii.equalsIgnoreCase(name, END)) {
        whole = true;
        ended = true;
      } else if (Ascii.equalsIgnoreCase(name, ANY_TEXT)) {
        kinds.addAnyText();
      } else if (line.startsWith("# ") || CharMatcher.is('#').matchesAllOf(line)) {
        if (JOINED_TO_END.matcher(line).matches()) {
          fault = "has more after '# end'; put a line break between them";
        }
      } else if (!PhoneNames.isPlaceholder(name)) {
        // No report with a placeholder for its phone is ever sent.
        takeName(name, quoted, hash, found);
      }
    }

    private void takeName(String name, boolean quoted, PhoneHash hash, Hashes found) {
      long kind = NameKinds.of(name, hash.country);
      whole = false;
      if ((kind & NameKinds.TEXT) != 0 && TITLE.matcher(name).matches()) {
        // A phone that really has this name stays out all the same.
        found.aliases.add(hash.listed(name));
        return;
      }
      fault = OptOutLine.fault(name, kind, quoted, hash.country).orElse(null);
      if (fault != null) {
        return;
      }
      kinds.add(name, kind, hash.country);
      if (!quoted) {
        doubtful.add(lines, name, kind, hash.country);
      }
      long listed = hash.listed(name);
      found.phones.add(listed);
      hash.listedAliases(name, listed, found.aliases);
      Arrays.stream(hash.signalled(name)).forEach(found.aliases);
      if ((kind & NameKinds.ANY_NUMBER) != 0) {
        Arrays.stream(hash.national(name)).forEach(found.aliases);
        OptOutLine.shorterReadings(name, hash.country).stream()
            .mapToLong(hash::listed)
            .filter(shorter -> shorter != listed)
            .forEach(found.aliases);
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
