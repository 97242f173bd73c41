package throng.checker.load;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.Reading;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.RunClock;
import throng.checker.fault.FeedControl;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;
import throng.city.RoughPhones;
import throng.client.Verdict;
import throng.model.Epochs;

/** Gives one feed its reports as they arrive, and writes down every report and verdict. */
public final class PhoneLoad {
  /** Longer than the proxies keep a verdict, so a feed has by then given up with "unknown". */
  private static final Duration TIME_FOR_VERDICTS = Duration.ofSeconds(150);

  /** A tag is a tick, and then so many bits for the phone's place in the feed. */
  private static final int PHONE_BITS = 24;

  private static final int PHONE_MASK = (1 << PHONE_BITS) - 1;

  private static final long STEP_MILLIS = 5;
  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setNameFormat("phones-%d").setDaemon(true).build();

  private final FeedSpec lane;
  private final Traffic traffic;
  private final Reports reports;
  private final RunClock clock;
  private final Findings findings;
  private final Map<Long, ReportSheet> sheets = new ConcurrentHashMap<>();
  private final FeedRuns runs;
  private final Epochs epochs;
  private volatile LongConsumer onAcknowledged = epoch -> {};
  private volatile long newestAcknowledged = Epochs.NONE;
  private volatile long newestAnswered = Epochs.NONE;
  private volatile long sentUntilMillis;
  private volatile long lastEpoch = Long.MAX_VALUE;
  private CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);

  /** Connects, and sends nothing yet. */
  public PhoneLoad(
      FeedSpec lane,
      ReportSender.Opener opener,
      Traffic traffic,
      Epochs epochs,
      Reports reports,
      RunClock clock,
      Findings findings)
      throws IOException {
    this.lane = lane;
    this.traffic = traffic;
    this.reports = reports;
    this.clock = clock;
    this.findings = findings;
    this.epochs = epochs;
    runs = new FeedRuns(opener, this::hear);
    runs.startRun();
  }

  public FeedSpec lane() {
    return lane;
  }

  public FeedControl control() {
    return runs;
  }

  /** Starts sending, and tells a listener of each epoch's first acknowledgement. */
  public void start(long firstEpoch, LongConsumer listener) {
    onAcknowledged = listener;
    Runnable life =
        () -> {
          try (runs) {
            send(firstEpoch);
          }
        };
    sending = CompletableFuture.runAsync(life, task -> THREADS.newThread(task).start());
  }

  /** The newest epoch in which a report was counted, or was refused only for being sparse. */
  public long newestAnswered() {
    return newestAnswered;
  }

  /** Waits until the feed has been given all that was due by some time. It may be behind. */
  public void awaitSent(long millis) {
    while (sentUntilMillis < millis && !sending.isDone()) {
      clock.sleep(STEP_MILLIS);
    }
  }

  /** Sends nothing after this epoch, and then disconnects. */
  public void stopAfter(long epoch) {
    lastEpoch = epoch;
  }

  /** Waits for the last verdicts. */
  public void finish() {
    boolean finished =
        sending
            .thenApply(closed -> true)
            .completeOnTimeout(false, TIME_FOR_VERDICTS.toSeconds(), TimeUnit.SECONDS)
            .join();
    if (!finished) {
      findings.add(Promise.AVAILABLE, "%s never heard its last verdicts", lane.name());
    }
  }

  private void send(long firstTick) {
    List<Tick> arriving = new ArrayList<>();
    long next = firstTick;
    for (long now = clock.now(); epochs.at(now) <= lastEpoch; now = clock.now()) {
      for (; next <= epochs.at(now); next++) {
        arriving.add(new Tick(next));
      }
      for (Tick tick : arriving) {
        tick.sendUntil(now);
      }
      arriving.removeIf(Tick::done);
      sentUntilMillis = now;
      clock.sleep(STEP_MILLIS);
    }
  }

  /** The reports of one tick, in the order of their arrival. */
  private final class Tick {
    private final long tick;
    private final ReportSheet sheet;

    /** Milliseconds from the tick's start, and then the phone as in a tag. */
    private final long[] arrivals;

    private int next;

    Tick(long tick) {
      this.tick = tick;
      try {
        sheet = reports.newSheet(lane, tick);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      sheets.put(tick, sheet);
      LongStream.Builder due = LongStream.builder();
      for (int i = 0; i < lane.phones(); i++) {
        long arrival = traffic.arrivalMillis(lane.firstPhone() + i, tick);
        if (arrival != RoughPhones.NEVER) {
          due.add((arrival - epochs.startMillis(tick)) << PHONE_BITS | i);
        }
      }
      arrivals = due.build().sorted().toArray();
    }

    boolean done() {
      return next == arrivals.length;
    }

    void sendUntil(long millis) {
      for (; !done() && arrivals[next] >> PHONE_BITS <= millis - epochs.startMillis(tick); next++) {
        int index = (int) arrivals[next] & PHONE_MASK;
        int phone = lane.firstPhone() + index;
        Reading reading = traffic.reading(phone, tick);
        if (reading != null) {
          sheet.send(phone, reading, clock.now());
          sheet.wasDue(phone, epochs.startMillis(tick) + (arrivals[next] >> PHONE_BITS));
          if (!runs.offer(tick << PHONE_BITS | index, sheet, phone)) {
            sheet.loseUpstream(phone, epochs.at(sheet.sentMillis(phone)));
          }
        }
      }
    }
  }

  private void hear(long tag, long epoch, Verdict verdict) {
    ReportSheet sheet = sheets.get(tag >> PHONE_BITS);
    int phone = lane.firstPhone() + ((int) tag & PHONE_MASK);
    if (sheet == null || !sheet.sent(phone) || sheet.verdict(phone) != null) {
      findings.add(Promise.P3, "epoch %d: phone %d got a verdict too many", epoch, phone);
    } else {
      sheet.answer(phone, verdict, epoch, clock.now());
      if ((verdict == Verdict.COUNTED || verdict == Verdict.SPARSE) && epoch > newestAnswered) {
        newestAnswered = epoch;
      }
      if (verdict == Verdict.COUNTED && epoch > newestAcknowledged) {
        newestAcknowledged = epoch;
        onAcknowledged.accept(epoch);
      }
    }
  }
}
