package throng.gateway.read;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Quorum;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.protocol.AdminProtocol;
import throng.protocol.ReadProtocol;

/**
 * Holds a long poll on every storage server, and knows when most of them last had nothing newer to
 * show. A report is acknowledged only once its manifest is on a majority, and any two majorities
 * meet, so by then this gateway had every acknowledged epoch.
 */
public final class MajorityWatcher implements AutoCloseable {
  /** How long the word of a majority holds. */
  static final long LEASE_MILLIS = 3000;

  /** The slowest link over which two long polls in a row still fit into the lease. */
  private static final long MAX_ROUND_TRIP_MILLIS = LEASE_MILLIS / 2 - ReadProtocol.WATCH_MILLIS;

  private static final long CALL_MILLIS = ReadProtocol.WATCH_MILLIS + 1500;
  private static final long UNREACHABLE_MILLIS = 8000;
  private static final long RETRY_MILLIS = 100;
  private static final long MAX_RETRY_MILLIS = 500;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** Takes each answer, and throws if it is not to be believed. */
  interface Sink {
    /** False if the question was out of date, so that the answer counts for nothing. */
    boolean take(Node server, ReadProtocol.Seen asked, ReadProtocol.News news);
  }

  private static final class Server {
    final Node node;

    /** The earliest that it can have sent its last answer, which may have waited out a pause. */
    long spokeAt = NEVER;

    /** When it last answered, or was first asked, by the running clock. */
    long answeredAt;

    /** The number of the latest call that it has answered. */
    long answeredCall;

    /** Its wall clock, less our elapsed time. */
    long clockOffset;

    /** When it last answered in time, or was first asked. */
    long heardAt;

    /** Its last answer was late. It is asked to answer at once, so that its word lasts longer. */
    boolean slow;

    /** One that stutters answers at once after each late answer, which proves nothing. */
    long lateAt = NEVER;

    boolean prompted;
    long retryMillis = RETRY_MILLIS;

    Server(Node node) {
      this.node = node;
    }
  }

  /** Waits for a majority to answer calls that are numbered above {@code afterCall}. */
  private record Waiter(long afterCall, long since, CompletableFuture<Boolean> heard) {}

  private final NodeContext context;
  private final Loop loop;
  private final Function<Node, ReadProtocol.Seen> seen;
  private final Sink sink;
  private final ClusterTime time;
  private final Map<Node, Server> servers = new LinkedHashMap<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long calls;
  private long forgottenThrough;
  private long leaseEnd = NEVER;
  private long lastRoundBegan = NEVER;
  private boolean closed;

  MajorityWatcher(NodeContext context, Function<Node, ReadProtocol.Seen> seen, Sink sink) {
    this.context = context;
    this.seen = seen;
    this.sink = sink;
    loop = context.loop();
    time = new ClusterTime(loop, context.settings().parameters(), this::forget);
  }

  /** Sets which servers there are. */
  void follow(List<Node> nodes) {
    servers.keySet().retainAll(nodes);
    for (Node node : nodes) {
      if (!servers.containsKey(node)) {
        Server server = new Server(node);
        server.heardAt = loop.elapsedMillis();
        server.answeredAt = loop.runningMillis();
        servers.put(node, server);
        loop.execute(() -> poll(server));
      }
    }
  }

  /** Counts only answers to calls that are yet to be made. */
  void forget() {
    forgottenThrough = calls;
    servers.values().forEach(server -> server.spokeAt = NEVER);
    leaseEnd = Math.min(leaseEnd, loop.elapsedMillis() - 1);
    lastRoundBegan = NEVER;
  }

  /** Whether a majority has spoken within the last {@value #LEASE_MILLIS} ms. */
  public boolean current() {
    time.readOwnClock();
    if (loop.elapsedMillis() > leaseEnd) {
      renew();
    }
    return loop.elapsedMillis() <= leaseEnd;
  }

  /** Whether a majority has spoken since this gateway started. */
  public boolean everHeard() {
    return leaseEnd != NEVER;
  }

  /** Whether a majority has lately had the chance to say which keys are revoked. */
  public boolean knowsRevocations() {
    if (current()) {
      return true;
    }
    long spokeAt = Math.max(leaseEnd - LEASE_MILLIS, reachedByMost(server -> server.spokeAt));
    return loop.elapsedMillis() - spokeAt <= AdminProtocol.REVOCATION_LEASE_MILLIS;
  }

  ClusterTime time() {
    return time;
  }

  /** Names a clock that is far from the others: one more like it could move their median. */
  public Optional<String> clockProblem() {
    List<Server> byClock =
        lately().stream().sorted(Comparator.comparingLong(server -> server.clockOffset)).toList();
    if (byClock.isEmpty()) {
      return Optional.empty();
    }
    Server last = byClock.get(0);
    Server first = Iterables.getLast(byClock);
    long apart = first.clockOffset - last.clockOffset;
    return apart <= ClusterTime.MAX_STEP_MILLIS
        ? time.problem()
        : Optional.of(
            "it goes by the storage servers' clocks, and %s's is %d s ahead of %s's; mend the wrong one"
                .formatted(first.node.name(), apart / 1000, last.node.name()));
  }

