package throng.kafka;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import throng.client.Feed;
import throng.client.FeedSource;
import throng.client.FormerProxies;
import throng.client.Verdict;
import throng.client.VerdictListener;
import throng.client.input.RowParser;
import throng.kafka.format.RecordParser;
import throng.model.ClockSource;
import throng.net.node.ClientEndpoint;

/** One run of {@code feed --kafka}. The topic is the source, and its partitions are the parts. */
public final class KafkaFeed implements AutoCloseable {
  private static final long IDLE_MILLIS = 100;

  /** A start, or a recovery, gets so long before anything is said of it. */
  private static final long SETTLE_MILLIS = 5000;

  /** A report that waits longer can't be counted as soon as is promised. */
  private static final long MAX_LAG_MILLIS = 15_000;

  /** A verdict is overdue after two epochs and this long. */
  private static final long VERDICT_MILLIS = 10_000;

  private final TopicSettings settings;
  private final Consumer<String> notes;
  private final Closer resources = Closer.create();
  private final Stopwatch clock = Stopwatch.createStarted();
  private final Checkpoints checkpoints = new Checkpoints();
  private final Map<Verdict, LongAdder> verdicts =
      Maps.immutableEnumMap(Maps.toMap(List.of(Verdict.values()), verdict -> new LongAdder()));
  private final RateLimiter skipNotes = RateLimiter.create(FeedSink.LATER_NOTES_A_SECOND);
  private final ClientEndpoint endpoint;
  private final Feed feed;
  private final TopicWatch watch;
  private final GroupMember member;
  private final Rereader rereader;
  private final Set<String> toldProblems = new HashSet<>();
  private long troubledAt;
  private boolean found;
  private volatile boolean stopped;
  private int toldPartitions;
  private long toldSkipped;
  private volatile long toldAt;
  private long awaited;
  private volatile long awaitedSince;

  /** Hears of every record. Their tags count them from 1. */
  public interface Listener extends VerdictListener {
    /** Comes before the record's verdict, on the reading thread. */
    default void onRow(RowParser.Parsed row) {}
  }

