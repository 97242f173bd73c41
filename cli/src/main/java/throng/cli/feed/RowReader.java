package throng.cli.feed;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import throng.cli.feed.ReportCsv.Fields;
import throng.client.Feed;
import throng.client.input.RowParser;
import throng.client.input.RowParser.Parsed;
import throng.cluster.ErrorMessages;
import throng.cluster.admin.ProgressThrottle;

/**
 * One reading of a CSV. One thread splits it, a few parse its rows, and the caller gets them in
 * order.
 */
final class RowReader {
  private static final int PARSERS = 3;
  private static final int MAX_BATCHES = 16;
  private static final Future<List<Parsed>> END = CompletableFuture.completedFuture(List.of());

  /** An input that is silent for this long has paused. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** An input that only trickles counts as paused once this much time went to waiting for it. */
  private static final Duration TRICKLE = Duration.ofSeconds(10);

  /** Takes the next rows, which may be none, and hears whether the input has paused after them. */
  interface Handler {
    void take(List<Parsed> rows, boolean paused) throws IOException, InterruptedException;
  }

  final ReportCsv csv;

  private final FeedOptions options;
  private final RowParser parser;
  private final Batches<Fields> records = new Batches<>(this::parse);
  private final BlockingQueue<Future<List<Parsed>>> parsed = new ArrayBlockingQueue<>(MAX_BATCHES);
  private final ExecutorService parsers =
      Executors.newFixedThreadPool(PARSERS, new ThreadFactoryBuilder().setDaemon(true).build());
  private final CompletableFuture<ToLongFunction<String>> phoneIds = new CompletableFuture<>();

  /** Reads the header. */
  RowReader(InputStream in, FeedOptions options) throws IOException {
    this.options = options;
    parser = new RowParser(options.zone());
    csv = new ReportCsv(records.watch(Gzip.unpack(in)), options.choices());
  }

  /** Reads to the end, and gives the number of rows. Throws if the input is not whole. */
  @SuppressWarnings("ReferenceEquality") // END is a marker.
  long read(ToLongFunction<String> phoneId, Handler handler)
      throws IOException, InterruptedException {
    phoneIds.complete(phoneId);
    Future<?> splitting = Feeder.inBackground("split-rows", this::split);
    Stopwatch waited = Stopwatch.createUnstarted();
    long count = 0;
    while (true) {
      waited.start();
      Future<List<Parsed>> next = parsed.poll(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
      waited.stop();
      if (next == END) {
        Feeder.await(splitting);
        options.checkLength(count);
        return count;
      }
      boolean paused = next == null || waited.elapsed().compareTo(TRICKLE) > 0;
      List<Parsed> rows = next == null ? List.of() : Feeder.await(next);
      count += rows.size();
      handler.take(rows, paused);
      if (paused) {
        waited.reset();
      }
    }
  }

  /** Reads a whole file and sends nothing, so that any fault in it closes no epoch. */
  long survey(Feed feed, List<Consumer<Row>> readers, Consumer<String> notes)
      throws IOException, InterruptedException {
    Consumer<String> progress = ProgressThrottle.throttled(notes);
    return read(
        feed::parsePhone,
        (rows, paused) -> {
          for (Parsed row : rows) {
            if (row instanceof RowParser.Valid valid
                && options.wants(valid.report().timeMillis())) {
              Row sendable = Row.of(0, valid, feed);
              if (sendable != null) {
                readers.forEach(reader -> reader.accept(sendable));
              }
            }
          }
          progress.accept("checking the file before any row is sent");
        });
  }

  private void split() throws IOException {
    try {
      csv.split(records::add);
    } catch (UncheckedIOException e) {
      throw new IOException("the input is cut short or damaged: " + ErrorMessages.describe(e), e);
    } finally {
      records.handOver();
      parsers.shutdown();
      Uninterruptibles.putUninterruptibly(parsed, END);
    }
  }

  private void parse(List<Fields> rows) {
    Uninterruptibles.putUninterruptibly(
        parsed, phoneIds.thenApplyAsync(ids -> parser.parse(rows, ids), parsers));
  }
}
