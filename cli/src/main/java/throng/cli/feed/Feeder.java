package throng.cli.feed;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.cli.feed.ReportCsv.Fields;
import throng.client.Feed;
import throng.client.PositionUse;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.input.ReportField;
import throng.client.input.RowParser;
import throng.client.input.RowParser.Parsed;
import throng.client.wire.Rows;
import throng.cluster.ErrorMessages;
import throng.cluster.admin.ProgressThrottle;
import throng.model.ClockSource;
import throng.model.Epochs;

/**
 * One run of {@code feed}. One thread splits the CSV, a few parse its rows, one sends them in
 * order, and one writes the verdicts.
 */
final class Feeder {
  private static final int MAX_INVALID_SHOWN = 20;
  private static final int PARSERS = 3;
  private static final int MAX_BATCHES = 16;
  private static final Future<List<Parsed>> END = CompletableFuture.completedFuture(List.of());

  /** A stream that is silent for this long has paused. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** A stream that only trickles counts as paused once this much time went to waiting for it. */
  private static final Duration TRICKLE = Duration.ofSeconds(10);

  private final FeedOptions options;
  private final Totals totals;
  private final Batches<Fields> records = new Batches<>(this::parse);
  private final BlockingQueue<Future<List<Parsed>>> parsed = new ArrayBlockingQueue<>(MAX_BATCHES);
  private final ExecutorService parsers =
      Executors.newFixedThreadPool(PARSERS, new ThreadFactoryBuilder().setDaemon(true).build());
  private final CompletableFuture<Feed> connected = new CompletableFuture<>();
  private final ReportCsv csv;
  private final RowParser parser;
  private final boolean stream;
  private final Consumer<String> notes;
  private @Nullable VerdictFile verdicts;

  /**
   * Reads the header, so that the wrong file is refused before anything else is touched.
   *
   * @param stream whether the input may pause, unlike a file
   */
  Feeder(InputStream in, boolean stream, FeedOptions options, Totals totals, Consumer<String> notes)
      throws IOException {
    this.parser = new RowParser(options.zone());
    this.csv = new ReportCsv(records.watch(Gzip.unpack(in)), options.choices());
    this.options = options;
    this.totals = totals;
    this.stream = stream;
    this.notes = notes;
    if (csv.has(ReportField.SPEED) != csv.has(ReportField.HEADING)) {
      notes.accept("only one of speed and heading has a column, so every phone counts as still");
    }
    if (options.maxError != null && !csv.has(ReportField.ACCURACY)) {
      notes.accept("no column holds the accuracy, so --max-error refuses nothing");
    }
  }

  /**
   * Sends every row, and returns when each has its verdict. After an error the feed is abandoned,
   * which closes no epoch.
   */
  Losses run(Path folder, @Nullable VerdictFile file, SourceWatcher source)
      throws IOException, InterruptedException {
    verdicts = file;
    Future<?> writing = file == null ? null : inBackground("write-verdicts", () -> write(file));
    try (Feed feed = Feed.connect(folder, options.source(), this::answered)) {
      source.watch(feed);
      try {
        return send(feed, writing);
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        feed.abandon();
        throw e;
      }
    } finally {
      parsers.shutdown();
      if (file != null && writing != null) {
        file.end();
        await(writing);
      }
    }
  }

  static void write(VerdictFile file) throws IOException {
    try {
      file.write();
    } catch (IOException | UncheckedIOException e) {
      throw new IOException("can't write the verdicts: " + ErrorMessages.describe(e), e);
    }
  }

  private void split() throws IOException {
    try {
      csv.split(records::add);
    } catch (UncheckedIOException e) {
      throw new IOException("the input is cut short or damaged: " + ErrorMessages.describe(e), e);
    } finally {
      totals.unused(csv.unused());
      records.handOver();
      Uninterruptibles.putUninterruptibly(parsed, END);
    }
  }

  private void parse(List<Fields> rows) {
    Uninterruptibles.putUninterruptibly(
        parsed, connected.thenApplyAsync(feed -> parser.parse(rows, feed::phone), parsers));
  }

