package throng.cli.feed;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.FormulaEscaper;

/**
 * Writes verdicts in the order of the input, though they come in any order. Rows are {@linkplain
 * #expect announced} and {@linkplain #record answered} on any thread, while one runs {@link
 * #write}. A row is kept only until it and all before it are answered.
 */
final class VerdictFile implements Closeable {
  private static final int PAGE_ROWS = 4096;

  /** An epoch's verdicts come in a burst, and waking the writer for each would slow both sides. */
  private static final long POLL_MILLIS = 20;

  private static final class Page {
    final StringBuilder phones = new StringBuilder();
    final int[] phoneEnds = new int[PAGE_ROWS];
    final @Nullable Verdict[] verdicts = new Verdict[PAGE_ROWS];
    final long[] epochs = new long[PAGE_ROWS];
    final long[] sent = new long[PAGE_ROWS];
    final long[] answered = new long[PAGE_ROWS];
  }

  /** Rows of one page that can be written; {@code phones} is that page's text so far. */
  private record Stretch(Page page, String phones, int from, int to) {}

  private final Epochs epochs;
  private final CsvWriter csv;
  private final Map<Long, Page> pages = new HashMap<>();
  private long expected;
  private long taken;
  private boolean ended;
  private long namedEpoch = Epochs.NONE;
  private String epochName = "";

  VerdictFile(Writer out, Epochs epochs) {
    this.epochs = epochs;
    csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out);
  }

  /** Announces the next row. */
  synchronized void expect(String phone) {
    Page page = pages.computeIfAbsent(expected / PAGE_ROWS, number -> new Page());
    page.phoneEnds[(int) (expected++ % PAGE_ROWS)] = page.phones.append(phone).length();
  }

  synchronized void record(long row, long epoch, Verdict verdict, long sent, long answered) {
    Page page = Objects.requireNonNull(pages.get((row - 1) / PAGE_ROWS));
    int at = (int) ((row - 1) % PAGE_ROWS);
    page.verdicts[at] = verdict;
    page.epochs[at] = epoch;
    page.sent[at] = sent;
    page.answered[at] = answered;
  }

  /** Says that no more verdicts will come. */
  synchronized void end() {
    ended = true;
    notifyAll();
  }

  /** Writes rows as they are answered, until the {@link #end}. */
  void write() throws IOException {
    csv.writeRecord("row", "phone", "epoch", "verdict", "reason", "sent_ms", "answered_ms");
    long row = 0;
    for (Stretch stretch = next(); stretch != null; stretch = next()) {
      Page page = stretch.page;
      for (int at = stretch.from; at < stretch.to; at++) {
        Verdict verdict = Objects.requireNonNull(page.verdicts[at]);
        csv.writeRecord(
            Long.toString(++row),
            FormulaEscaper.asText(
                stretch.phones.substring(at == 0 ? 0 : page.phoneEnds[at - 1], page.phoneEnds[at])),
            name(page.epochs[at]),
            verdict.kind(),
            verdict.reason(),
            Long.toString(page.sent[at]),
            Long.toString(page.answered[at]));
      }
      csv.flush();
    }
  }

  private synchronized @Nullable Stretch next() throws InterruptedIOException {
    while (true) {
      Page page = pages.get(taken / PAGE_ROWS);
      int from = (int) (taken % PAGE_ROWS);
      int to = from;
      while (page != null && to < PAGE_ROWS && page.verdicts[to] != null) {
        to++;
      }
      if (page != null && to > from) {
        if (to == PAGE_ROWS) {
          pages.remove(taken / PAGE_ROWS);
        }
        taken += to - from;
        return new Stretch(page, page.phones.toString(), from, to);
      }
      if (ended) {
        return null;
      }
      try {
        wait(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for verdicts");
      }
    }
  }

  private String name(long epoch) {
    if (epoch != namedEpoch) {
      namedEpoch = epoch;
      epochName = epoch == Epochs.NONE ? "" : epochs.start(epoch).toString();
    }
    return epochName;
  }

  @Override
  public void close() throws IOException {
    csv.close();
  }
}