  /** The servers that have long been silent or slow. A majority may not outlive the next fault. */
  public List<String> unreachable() {
    long since = loop.elapsedMillis() - UNREACHABLE_MILLIS;
    return servers.values().stream()
        .filter(server -> server.heardAt < since)
        .map(server -> server.node.name())
        .toList();
  }

  /** How many servers have spoken lately. */
  public int answering() {
    return lately().size();
  }

  /** For how long this gateway has run without an answer from most servers. */
  long unansweredMillis() {
    return loop.runningMillis() - reachedByMost(server -> server.answeredAt);
  }

  /** Whether a majority, asked after this moment, answers within some time. */
  CompletableFuture<Boolean> hear(long withinMillis) {
    Waiter waiter = new Waiter(calls, loop.elapsedMillis(), new CompletableFuture<>());
    waiters.add(waiter);
    loop.timeout(
        withinMillis,
        () -> {
          if (!waiter.heard.isDone()) {
            waiters.remove(waiter);
            waiter.heard.complete(false);
          }
        });
    servers.values().forEach(this::prompt);
    return waiter.heard;
  }

  /** Whether a majority has answered a {@link #hear} that began less than this long ago. */
  boolean heardWithin(long millis) {
    return loop.elapsedMillis() - lastRoundBegan < millis;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void renew() {
    List<Server> heard = lately();
    if (Quorum.reached(heard.size(), servers.size())) {
      leaseEnd = reachedByMost(server -> server.spokeAt) + LEASE_MILLIS;
      time.onStorageClocks(
          heard.stream()
              .mapToLong(server -> server.clockOffset)
              .sorted()
              .toArray()[heard.size() / 2]);
    }
  }

  private List<Server> lately() {
    long since = loop.elapsedMillis() - LEASE_MILLIS;
    return servers.values().stream().filter(server -> server.spokeAt >= since).toList();
  }

  /** The highest value that a majority of the servers have reached. */
  private long reachedByMost(ToLongFunction<Server> value) {
    return Quorum.highestReached(servers.values().stream().mapToLong(value));
  }

  private void poll(Server server) {
    if (follows(server)) {
      ask(server, /* atOnce= */ server.slow, () -> poll(server));
    }
  }

  /**
   * Asks for an answer at once, by having seen nothing. Those who wait meanwhile share the next.
   */
  private void prompt(Server server) {
    if (follows(server)
        && !server.prompted
        && !waiters.isEmpty()
        && server.answeredCall <= waiters.getLast().afterCall) {
      server.prompted = true;
      ask(
          server,
          /* atOnce= */ true,
          () -> {
            server.prompted = false;
            prompt(server);
          });
    }
  }

  private boolean follows(Server server) {
    return !closed && server.equals(servers.get(server.node));
  }

  /** Makes one call, then runs {@code next}: at once after an answer, later after a failure. */
  private void ask(Server server, boolean atOnce, Runnable next) {
    ReadProtocol.Seen known = seen.apply(server.node);
    ReadProtocol.Seen sent =
        atOnce ? new ReadProtocol.Seen(Epochs.NONE, known.catalog(), known.head()) : known;
    long askedAt = loop.elapsedMillis();
    long call = ++calls;
    loop.when(
        context
            .network()
            .call(server.node, ReadProtocol.WATCH, sent, CALL_MILLIS)
            .thenAccept(
                news -> {
                  if (call > forgottenThrough && sink.take(server.node, known, news)) {
                    heard(server, call, askedAt, atOnce, news);
                  }
                }),
        taken -> next.run(),
        failure -> {
          loop.schedule(server.retryMillis, next);
          server.retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * server.retryMillis);
        });
  }

  private void heard(
      Server server, long call, long askedAt, boolean atOnce, ReadProtocol.News news) {
    long now = loop.elapsedMillis();
    boolean waitedOut = news.manifest() == null && news.catalog() == null;
    long spokeAt = Math.min(now, askedAt + (waitedOut ? ReadProtocol.WATCH_MILLIS : 0));
    server.spokeAt = Math.max(server.spokeAt, spokeAt);
    long mayBeHeld = waitedOut || !atOnce ? ReadProtocol.WATCH_MILLIS : 0;
    server.slow = now - askedAt - mayBeHeld > MAX_ROUND_TRIP_MILLIS;
    if (server.slow) {
      server.lateAt = now;
    } else if (now - server.lateAt > CALL_MILLIS) {
      server.heardAt = now;
    }
    server.answeredAt = loop.runningMillis();
    server.answeredCall = Math.max(server.answeredCall, call);
    server.clockOffset = news.wallMillis() - now;
    server.retryMillis = RETRY_MILLIS;
    release();
  }

  private void release() {
    if (!everHeard()) {
      renew();
    }
    long answered = waiters.isEmpty() ? 0 : reachedByMost(server -> server.answeredCall);
    while (!waiters.isEmpty() && waiters.getFirst().afterCall < answered) {
      Waiter waiter = waiters.removeFirst();
      lastRoundBegan = waiter.since;
      waiter.heard.complete(true);
    }
  }
}