  private Losses send(Feed feed, @Nullable Future<?> writing)
      throws IOException, InterruptedException {
    options.apply(feed);
    connected.complete(feed);
    Future<?> splitting = inBackground("split-rows", this::split);
    Sending target = new Sending(feed);
    if (feed.parameters().clock() == ClockSource.WALL) {
      read(new Numbering(feed, target, target::send), () -> {}, writing);
      await(splitting);
      return target.losses;
    }
    Replay.Known known = new Replay.Known(options.from != null, options.to != null);
    Replay replay =
        new Replay(
            feed.parameters(),
            feed::rules,
            feed.clockEpoch(),
            System.currentTimeMillis(),
            Replay.Room.USUAL,
            known,
            target);
    try {
      read(new Numbering(feed, target, replay::add), replay::pause, writing);
      await(splitting);
    } catch (IOException | IllegalArgumentException e) {
      replay.abandon();
      throw e;
    }
    replay.finish();
    target.losses.noteReplayed(replay.crowdedTimes());
    if (target.unreached > 0 && options.to == null) {
      notes.accept(
          ("time did not follow %1$s rows, from %2$s on: %3$s, so their clocks may be fast. If their"
                  + " times are true, feed them again with --from %2$s and --to, the time at which they end")
              .formatted(
                  target.unreached,
                  Instant.ofEpochMilli(target.firstUnreachedMillis),
                  replay.hadTooManyPhones()
                      ? "the recording has too many phones to tell whether a crowd stops before them"
                      : "a crowd's names stop before them, or they are of too few phones or too far ahead"));
    } else if (replay.isUnproved()) {
      notes.accept(
          "no crowd is known to report from the recording's start to its end, so the end is taken"
              + " from the phones' clocks; --to states it");
    }
    return target.losses;
  }

  @SuppressWarnings("ReferenceEquality") // END is a marker.
  private void read(Numbering numbering, Runnable onPause, @Nullable Future<?> writing)
      throws IOException, InterruptedException {
    Consumer<String> progress = ProgressThrottle.throttled(notes);
    Stopwatch waited = Stopwatch.createUnstarted();
    while (true) {
      waited.start();
      Future<List<Parsed>> rows = parsed.poll(PAUSE.toMillis(), TimeUnit.MILLISECONDS);
      waited.stop();
      if (rows == END) {
        break;
      }
      if (writing != null && writing.isDone()) {
        await(writing);
      }
      if (rows != null) {
        await(rows).forEach(numbering::add);
        progress.accept(numbering.rows + " rows read, " + totals.rows() + " answered");
      }
      if (stream && (rows == null || waited.elapsed().compareTo(TRICKLE) > 0)) {
        onPause.run();
        waited.reset();
      }
    }
  }

  private void answered(long row, long epoch, Verdict verdict, long sent, long answered) {
    totals.add(verdict);
    if (verdicts != null) {
      verdicts.record(row, epoch, verdict, sent, answered);
    }
  }

  private void refuse(long row, long epoch, Verdict verdict) {
    long now = System.currentTimeMillis();
    answered(row, epoch, verdict, now, now);
  }

  /**
   * Numbers the rows, and refuses those that can't be sent before their times can move anything.
   */
  private final class Numbering {
    private final Feed feed;
    private final Losses losses;
    private final UnsentRows unsent;
    private final Consumer<Row> next;
    private final Epochs epochs;
    private final long fromMillis =
        options.from == null ? Long.MIN_VALUE : options.from.toEpochMilli();
    private final long toMillis = options.to == null ? Long.MAX_VALUE : options.to.toEpochMilli();
    private long rows;
    private boolean outside;

    Numbering(Feed feed, Sending target, Consumer<Row> next) {
      losses = target.losses;
      unsent = target.unsent;
      this.next = next;
      this.feed = feed;
      epochs = feed.parameters().epochs();
    }

    void add(Parsed row) {
      losses.noteRead(row);
      if (row instanceof RowParser.Valid valid) {
        valid(valid.report(), valid.phoneId());
      } else if (row instanceof RowParser.Invalid invalid) {
        invalid(invalid.phone(), invalid.line(), invalid.cause());
      }
    }

