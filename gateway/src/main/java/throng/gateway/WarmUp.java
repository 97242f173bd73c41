package throng.gateway;

import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;
import throng.gateway.partner.Partners;
import throng.gateway.read.EpochSnapshot;
import throng.gateway.read.ManifestFollower;
import throng.gateway.read.SnapshotCache;
import throng.gateway.read.StorageReaders;
import throng.gateway.read.StoredRange;
import throng.index.geometry.ReferenceFrame;
import throng.index.zones.TimeZones;
import throng.model.Partitions;
import throng.model.PartnerKey;
import throng.model.Place;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.loop.Loop;

/**
 * Has a gateway that has just started answer made-up questions before it says that it is ready.
 * They get its code compiled and the last hour fetched; until then a count costs several times as
 * much, and full load would put it seconds behind. Partners are answered meanwhile, and their
 * questions take the place of the short made-up ones. The long ones fetch the last week's
 * summaries, and warm every storage server. The last ones learn from earlier days, and a {@link
 * PastSweep} then reads the rest of those.
 *
 * <p>A gateway of an empty cluster does the same after the first data, and is ready before that. A
 * country's first rehearses on a {@link MadeUpTown}, since its load comes while cold proxies need
 * the cores. {@code journal/cold-gateway.md} has the measurements.
 */
public final class WarmUp {
  public static final long MAX_MILLIS = 30_000;

  private static final int MAX_QUESTIONS = 5000;

  /** A small city's counts are cheap even when cold, and its gateway should start at once. */
  private static final int OBJECTS_PER_QUESTION = 20;

  /** One area is learned for so many short questions. */
  private static final int SHORT_PER_LEARNED = 5;

  private static final int LONG_QUESTIONS = 32;
  private static final int MAX_PLACES = 32;
  private static final int LONG_HOURS = 8 * 24;

  private static final long WAIT_MILLIS = 20;
  private static final long LOOK_MILLIS = 1000;

  /** By then an epoch is whole, and proxies that share the machine are warm themselves. */
  static final long AFTER_FIRST_DATA_MILLIS = 60_000;

  /** Nothing waits for that warm-up, so it rests between questions and leaves the cores free. */
  private static final long UNHURRIED_MILLIS = 300_000;

  private static final int REST_TIMES_WORK = 15;

  /** No secret has this hash. */
  private static final PartnerKey KEY = new PartnerKey("rehearsal", "", 1e9, 1e9, false);

  private final Loop loop;

  private final StorageReaders readers;
  private final Partners partners;
  private final CountRoute route;

  /** The same, with forecasts that go by earlier days. */
  private final CountRoute learning;

  private final PastSweep sweep;
  private long admittedBefore;
  private long untilMillis = Long.MAX_VALUE;
  private boolean startedEmpty;
  private boolean inTown;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  public WarmUp(
      Loop loop,
      StorageReaders readers,
      Partners partners,
      CountRoute route,
      CountRoute learning,
      PastSweep sweep) {
    this.sweep = sweep;
    this.loop = loop;

    this.readers = readers;
    this.partners = partners;
    this.route = route;
    this.learning = learning;
  }

  /** Starts once storage is heard. When a short question fails, it is over. */
  public void start() {
    if (ended.isDone()) {
      return;
    }
    if (!readers.follower().majority().everHeard()) {
      loop.schedule(WAIT_MILLIS, this::start);
    } else if (readers.follower().range().isEmpty()) {
      if (!startedEmpty && readers.follower().frame().rules().bounds().coversACountry()) {
        rehearseWithoutData();
      }
      startedEmpty = true;
      loop.schedule(LOOK_MILLIS, this::start);
    } else if (startedEmpty) {
      loop.schedule(AFTER_FIRST_DATA_MILLIS, this::rehearse);
    } else {
      rehearse();
    }
  }

  private void rehearseWithoutData() {
    ReferenceFrame frame = readers.follower().frame();
    TimeZones zones = TimeZones.of(readers.follower().catalog());
    long span = Math.floorDiv(frame.epochs().at(loop.wallMillis()), frame.epochsPerSpan());
    long until = loop.elapsedMillis() + MAX_MILLIS;
    inTown = true;
    loop.when(
        loop.offload(() -> new MadeUpTown(frame, zones, span)),
        town -> nextInTown(town, MAX_QUESTIONS, until),
        this::leaveTown);
  }

  /** It ends with the first data, since partners' own questions then need the cores. */
  private void nextInTown(MadeUpTown town, int left, long until) {
    inTown =
        left > 0
            && !ended.isDone()
            && loop.elapsedMillis() <= until
            && readers.follower().range().isEmpty();
    if (inTown) {
      loop.when(
          loop.offload(town::answerOne),
          answer -> nextInTown(town, left - 1, until),
          this::leaveTown);
    }
  }

  private void leaveTown(Throwable failure) {
    inTown = false;
    LoggerFactory.getLogger(WarmUp.class).warn("could not warm up", failure);
  }

