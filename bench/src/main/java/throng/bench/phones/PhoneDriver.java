package throng.bench.phones;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import throng.city.Fix;
import throng.city.Simulation;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Epochs;

/** Carries a slice of the phones on one feed and one thread, at 8 bytes a phone. */
public final class PhoneDriver implements AutoCloseable {
  /** The clock is read, and the mover may sleep, once for this many reports or fewer. */
  private static final int MAX_BURST = 512;

  private static final int MIN_BURSTS_AN_EPOCH = 2000;

  /** An epoch whose verdicts have not all come. */
  private static final class Open {
    final long epoch;
    final FeedOutcome outcome = new FeedOutcome();
    int verdicts;

    Open(long epoch) {
      this.epoch = epoch;
    }
  }

  private final PhoneSlice slice;
  private final BiConsumer<Long, FeedOutcome> finished;
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final Fix fix = new Fix();
  private final Feed feed;
  private final Epochs epochs;
  private final long[] ids;

  /** Verdicts come in long runs of one epoch. */
  private @Nullable Open lastAnswered;

  /** Connects. {@code finished} hears of each epoch once all its reports have verdicts. */
  public PhoneDriver(Path feedFolder, PhoneSlice slice, BiConsumer<Long, FeedOutcome> finished)
      throws IOException {
    this.slice = slice;
    this.finished = finished;
    feed = Feed.connect(feedFolder, this::onVerdict);
    epochs = feed.parameters().epochs();
    ids = new long[slice.size()];
    Arrays.setAll(ids, i -> feed.phone(slice.name(i)));
  }

  /** Sends an epoch as fast as the cluster takes it, and lets the feed clock pass it. */
  public void replay(Simulation simulation, long epoch) {
    begin(epoch);
    send(simulation, epoch, 0, ids.length);
    feed.advanceTo(epoch + 1);
  }

  /** Sends each report of an epoch {@code shiftMillis} after it is due by the wall clock. */
  public void live(Simulation simulation, long epoch, long shiftMillis)
      throws InterruptedException {
    FeedOutcome outcome = begin(epoch);
    int burst = Math.min(MAX_BURST, 1 + ids.length / MIN_BURSTS_AN_EPOCH);
    for (int from = 0; from < ids.length; from += burst) {
      int to = Math.min(ids.length, from + burst);
      DriverClock.sleepUntil(
          simulation.dueMillis(slice.phone(to - 1), epochs, epoch) + shiftMillis);
      long due = simulation.dueMillis(slice.phone(from), epochs, epoch) + shiftMillis;
      outcome.lag.recordValueWithCount(Math.max(0, System.currentTimeMillis() - due), to - from);
      send(simulation, epoch, from, to);
    }
    feed.advanceTo(epoch + 1);
  }

  /** Waits for every verdict. */
  @Override
  public void close() {
    feed.close();
  }

  private FeedOutcome begin(long epoch) {
    Open next = new Open(epoch);
    open.put(epoch, next);
    feed.advanceTo(epoch);
    return next.outcome;
  }

  /** A report's tag is the time at which it was due. */
  private void send(Simulation simulation, long epoch, int from, int to) {
    for (int i = from; i < to; i++) {
      int phone = slice.phone(i);
      simulation.report(phone, epochs, epoch, fix);
      long due = simulation.dueMillis(phone, epochs, epoch);
      feed.send(due, ids[i], epoch, fix.latitude(), fix.longitude(), fix.speed(), fix.heading());
    }
  }

  private void onVerdict(long due, long epoch, Verdict verdict, long sent, long answered) {
    Open pending = lastAnswered;
    if (pending == null || pending.epoch != epoch) {
      pending = Objects.requireNonNull(open.get(epoch), "a verdict too many");
      lastAnswered = pending;
    }
    pending.outcome.record(verdict);
    if (verdict == Verdict.COUNTED) {
      pending.outcome.due.recordValue(due - epochs.startMillis(epoch));
      pending.outcome.acknowledged.recordValue(Math.max(0, answered - due));
    }
    if (++pending.verdicts == ids.length) {
      open.remove(epoch);
      lastAnswered = null;
      finished.accept(epoch, pending.outcome);
    }
  }
}
