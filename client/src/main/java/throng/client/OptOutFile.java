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
import throng.client.ids.InvalidIdException;
import throng.client.ids.PhoneHash;

/**
 * One reading of a list of opt-outs. Each line is a remark, or one id of the cluster's kind.
 *
 * @param whole whether it has the line {@link #END}, and no id after that
 */
record OptOutFile(PhoneSet phones, boolean whole) {
  static final String END = "# end";

  /** So much text is hashed at a time, and no line may be longer. */
  private static final int BLOCK_BYTES = 1 << 18;

  private static final int BLOCKS_AT_ONCE = 8;

  /** With the separators of a spreadsheet's empty cells. */
  private static final CharMatcher BLANK =
      CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\u200B\u001A,;")).precomputed();

  /** What is appended to a file with no last line break, unless that is a remark or prose. */
  private static final Pattern JOINED_TO_END = Pattern.compile("(?i)# end(?!\\W*# | of )\\W*\\w.*");

  /** A column's title, or a spreadsheet's line that states its separator. */
  private static final Pattern TITLE =
      Pattern.compile(
          "(?i)(phone|msisdn|imsi|imei|uuid|mobile|subscriber|device)s?([ _-]?(number|id)s?)?"
              + "|(number|id|name)s?|sep=\\|?");

  /**
   * Throws an {@link IllegalArgumentException} for the first line that is no id.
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
        throw new IllegalArgumentException("it has a line of over 256 KiB; give one id a line");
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
    return new OptOutFile(
        new PhoneSet(blocks.stream().map(block -> block.phones).toList()),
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
          .forEach(line -> take(BLANK.trimFrom(line), hash, found));
      phones = found.build().toArray();
    }

    private void take(String line, PhoneHash hash, LongStream.Builder found) {
      lines++;
      String id =
          isQuoted(line) ? line.substring(1, line.length() - 1).replace("\"\"", "\"") : line;
      if (Ascii.equalsIgnoreCase(id, END)) {
        whole = true;
        ended = true;
      } else if (id.startsWith("# ") || CharMatcher.is('#').matchesAllOf(id)) {
        if (JOINED_TO_END.matcher(id).matches()) {
          fault = "has more after '# end'; put a line break between them";
        }
      } else if (!id.isBlank()) {
        whole = false;
        try {
          hash.listed(id, found);
        } catch (InvalidIdException e) {
          fault = TITLE.matcher(id).matches() ? null : e.getMessage();
        }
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