  private void rehearse() {
    untilMillis = loop.elapsedMillis() + (startedEmpty ? UNHURRIED_MILLIS : MAX_MILLIS);
    loop.when(
        readers
            .snapshots()
            .find(readers.follower().range().newest())
            .thenCompose(epoch -> sample(readers, epoch)),
        this::begin,
        failure -> end());
  }

  /** Whether a load balancer should still hold off. */
  public boolean delaysReadiness() {
    return inTown || awaitsRehearsal();
  }

  private boolean awaitsRehearsal() {
    return !startedEmpty
        && !ended.isDone()
        && loop.elapsedMillis() - PastSweep.MAX_MILLIS <= untilMillis;
  }

  private boolean isOver() {
    return ended.isDone() || loop.elapsedMillis() > untilMillis;
  }

  public void close() {
    end();
    sweep.close();
  }

  private void end() {
    ended.complete(null);
  }

  public CompletableFuture<Void> ended() {
    return ended;
  }

  /** A city's every partition, or as many of a country's. */
  static CompletableFuture<Optional<EpochSnapshot>> sample(
      StorageReaders readers, Optional<EpochSnapshot> newest) {
    return newest
        .map(
            epoch ->
                readers
                    .snapshots()
                    .read(
                        epoch,
                        Partitions.cells(epoch.frame().grid()).subList(0, SnapshotCache.BATCH))
                    .thenApply(Optional::of))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  private void begin(Optional<EpochSnapshot> newest) {
    WarmUpQuestions questions =
        new WarmUpQuestions(
            newest.map(EpochSnapshot::frame).orElse(readers.follower().frame()),
            newest.map(EpochSnapshot::blocks).orElse(List.of()),
            countedPlaces(readers.follower()).stream().limit(MAX_PLACES).toList());
    nextLong(questions, longQuestions(questions).iterator());
  }

  static List<Place> countedPlaces(ManifestFollower follower) {
    long slot = follower.frames().epochs().slot(follower.range().newest());
    return follower.places().isUsable()
        ? follower.places().directory().all().stream()
            .filter(place -> place.countedIn(slot))
            .toList()
        : List.of();
  }

  /** A history of a day or less has none. */
  private List<byte[]> longQuestions(WarmUpQuestions questions) {
    StoredRange range = readers.follower().range();
    ReferenceFrame frame = readers.follower().frame();
    int hour = frame.epochsPerSpan();
    long to = Math.floorDiv(range.newest(), hour) * hour;
    long from =
        Math.max(to - (long) LONG_HOURS * hour, (Math.floorDiv(range.oldest(), hour) + 1) * hour);
    return questions.objects() == 0
            || (to - from) * frame.epochs().lengthMillis() <= Duration.ofDays(1).toMillis()
        ? List.of()
        : Stream.concat(
                Stream.generate(() -> questions.hourly(from, to)).limit(LONG_QUESTIONS),
                questions.ofPlaces(from, to).stream())
            .toList();
  }

  /** These get half the time at most. */
  private void nextLong(WarmUpQuestions questions, Iterator<byte[]> left) {
    if (!left.hasNext() || ended.isDone() || loop.elapsedMillis() > untilMillis - MAX_MILLIS / 2) {
      next(questions, Math.min(MAX_QUESTIONS, questions.objects() / OBJECTS_PER_QUESTION));
    } else {
      loop.when(
          ask(route, left.next()),
          response -> nextLong(questions, left),
          failure -> nextLong(questions, Collections.emptyIterator()));
    }
  }

  private void next(WarmUpQuestions questions, int enough) {
    boolean partnersAsk = partners.admitted() > admittedBefore;
    admittedBefore = partners.admitted();
    if (isOver()) {
      sweep();
    } else if (partners.admitted() >= enough) {
      nextLearned(questions, startedEmpty ? 0 : enough / SHORT_PER_LEARNED);
    } else if (partnersAsk || partners.inFlight() > 0) {
      loop.schedule(WAIT_MILLIS, () -> next(questions, enough));
    } else {
      long askedAt = loop.elapsedMillis();
      loop.when(
          ask(route, questions.next()),
          // Unlike a plain task, a timer lets the loop read its sockets first.
          response -> loop.schedule(restAfter(askedAt), () -> next(questions, enough)),
          failure -> end());
    }
  }

  private void nextLearned(WarmUpQuestions questions, int left) {
    if (left == 0 || isOver()) {
      sweep();
    } else {
      loop.when(
          ask(learning, questions.forecast()),
          response -> nextLearned(questions, left - 1),
          failure -> end());
    }
  }

  private void sweep() {
    if (awaitsRehearsal()) {
      sweep.repeatAfterOutages();
      loop.when(sweep.run(), done -> end(), failure -> end());
    } else {
      end();
    }
  }

  private long restAfter(long askedAt) {
    return startedEmpty ? REST_TIMES_WORK * (loop.elapsedMillis() - askedAt + 1) : 0;
  }

  private CompletableFuture<Response> ask(CountRoute through, byte[] body) {
    admittedBefore++;
    Request request = Request.of("POST", "/v1/count", Map.of(), body);
    return CompletableFuture.completedFuture(KEY)
        .thenCompose(key -> partners.admit(key, caller -> through.handle(caller, request)));
  }
}
