package throng.bench.phones;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import throng.city.Arrivals;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.Verdict;
import throng.model.Epochs;

/**
 * Carries a slice of the phones on one feed and one thread, at 8 bytes a phone, or 16 if they are
 * rough. A report is <em>due</em> when it reaches the feed, and its outcome is of that epoch.
 */
public final class PhoneDriver implements AutoCloseable {
  /** An epoch whose verdicts have not all come. */
  private static final class Open {
    final long epoch;
    final FeedOutcome outcome = new FeedOutcome();
    int sent;

    /** The verdicts still to come, once {@link #sent} is added. Until then it is negative. */
    final AtomicInteger waiting = new AtomicInteger();

    Open(long epoch) {
      this.epoch = epoch;
    }
  }

  private final PhoneSlice slice;
  private final BiConsumer<Long, FeedOutcome> finished;
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final Feed feed;
  private final Epochs epochs;
  private final long[] ids;

  private @Nullable Traffic traffic;
  private long nextEpoch;

  /** Verdicts come in long runs of one epoch. */
  private @Nullable Open lastAnswered;

  /** Connects. {@code finished} hears of each epoch once all its reports have verdicts. */
  public PhoneDriver(
      Path feedFolder, FeedSource source, PhoneSlice slice, BiConsumer<Long, FeedOutcome> finished)
      throws IOException {
    this.slice = slice;
    this.finished = finished;
    feed = Feed.connect(feedFolder, slice.partOf(source), this::onVerdict);
    epochs = feed.parameters().epochs();
    ids = new long[slice.size()];
    Arrays.setAll(ids, i -> feed.phone(slice.name(i)));
  }

  /** Takes its reports from a simulation, beginning with an epoch. */
  public void start(SimulationSpec spec, long firstEpoch) {
    start(spec, firstEpoch, epochs);
  }

  /** The same, with phones that report once in each of some other epochs. */
  public void start(SimulationSpec spec, long firstEpoch, Epochs reports) {
    traffic = spec.traffic(slice, reports, reports.at(epochs.startMillis(firstEpoch)));
    nextEpoch = firstEpoch;
  }

  /** Sends the next epoch as fast as the cluster takes it, and lets the feed clock pass it. */
  public void replay() {
    Open epoch = begin();
    send(epoch, epochs.endMillis(epoch.epoch));
    end(epoch);
  }

  /** Sends each report of the next epoch {@code shiftMillis} after it is due by the wall clock. */
  public void live(long shiftMillis) throws InterruptedException {
    Open epoch = begin();
    long end = epochs.endMillis(epoch.epoch);
    for (long from = epochs.startMillis(epoch.epoch); from < end; from += Arrivals.STEP_MILLIS) {
      DriverClock.sleepUntil(from + Arrivals.STEP_MILLIS + shiftMillis);
      long lag = Math.max(0, System.currentTimeMillis() - from - shiftMillis);
      int before = epoch.sent;
      send(epoch, from + Arrivals.STEP_MILLIS);
      if (epoch.sent > before) {
        epoch.outcome.lag.recordValueWithCount(lag, epoch.sent - before);
      }
    }
    end(epoch);
  }

  /** Waits for every verdict. */
  @Override
  public void close() {
    feed.close();
  }

  private Open begin() {
    Open next = new Open(nextEpoch++);
    open.put(next.epoch, next);
    feed.advanceTo(next.epoch);
    return next;
  }

  /** A report's tag is the time at which it was due. */
  private void send(Open epoch, long untilMillis) {
    Objects.requireNonNull(traffic, "the driver was not started")
        .advanceTo(
            untilMillis,
            (index, due, fix, accuracy) -> {
              epoch.sent++;
              feed.sendAt(
                  due,
                  ids[index],
                  fix.timeMillis(),
                  fix.latitude(),
                  fix.longitude(),
                  fix.speed(),
                  fix.heading(),
                  accuracy);
            });
  }

  private void end(Open epoch) {
    feed.advanceTo(epoch.epoch + 1);
    await(epoch, epoch.sent);
  }

  private void onVerdict(long due, long epoch, Verdict verdict, long sent, long answered) {
    Open pending = lastAnswered;
    if (pending == null
        || due < epochs.startMillis(pending.epoch)
        || due >= epochs.endMillis(pending.epoch)) {
      pending = Objects.requireNonNull(open.get(epochs.at(due)), "a verdict too many");
      lastAnswered = pending;
    }
    pending.outcome.record(verdict, epoch, due - epochs.startMillis(pending.epoch));
    if (verdict == Verdict.COUNTED) {
      pending.outcome.acknowledged.recordValue(Math.max(0, answered - due));
    }
    await(pending, -1);
  }

  private void await(Open epoch, int moreVerdicts) {
    if (epoch.waiting.addAndGet(moreVerdicts) == 0) {
      open.remove(epoch.epoch);
      finished.accept(epoch.epoch, epoch.outcome);
    }
  }
}
