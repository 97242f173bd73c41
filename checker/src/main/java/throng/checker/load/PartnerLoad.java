package throng.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import throng.checker.evidence.Exchange;
import throng.checker.evidence.Log;
import throng.checker.evidence.OldHours;
import throng.checker.evidence.Route;
import throng.checker.evidence.RunClock;
import throng.checker.scan.AnswerWindow;
import throng.checker.scan.CellCheck;
import throng.cluster.partner.GatewayClient;
import throng.model.Epochs;

/**
 * The partner of a run. On a timer, whatever became of earlier questions, it asks each gateway for
 * its newest epoch, and asks any of them a new question or a closed one again. Less often, it uses
 * the other routes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every outcome goes to the log
public final class PartnerLoad {
  private static final long PROBE_MILLIS = 100;
  private static final long QUESTION_MILLIS = 100;
  private static final long OTHER_ROUTE_MILLIS = 400;
  private static final List<Route> ROUTES = List.of(Route.values());
  private static final int REPEAT_ONE_IN = 3;
  private static final int MAX_IN_FLIGHT = 256;
  private static final int MAX_REMEMBERED = 1000;

  private final Map<String, GatewayClient> gateways;
  private final Questions questions;
  private final Epochs epochs;
  private final RunClock clock;
  private final Log<Exchange> log;
  private final SplittableRandom random;
  private final Semaphore inFlight = new Semaphore(MAX_IN_FLIGHT);
  private final List<JsonNode> closed = new CopyOnWriteArrayList<>();
  private final List<JsonNode> cells = new CopyOnWriteArrayList<>();
  private final Map<String, Long> newest = new ConcurrentHashMap<>();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("asker").setDaemon(true).build());

  private volatile boolean asking;
  private int turn;

  public PartnerLoad(
      long seed,
      Map<String, GatewayClient> gateways,
      Questions questions,
      Epochs epochs,
      RunClock clock,
      Log<Exchange> log) {
    this.gateways = gateways;
    this.questions = questions;
    this.epochs = epochs;
    this.clock = clock;
    this.log = log;
    random = new SplittableRandom(seed);
    gateways.keySet().forEach(gateway -> newest.put(gateway, Epochs.NONE));
  }

  /** Starts asking, about the old hours and the epochs from this one on. */
  public void start(OldHours old, long firstEpoch) {
    repeat(PROBE_MILLIS, () -> askAll(questions.probe()));
    repeat(QUESTION_MILLIS, () -> askAnything(firstEpoch));
    repeat(OTHER_ROUTE_MILLIS, () -> askOtherwise(firstEpoch));
    if (!old.isEmpty()) {
      repeat(
          QUESTION_MILLIS,
          () -> ask(anyGateway(), Route.COUNT, questions.old(old)).thenAccept(this::remember));
    }
    asking = true;
  }

  /** Asks every gateway about an epoch whose reports have just been acknowledged. */
  public void acknowledged(long epoch) {
    if (asking) {
      askAll(questions.probe(epoch));
    }
  }

  private void repeat(long millis, Runnable task) {
    tasks.add(timer.scheduleWithFixedDelay(task, 0, millis, TimeUnit.MILLISECONDS));
  }

  /** The newest epoch that every gateway has counted. */
  public long slowest() {
    return Collections.min(newest.values());
  }

  /**
   * Waits for the answers under way. It throws if asking had ended early, leaving little to check.
   */
  public void stop() {
    asking = false;
    tasks.stream().filter(task -> !task.cancel(false)).forEach(Futures::getUnchecked);
    tasks.clear();
    MoreExecutors.shutdownAndAwaitTermination(timer, Duration.ofSeconds(1));
    inFlight.acquireUninterruptibly(MAX_IN_FLIGHT);
    inFlight.release(MAX_IN_FLIGHT);
  }

  /** Asks every gateway the closed questions once more, one at a time. */
  public void askAllAgain() {
    String first = gateways.keySet().iterator().next();
    cells.forEach(question -> ask(first, Route.COUNT, question).join());
    for (JsonNode question : List.copyOf(closed)) {
      gateways.keySet().forEach(gateway -> ask(gateway, Route.COUNT, question).join());
    }
  }

  private void askAnything(long firstEpoch) {
    if (!closed.isEmpty() && random.nextInt(REPEAT_ONE_IN) == 0) {
      askAny(Route.COUNT, anyOf(closed));
    } else {
      ask(anyGateway(), Route.COUNT, questions.next(firstEpoch, newestSince(firstEpoch)))
          .thenAccept(this::remember);
    }
  }

  /** Asks by each route in turn. All but heat maps and forecasts restate a closed count. */
  private void askOtherwise(long firstEpoch) {
    Route route = ROUTES.get(turn++ % ROUTES.size());
    switch (route) {
      case COUNT -> askAll(questions.forecast());
      case GRID -> askAny(route, questions.heatMap(firstEpoch, newestSince(firstEpoch)));
      case CSV -> restate(route, question -> question.has("step"));
      case DEVICES, DENSITY -> restate(route, CamaraRequests::canAsk);
    }
  }

  private void restate(Route route, Predicate<JsonNode> fit) {
    List<JsonNode> choice = closed.stream().filter(fit).toList();
    if (!choice.isEmpty()) {
      ask(anyGateway(), route, anyOf(choice)).thenAccept(this::rememberCells);
    }
  }

  private long newestSince(long firstEpoch) {
    return Math.max(firstEpoch, Collections.max(newest.values()));
  }

  private String anyGateway() {
    return anyOf(List.copyOf(gateways.keySet()));
  }

  private <T> T anyOf(List<T> choice) {
    return choice.get(random.nextInt(choice.size()));
  }

  private void askAny(Route route, JsonNode question) {
    ask(anyGateway(), route, question);
  }

  private void askAll(JsonNode question) {
    gateways.keySet().forEach(gateway -> ask(gateway, Route.COUNT, question));
  }

  private CompletableFuture<Exchange> ask(String gateway, Route route, JsonNode question) {
    JsonNode body =
        switch (route) {
          case DEVICES -> CamaraRequests.devices(question);
          case DENSITY -> CamaraRequests.density(question);
          default -> question;
        };
    long asked = clock.now();
    CompletableFuture<GatewayClient.Reply> reply =
        inFlight.tryAcquire()
            ? Objects.requireNonNull(gateways.get(gateway))
                .post(route.path(), body)
                .whenComplete((done, failure) -> inFlight.release())
            : CompletableFuture.failedFuture(new IOException("too many questions are unanswered"));
    return reply.handle(
        (response, failure) -> {
          int status = response == null ? Exchange.NO_RESPONSE : response.status();
          Exchange exchange =
              new Exchange(
                  gateway, route, asked, clock.now(), question, status, body(response, failure));
          log.add(exchange);
          if (exchange.counted()) {
            newest.merge(
                gateway, AnswerWindow.of(exchange.answer(), epochs).lastStored(), Math::max);
          }
          return exchange;
        });
  }

  /**
   * A density restates estimates, which no scan can find. So its last interval is asked as counts.
   */
  private void rememberCells(Exchange exchange) {
    JsonNode intervals = exchange.answer().path("timedPopulationDensityData");
    JsonNode last = intervals.path(intervals.size() - 1);
    for (JsonNode cell : last.path("cellPopulationDensityData")) {
      if (cells.size() < MAX_REMEMBERED) {
        AnswerWindow window =
            CellCheck.counted(last, newest.getOrDefault(exchange.gateway(), Epochs.NONE), epochs);
        cells.add(CellCheck.asQuestion(window, cell, epochs));
      }
    }
  }

  /** Keeps a closed question, with its window in absolute times, to be asked again. */
  private void remember(Exchange exchange) {
    if (exchange.closed() && closed.size() < MAX_REMEMBERED) {
      ObjectNode question = exchange.question().deepCopy();
      question.set("from", exchange.answer().get("from"));
      question.set("to", exchange.answer().get("to"));
      closed.add(question);
    }
  }

  private static JsonNode body(GatewayClient.@Nullable Reply reply, Throwable failure) {
    if (reply == null) {
      return new TextNode(Throwables.getRootCause(failure).toString());
    }
    try {
      return reply.json();
    } catch (IOException notJson) {
      return new TextNode(reply.body());
    }
  }
}