    private void valid(Report report, long phone) {
      long number = announce(report.phone());
      long time = report.timeMillis();
      long epoch = epochs.at(time);
      PositionUse use = feed.useOf(report.lat(), report.lon(), report.accuracy(), epoch);
      if (time < fromMillis || time >= toMillis) {
        losses.noteUnwanted();
        unsent.addUnwanted(time < fromMillis ? fromMillis - time : time - toMillis);
        refuse(number, epoch, time < fromMillis ? Verdict.LATE : Verdict.FUTURE);
        return;
      }
      unsent.read(epoch);
      if (feed.hasOptedOut(phone)) {
        // With no position it moves no time, and the feed still hears that its source is alive.
        next.accept(new Row(number, phone, time, false, Double.NaN, Rows.NOT_EVEN_ROUGHLY, 0, 0));
      } else if (use == PositionUse.NONE) {
        refuse(number, epoch, Verdict.INACCURATE);
      } else if (use == PositionUse.NO_FIX) {
        next.accept(new Row(number, phone, time, false, Double.NaN, Rows.NO_FIX, 0, 0));
      } else if (use == PositionUse.WITHHELD) {
        int rough = Rows.rough(report.lat(), report.lon());
        int remainder = Rows.remainder(report.lat(), report.lon());
        next.accept(new Row(number, phone, time, false, Double.NaN, rough, remainder, 0));
      } else {
        boolean placed = feed.serves(report.lat(), report.lon(), epoch);
        Row row =
            new Row(
                number,
                phone,
                time,
                placed,
                report.lat(),
                report.lon(),
                report.speed(),
                report.heading(),
                report.accuracy());
        if (placed) {
          totals.noteMotion(report);
          losses.notePlaced();
        } else {
          noteOutside(row);
        }
        next.accept(row);
      }
    }

    private void noteOutside(Row row) {
      if (feed.serves(row.longitude(), row.latitude())) {
        losses.noteSwapped(row);
        unsent.add();
        if (!outside) {
          notes.accept(
              "row " + row.number() + " is outside the service area; are lat and lon swapped?");
        }
      }
      outside = true;
    }

    private void invalid(String phone, long line, String cause) {
      unsent.add();
      refuse(announce(phone), Epochs.NONE, Verdict.INVALID);
      long invalid = totals.of(Verdict.INVALID);
      if (invalid <= MAX_INVALID_SHOWN) {
        notes.accept("line " + line + " is invalid: " + cause);
      } else if (invalid == MAX_INVALID_SHOWN + 1) {
        notes.accept("more lines are invalid; --verdicts lists every row");
      }
    }

    private long announce(String phone) {
      if (verdicts != null) {
        verdicts.expect(phone);
      }
      return ++rows;
    }
  }

  private final class Sending implements Replay.Target {
    final Losses losses;
    final UnsentRows unsent;

    /** How many rows were refused because time did not get to them. */
    long unreached;

    long firstUnreachedMillis = Long.MAX_VALUE;

    private final Feed feed;

    Sending(Feed feed) {
      this.feed = feed;
      losses = new Losses(feed.rules().k());
      unsent =
          new UnsentRows(
              feed.parameters().clock() == ClockSource.FEED,
              feed.parameters().epochMillis(),
              feed::noteInvalid);
    }

    @Override
    public void advanceTo(long epoch) {
      feed.advanceTo(epoch);
      unsent.reach(epoch);
    }

    @Override
    public void send(Row row) {
      if (row.hasPosition()) {
        Verdict untimely =
            feed.sendIfTimely(
                row.number(),
                row.phone(),
                row.timeMillis(),
                row.latitude(),
                row.longitude(),
                row.speed(),
                row.heading(),
                row.accuracy());
        if (untimely != null) {
          losses.noteRefused(row, untimely);
        }
      } else {
        feed.sendWithoutPosition(
            row.number(), row.phone(), row.timeMillis(), (int) row.longitude(), (int) row.speed());
      }
    }

    @Override
    public void refuse(Row row, Verdict reason) {
      Verdict verdict = feed.hasOptedOut(row.phone()) ? Verdict.EXCLUDED : reason;
      losses.noteRefused(row, verdict);
      if (row.placed() && verdict != Verdict.EXCLUDED) {
        feed.noteInvalid(row.latitude(), row.longitude());
      }
      if (verdict == Verdict.FUTURE || verdict == Verdict.SPARSE) {
        unreached++;
        firstUnreachedMillis = Math.min(firstUnreachedMillis, row.timeMillis());
      }
      Feeder.this.refuse(row.number(), feed.parameters().epochs().at(row.timeMillis()), verdict);
    }
  }

  interface Task {
    void run() throws IOException;
  }

  static Future<?> inBackground(String name, Task task) {
    Callable<Boolean> call =
        () -> {
          task.run();
          return true;
        };
    FutureTask<Boolean> future = new FutureTask<>(call);
    Thread thread = new Thread(future, name);
    thread.setDaemon(true);
    thread.start();
    return future;
  }

  static <T> T await(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }
}