  /** Opens a feed's folder and checks the settings. It waits for neither Kafka nor the proxies. */
  public KafkaFeed(
      Path folder,
      TopicSettings settings,
      String source,
      RecordParser parser,
      Listener listener,
      Consumer<String> notes)
      throws IOException {
    this.settings = settings;
    this.notes = notes;
    settings.cautions().forEach(notes);
    try {
      ClientEndpoint opened = ClientEndpoint.open(folder);
      resources.register(opened::close);
      endpoint = opened;
      Preconditions.checkArgument(
          endpoint.settings().parameters().clock() == ClockSource.WALL,
          "--kafka reads a live topic, and this cluster replays recordings (--clock feed)");
      Listener counting = new Counting(listener);
      feed =
          new Feed(
              new SecureRandom().nextInt(),
              FeedSource.named(source).shared(),
              endpoint.settings(),
              FormerProxies.of(folder, endpoint.settings()),
              endpoint.credentials().phoneKey(),
              endpoint.loop(),
              endpoint.network(),
              counting);
      // Members of two clusters in one group would each get half of the partitions.
      String group = "throng-" + source + "-" + endpoint.credentials().authorityId();
      KafkaConsumer<byte[], byte[]> consumer = settings.open(settings.consumer(group));
      resources.register(() -> consumer.close(CloseOptions.timeout(Duration.ofSeconds(1))));
      Admin admin = settings.openAdmin();
      resources.register(() -> admin.close(Duration.ZERO));
      watch = resources.register(new TopicWatch(settings, admin, this::elapsedMillis));
      KafkaConsumer<byte[], byte[]> probing = settings.open(settings.probe());
      resources.register(() -> probing.close(CloseOptions.timeout(Duration.ZERO)));
      KafkaConsumer<byte[], byte[]> rereading = settings.open(settings.rereading());
      resources.register(() -> rereading.close(CloseOptions.timeout(Duration.ZERO)));
      FeedSink sink = new FeedSink(feed, parser, counting, notes);
      rereader = new Rereader(rereading, sink, sink, checkpoints, this::elapsedMillis);
      member =
          new GroupMember(
              consumer,
              new LogProbe(probing),
              settings.topic(),
              sink,
              checkpoints,
              watch::ends,
              this::elapsedMillis);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** To be set up before {@link #run}, and not to send with. */
  public Feed feed() {
    return feed;
  }

  /**
   * Serves {@code /healthz} and {@code /metrics}, and returns their URL. Port 0 is any free one.
   */
  public String serve(HostAndPort address) throws IOException {
    return new Monitoring(member::status, this::problems, feed, verdicts).serve(endpoint, address);
  }

  /** How many records were passed over, as damaged or too old to count. */
  public long skipped() {
    return member.status().skipped();
  }

  /**
   * Reads until {@link #stop}. Then it hands its partitions over, waits for verdicts, and commits.
   */
  public void run() throws IOException, InterruptedException {
    try {
      stepWhile(() -> !stopped, Long.MAX_VALUE);
      finish();
    } catch (KafkaException e) {
      throw new IOException("can't read the topic: " + KafkaErrors.describe(e), e);
    }
  }

  /** Any thread may call this. */
  public void stop() {
    stopped = true;
  }

  private void finish() throws InterruptedException {
    member.retire();
    CompletableFuture<Void> finished = feed.finish();
    stepWhile(() -> !finished.isDone() && inTouch(), overdueMillis());
    member.commitLast();
  }

  private void stepWhile(BooleanSupplier going, long mostMillis) throws InterruptedException {
    long start = elapsedMillis();
    while (going.getAsBoolean() && elapsedMillis() - start < mostMillis) {
      if (!found() || !member.step()) {
        Thread.sleep(IDLE_MILLIS);
      }
      member.lend(rereader);
      if (elapsedMillis() - toldAt >= IDLE_MILLIS) {
        toldAt = elapsedMillis();
        tellChanges();
      }
    }
  }

  private boolean found() {
    if (!found && watch.found()) {
      found = true;
      feed.parts().nameLog(watch.logName());
    }
    return found;
  }

  private long overdueMillis() {
    return 2 * feed.parameters().epochMillis() + VERDICT_MILLIS;
  }

  private boolean inTouch() {
    return feed.parts().oldestUsefulMillis().isPresent();
  }

  private List<String> problems() {
    List<String> problems = new ArrayList<>();
    watch.problem().ifPresent(problems::add);
    if (!inTouch()) {
      problems.add("the proxies don't answer, so nothing is read; see 'throng status'");
    } else if (toldAt - awaitedSince > overdueMillis()) {
      problems.add("reports get no verdicts; see 'throng status'");
    } else if (problems.isEmpty() && member.status().joiningMillis() > MAX_LAG_MILLIS) {
      problems.add(
          "this member can't join its group, so nothing is read; check the brokers that keep '__consumer_offsets'");
    } else if (member.status().blocked() && member.status().lagMillis() > MAX_LAG_MILLIS) {
      problems.add(
          "a producer's open transaction holds records back; have it commit, or lower its 'transaction.timeout.ms'");
    } else if (problems.isEmpty() && member.status().lagMillis() > MAX_LAG_MILLIS) {
      problems.add(
          "this member is over "
              + MAX_LAG_MILLIS / 1000
              + " s behind; add members, or see whether 'throng status' shows an overload");
    }
    return problems;
  }

  private void tellChanges() {
    if (awaited == 0 || awaited != checkpoints.awaited()) {
      awaited = checkpoints.awaited();
      awaitedSince = toldAt;
    }
    List<String> problems = elapsedMillis() < SETTLE_MILLIS ? List.of() : problems();
    problems.stream().filter(toldProblems::add).forEach(notes);
    troubledAt = problems.isEmpty() ? troubledAt : toldAt;
    if (!toldProblems.isEmpty() && toldAt - troubledAt > SETTLE_MILLIS) {
      toldProblems.clear();
      notes.accept("healthy again");
    }
    if (skipped() > toldSkipped && skipNotes.tryAcquire()) {
      toldSkipped = skipped();
      notes.accept(
          "skipped " + toldSkipped + " records so far, which were too old to count, or damaged");
    }
    if (member.status().partitions() != toldPartitions) {
      toldPartitions = member.status().partitions();
      notes.accept(
          "reading %d of the %d partitions of %s"
              .formatted(
                  toldPartitions,
                  Math.max(toldPartitions, watch.ends().offsets().size()),
                  settings.topic()));
    }
  }

  private long elapsedMillis() {
    return clock.elapsed(TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private final class Counting implements Listener {
    private final Listener next;

    Counting(Listener next) {
      this.next = next;
    }

    @Override
    public void onRow(RowParser.Parsed row) {
      next.onRow(row);
    }

    @Override
    public void onVerdict(long row, long epoch, Verdict verdict, long sent, long answered) {
      next.onVerdict(row, epoch, verdict, sent, answered);
      Objects.requireNonNull(verdicts.get(verdict)).increment();
      if (verdict == Verdict.OVERLOADED
          || verdict == Verdict.UNAVAILABLE
          || verdict == Verdict.UNKNOWN) {
        checkpoints.lost(row);
      }
      checkpoints.answered(row);
    }
  }
}
