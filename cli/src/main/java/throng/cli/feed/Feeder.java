package throng.cli.feed;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.cli.command.Inputs;
import throng.client.Feed;
import throng.client.Remains;
import throng.client.Verdict;
import throng.client.input.ReportField;
import throng.client.input.RowParser;
import throng.client.input.RowParser.Parsed;
import throng.cluster.ErrorMessages;
import throng.cluster.admin.ProgressThrottle;
import throng.model.ClockSource;
import throng.model.Epochs;

/** One run of {@code feed}. One thread sends the rows in order, and another writes the verdicts. */
final class Feeder {
  private static final int MAX_INVALID_SHOWN = 20;

  private final FeedOptions options;
  private final Totals totals;
  private final RowReader input;
  private final @Nullable Path file;
  private final Consumer<String> notes;
  private @Nullable VerdictFile verdicts;
  private @Nullable Future<?> writing;

  /**
   * Reads the header, so that the wrong file is refused before anything else is touched.
   *
   * @param file where the input can be read again; null for a stream
   */
  Feeder(
      InputStream in,
      @Nullable Path file,
      FeedOptions options,
      Totals totals,
      Consumer<String> notes)
      throws IOException {
    input = new RowReader(in, options);
    ReportCsv csv = input.csv;
    this.options = options;
    this.totals = totals;
    this.file = file;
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
  Losses run(Path folder, @Nullable VerdictFile out, SourceWatcher source)
      throws IOException, InterruptedException, TimeInDoubt {
    verdicts = out;
    writing = out == null ? null : inBackground("write-verdicts", () -> write(out));
    try (Feed feed = Feed.connect(folder, options.source(), this::answered)) {
      source.watch(feed);
      try {
        return send(feed);
      } catch (TimeInDoubt e) {
        // A stream was read to its end, so the last epoch that it sent is whole.
        if (file != null || e.safe.isEmpty()) {
          feed.abandon();
        }
        throw e;
      } catch (IOException | InterruptedException | RuntimeException | Error e) {
        feed.abandon();
        throw e;
      }
    } finally {
      if (out != null && writing != null) {
        out.end();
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

  private Losses send(Feed feed) throws IOException, InterruptedException, TimeInDoubt {
    options.apply(feed);
    Sending target = new Sending(feed);
    if (feed.parameters().clock() == ClockSource.WALL) {
      read(input, new Numbering(feed, target, Span.EMPTY, target::send), () -> {});
    } else {
      replay(feed, target);
    }
    return target.losses;
  }

  private void replay(Feed feed, Sending target)
      throws IOException, InterruptedException, TimeInDoubt {
    Survey.Stated stated = new Survey.Stated(options.from != null, options.to != null);
    Survey survey = new Survey(feed.parameters(), feed.rules(), stated, System.currentTimeMillis());
    Epochs epochs = feed.parameters().epochs();
    long clock = feed.clockEpoch();
    Replay replay = new Replay(epochs, feed::rules, clock, survey, Replay.WINDOW_ROWS, target);
    target.span = replay::span;
    try {
      if (file == null) {
        // A stream of a stated length is not known to be whole at a pause.
        Runnable onPause = options.rows == null ? replay::pause : () -> {};
        Consumer<Row> next = target.silences::read;
        read(input, new Numbering(feed, target, Span.EMPTY, next.andThen(replay::add)), onPause);
        replay.settleStream();
        spreadStrays(replay.span(), survey, target);
      } else {
        OrderCheck order = new OrderCheck(epochs, Replay.WINDOW_ROWS);
        long rows =
            input.survey(feed, List.of(survey::add, order::add, target.silences::read), notes);
        replay.settle();
        if (order.fails(replay, clock)) {
          throw new IllegalArgumentException(
              ("%s is too far out of time order, so nothing was sent. In a file of over %s rows,"
                      + " each must be less than %s rows out of place; sort it by time")
                  .formatted(file, Replay.WINDOW_ROWS, Replay.WINDOW_ROWS / 2));
        }
        spreadStrays(replay.span(), survey, target);
        Span span = replay.span();
        if (survey.rowsOutside(span) > 0) {
          target.silences.startOver(span);
          try (InputStream again = Inputs.open(file)) {
            new RowReader(again, options).survey(feed, List.of(target.silences::read), notes);
          }
          target.silences.allowForStrays();
        }
        // A thin ending's rows wait, since their verdicts depend on each other.
        Span kept = survey.endsThinly(span) ? new Span(span.first(), Long.MAX_VALUE) : span;
        Numbering numbering = new Numbering(feed, target, kept, replay::add);
        try (InputStream again = Inputs.open(file)) {
          if (read(new RowReader(again, options), numbering, () -> {}) != rows) {
            throw new IOException(
                file + " changed while it was read; feed it again once it is whole");
          }
        }
      }
      replay.finish();
      target.endEpoch();
    } catch (IOException | IllegalArgumentException | TimeInDoubt e) {
      replay.abandon();
      throw e;
    }
    if (target.silences.silent() >= feed.rules().k()) {
      notes.accept(
          ("%s phones were silent for longer than the carry between two of their rows, and count as"
                  + " missing meanwhile. Their clocks may be wrong, or the carry too short")
              .formatted(target.silences.silent()));
    }
    if (target.strays > 0) {
      Span span = replay.span();
      notes.accept(
          ("the recording runs from %s to %s. %s rows lie outside it, and are refused, since so few"
                  + " are taken for wrong clocks; --from and --to state other ends")
              .formatted(epochs.start(span.first()), epochs.start(span.last() + 1), target.strays));
    }
  }

  private static void spreadStrays(Span span, Survey survey, Sending target) {
    target.strayRows.spread(survey.rowsOutside(span), span);
  }

  private long read(RowReader reader, Numbering numbering, Runnable onPause)
      throws IOException, InterruptedException {
    Consumer<String> progress = ProgressThrottle.throttled(notes);
    long count =
        reader.read(
            numbering.feed::parsePhone,
            (rows, paused) -> {
              if (writing != null && writing.isDone()) {
                await(writing);
              }
              for (Parsed row : rows) {
                numbering.add(row);
              }
              if (!rows.isEmpty()) {
                progress.accept(numbering.rows + " rows read, " + totals.rows() + " answered");
              }
              if (paused) {
                onPause.run();
              }
            });
    totals.unused(reader.csv.unused());
    return count;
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
    private final Sending target;
    private final Span span;
    private final Consumer<Row> next;
    private final Epochs epochs;
    private long rows;
    private boolean outside;

    /** The span is empty unless it is known already. */
    Numbering(Feed feed, Sending target, Span span, Consumer<Row> next) {
      this.target = target;
      this.span = span;
      losses = target.losses;
      unsent = target.unsent;
      this.next = next;
      this.feed = feed;
      epochs = feed.parameters().epochs();
    }

    void add(Parsed row) {
      losses.noteRead(row);
      if (row instanceof RowParser.Valid valid) {
        valid(valid);
      } else if (row instanceof RowParser.Invalid invalid) {
        invalid(invalid);
      }
    }

    private void valid(RowParser.Valid valid) {
      long number = announce(valid.phone());
      long time = valid.report().timeMillis();
      long epoch = epochs.at(time);
      if (!options.wants(time)) {
        losses.noteUnwanted();
        unsent.addUnwanted(Math.max(options.millisBefore(time), options.millisAfter(time)));
        refuse(number, epoch, options.millisBefore(time) > 0 ? Verdict.LATE : Verdict.FUTURE);
        return;
      }
      Row row = Row.of(number, valid, feed);
      if (row != null && row.placed() && target.replay) {
        target.strayRows.read(epoch, row.latitude(), row.longitude());
        if (!span.isEmpty() && !span.contains(epoch)) {
          target.refuseStray(row, epoch < span.first() ? Verdict.LATE : Verdict.FUTURE);
          return;
        }
      }
      unsent.read(valid.phoneId(), epoch);
      if (row == null) {
        refuse(number, epoch, Verdict.INACCURATE);
        return;
      }
      if (row.placed()) {
        totals.noteMotion(valid.report());
        losses.notePlaced();
      } else if (row.hasPosition()) {
        noteOutside(row);
      }
      next.accept(row);
    }

    private void noteOutside(Row row) {
      if (feed.serves(row.longitude(), row.latitude())) {
        losses.noteSwapped(row);
        if (!outside) {
          notes.accept(
              "row " + row.number() + " is outside the service area; are lat and lon swapped?");
        }
      }
      outside = true;
    }

    private void invalid(RowParser.Invalid row) {
      long time = row.remains().timeMillis();
      if (time == Remains.NO_TIME || options.wants(time)) {
        unsent.add(row.remains(), target.span.get());
      } else {
        unsent.addUnwanted(Math.max(options.millisBefore(time), options.millisAfter(time)));
      }
      refuse(announce(row.phone()), Epochs.NONE, Verdict.INVALID);
      long invalid = totals.of(Verdict.INVALID);
      if (invalid <= MAX_INVALID_SHOWN) {
        notes.accept("line " + row.line() + " is invalid: " + row.cause());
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
    final StrayRows strayRows;
    final Silences silences;
    final boolean replay;
    Supplier<Span> span = () -> Span.EMPTY;

    /** How many rows lie outside the recording. */
    long strays;

    private final Feed feed;
    private long open = Epochs.NONE;

    Sending(Feed feed) {
      this.feed = feed;
      replay = feed.parameters().clock() == ClockSource.FEED;
      // Inside a recording, any row could have counted.
      losses = new Losses(replay ? 1 : feed.rules().k());
      unsent = new UnsentRows(replay, feed.parameters().epochs(), feed::noteInvalid);
      strayRows = new StrayRows(feed.parameters().epochMillis());
      silences =
          new Silences(
              feed.parameters().epochs(),
              feed.rules().carryMillis(),
              Silences.MAX_PHONES,
              feed::mark);
    }

    /** Says that the open epoch's rows have been sent. */
    void endEpoch() {
      if (open != Epochs.NONE) {
        silences.end(open, feed.rules().carryMillis());
      }
    }

    @Override
    public void advanceTo(long epoch) {
      if (epoch > open) {
        endEpoch();
        open = epoch;
      }
      feed.advanceTo(epoch);
      unsent.reach(epoch);
      for (StrayRows.Position missing : strayRows.missingFrom(epoch, span.get())) {
        if (missing.equals(StrayRows.Position.ANYWHERE)) {
          feed.noteInvalid();
        } else {
          feed.noteInvalid(missing.latitude(), missing.longitude());
        }
      }
    }

    @Override
    public void send(Row row) {
      silences.sent(row);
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
    public void stopped(TimeInDoubt doubt) {
      notes.accept(
          "time is in doubt, so the rest of the input is refused; feed it again with --to: "
              + doubt.getMessage());
    }

    @Override
    public void refuseStray(Row row, Verdict verdict) {
      strays++;
      losses.noteUnwanted();
      Feeder.this.refuse(row.number(), feed.parameters().epochs().at(row.timeMillis()), verdict);
    }

    @Override
    public void refuse(Row row, Verdict reason) {
      Verdict verdict = feed.hasOptedOut(row.phone()) ? Verdict.EXCLUDED : reason;
      losses.noteRefused(row, verdict);
      if (row.placed() && verdict != Verdict.EXCLUDED) {
        feed.noteInvalid(row.latitude(), row.longitude());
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
