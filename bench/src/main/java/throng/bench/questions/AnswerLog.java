package throng.bench.questions;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import throng.bench.questions.QuestionMix.Question;
import throng.model.Json;

/**
 * Every measured answer, in a compressed temporary file. In the heap they would lengthen the
 * driver's pauses, which count as the gateway's time. Any thread may add; then {@link #finish} and
 * read.
 */
public final class AnswerLog implements AutoCloseable {
  /** With more than this waiting for the writer, whoever adds one writes it. */
  private static final int MAX_WAITING = 65_536;

  private static final int BUFFER_BYTES = 1 << 16;

  /** A question, the wall-clock time at which it was due, and the text of its answer. */
  record Entry(Question question, long dueMillis, boolean afterFault, String answer) {
    /** Samples take as many from each of these. */
    private List<?> group() {
      return List.of(question.kind(), afterFault);
    }
  }

  private final FileChannel file;
  private final GZIPOutputStream compressed;
  private final SequenceWriter entries;
  private final Multiset<List<?>> sizes = HashMultiset.create();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_WAITING),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private @Nullable IOException failure;

  public AnswerLog() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("throng-answers", ".gz"), READ, WRITE, DELETE_ON_CLOSE);
    compressed = new GZIPOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
    entries =
        Json.MAPPER
            .writer()
            .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValuesAsArray(compressed);
  }

  void add(Entry entry) {
    writer.execute(() -> write(entry));
  }

  private synchronized void write(Entry entry) {
    try {
      entries.write(entry);
      sizes.add(entry.group());
    } catch (IOException e) {
      failure = e;
    }
  }

  /** Waits until all that was added is in the file, and throws if anything is missing from it. */
  public void finish() throws IOException, InterruptedException {
    writer.shutdown();
    writer.awaitTermination(Long.MAX_VALUE, TimeUnit.SECONDS);
    if (failure != null) {
      throw new IOException("can't keep the answers in a temporary file: " + failure, failure);
    }
    entries.close();
    compressed.finish();
  }

  /**
   * Reads from the start, and ends any earlier reading. It gives at most so many answers of each
   * kind, evenly spread, and as many again from just after the fault.
   */
  Iterator<Entry> read(int mostOfAKind) throws IOException {
    MappingIterator<Entry> all =
        Json.MAPPER
            .readerFor(Entry.class)
            .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .without(JsonParser.Feature.AUTO_CLOSE_SOURCE)
            .readValues(
                new GZIPInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES));
    Multiset<List<?>> seen = HashMultiset.create();
    return Iterators.filter(
        all,
        entry -> {
          long before = seen.add(entry.group(), 1);
          int size = sizes.count(entry.group());
          return (before + 1) * mostOfAKind / size > before * mostOfAKind / size;
        });
  }

  @Override
  public void close() throws IOException {
    writer.shutdownNow();
    file.close();
  }
}
