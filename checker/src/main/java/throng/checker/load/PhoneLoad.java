package throng.checker.load;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.checker.evidence.Reports;
import throng.checker.evidence.RunClock;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;
import throng.city.Fix;
import throng.city.Simulation;
import throng.client.Verdict;
import throng.model.Epochs;

/** One feed's phones. Each reports once an epoch, and every report and verdict is written down. */
public final class PhoneLoad {
  /** Longer than the proxies keep a verdict, so a feed has by then given up with "unknown". */
  private static final Duration TIME_FOR_VERDICTS = Duration.ofSeconds(150);

  /** The sender looks at the clock at least this often. */
  private static final int ROWS_PER_GLANCE = 256;

  private static final long SHORTEST_SLEEP_MILLIS = 5;
  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setNameFormat("phones-%d").setDaemon(true).build();

  private final FeedSpec lane;
  private final Simulation simulation;
  private final Reports reports;
  private final RunClock clock;
  private final Findings findings;
  private final Map<Long, ReportSheet> sheets = new ConcurrentHashMap<>();
  private final ReportSender sender;
  private final Epochs epochs;
  private volatile LongConsumer onAcknowledged = epoch -> {};
  private volatile long newestAcknowledged = Epochs.NONE;
  private volatile long newestAnswered = Epochs.NONE;
  private volatile long lastEpoch = Long.MAX_VALUE;
  private CompletableFuture<Void> sending = CompletableFuture.completedFuture(null);

  /** Connects, and sends nothing yet. */
  public PhoneLoad(
      FeedSpec lane,
      ReportSender.Opener opener,
      Simulation simulation,
      Epochs epochs,
      Reports reports,
      RunClock clock,
      Findings findings)
      throws IOException {
    this.lane = lane;
    this.simulation = simulation;
    this.reports = reports;
    this.clock = clock;
    this.findings = findings;
    this.epochs = epochs;
    sender = opener.open(this::hear);
  }

  /** Starts sending, and tells a listener of each epoch's first acknowledgement. */
  public void start(long firstEpoch, LongConsumer listener) {
    onAcknowledged = listener;
    Runnable life =
        () -> {
          try (sender) {
            send(firstEpoch);
          }
        };
    sending = CompletableFuture.runAsync(life, task -> THREADS.newThread(task).start());
  }

  /** The newest epoch in which a report was counted, or was refused only for being sparse. */
  public long newestAnswered() {
    return newestAnswered;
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

  private void send(long firstEpoch) {
    // A feed that was held up skips the epochs that it missed, as real phones would.
    for (long epoch = firstEpoch;
        epoch <= lastEpoch;
        epoch = Math.max(epoch + 1, epochs.at(clock.now()))) {
      try {
        ReportSheet sheet = reports.newSheet(lane, epoch);
        sheets.put(epoch, sheet);
        fill(sheet, epoch);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void fill(ReportSheet sheet, long epoch) {
    Fix fix = new Fix();
    long now = clock.now();
    for (int i = 0; i < lane.phones(); i++) {
      long due = epochs.startMillis(epoch) + epochs.lengthMillis() * i / lane.phones();
      if (due > now || i % ROWS_PER_GLANCE == 0) {
        now = clock.now();
      }
      if (due > now) {
        clock.sleep(Math.max(SHORTEST_SLEEP_MILLIS, due - now));
        now = clock.now();
      }
      int phone = lane.firstPhone() + i;
      simulation.report(phone, epochs, epoch, fix);
      sheet.send(phone, fix.longitude(), fix.latitude(), fix.speed(), fix.heading(), now);
      sender.send(sheet, epoch, phone);
    }
  }

  private void hear(int phone, long epoch, Verdict verdict) {
    ReportSheet sheet = sheets.get(epoch);
    if (sheet == null || !sheet.sent(phone) || sheet.verdict(phone) != null) {
      findings.add(Promise.P3, "epoch %d: phone %d got a verdict too many", epoch, phone);
    } else {
      sheet.answer(phone, verdict, clock.now());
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
