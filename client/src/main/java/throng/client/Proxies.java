package throng.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.FeedProtocol.Watch;
import throng.client.wire.Shards;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.CallException;
import throng.net.Loop;
import throng.net.Method;
import throng.net.Network;
import throng.net.Settings;

/** What a feed knows of the proxies: who they are, who answers, their time and their progress. */
final class Proxies {
  private static final Logger LOG = LoggerFactory.getLogger(Proxies.class);

  /** A proxy that owes an answer, and gives none of any kind for this long, is avoided. */
  private static final long PATIENCE_MILLIS = 300;

  private static final long CALL_MILLIS = 5000;
  private static final long REDIAL_MILLIS = 250;

  private final Loop loop;
  private final Network network;
  private final boolean feedClock;
  private final Runnable onPublished;
  private final Consumer<String> onRestart;
  private final Map<String, Link> links = new HashMap<>();
  private final CompletableFuture<Void> reached = new CompletableFuture<>();

  private List<Node> nodes;
  private Shards shards;
  private long catalog;
  private long published = Epochs.NONE;
  private long heardAt;
  private volatile String lastFailure = "no answer";
  private boolean warned;
  private boolean closed;

  /** The cluster's time; under the wall clock, less {@link Loop#elapsedMillis}. */
  private volatile long time = View.NO_TIME;

  private static final class Link {
    int owed;
    long quietSince;
    boolean failed;
    boolean tried;
    long avoidUntil = Long.MIN_VALUE;
    long boot;
  }

  Proxies(
      Settings settings,
      Loop loop,
      Network network,
      Runnable onPublished,
      Consumer<String> onRestart) {
    this.loop = loop;
    this.network = network;
    this.onPublished = onPublished;
    this.onRestart = onRestart;
    feedClock = settings.parameters().clock() == ClockSource.FEED;
    heardAt = loop.elapsedMillis();
    catalog = settings.catalog().version();
    nodes = settings.catalog().nodes(Role.PROXY);
    shards = new Shards(nodes);
  }

  void start() {
    adopt(catalog, nodes);
  }

  /**
   * Completes when most proxies have answered, or one has and the others have failed. The settings
   * may name a proxy that has since been removed, and it must not get reports for being the first.
   */
  CompletableFuture<Void> reached() {
    return reached;
  }

  String lastFailure() {
    return lastFailure;
  }

  List<Node> all() {
    return nodes;
  }

  long published() {
    return published;
  }

  long silentMillis() {
    return loop.elapsedMillis() - heardAt;
  }

  /** The cluster's time, or {@link View#NO_TIME}. Any thread may ask. */
  long nowMillis() {
    long known = time;
    return feedClock || known == View.NO_TIME ? known : known + loop.elapsedMillis();
  }

  /** The best proxy for a shard, of those that answer. */
  Optional<Node> pick(int shard) {
    return pick(shard, Set.of());
  }

  Optional<Node> pick(int shard, Set<Node> except) {
    return reached.isDone()
        ? shards.preference(shard).stream()
            .filter(proxy -> answers(proxy) && !except.contains(proxy))
            .findFirst()
        : Optional.empty();
  }

  boolean answers(Node proxy) {
    Link link = links.get(proxy.name());
    return link != null
        && !link.failed
        && loop.elapsedMillis() >= link.avoidUntil
        && (link.owed == 0 || loop.elapsedMillis() - link.quietSince < PATIENCE_MILLIS);
  }

  /** Leaves a proxy alone for a moment. */
  void avoid(Node proxy) {
    links.getOrDefault(proxy.name(), new Link()).avoidUntil = loop.elapsedMillis() + REDIAL_MILLIS;
  }

  /** Makes a call that should be answered promptly. */
  <Q, R> CompletableFuture<R> call(Node proxy, Method<Q, R> method, Q request) {
    Link link = links.getOrDefault(proxy.name(), new Link());
    if (link.owed++ == 0) {
      link.quietSince = loop.elapsedMillis();
    }
    return network
        .call(proxy, method, request, CALL_MILLIS)
        .whenComplete(
            (response, failure) -> {
              link.owed--;
              link.quietSince = loop.elapsedMillis();
              link.failed |= failure != null;
            });
  }

  void close() {
    closed = true;
  }

  private void adopt(long version, List<Node> proxies) {
    catalog = version;
    nodes = proxies;
    shards = new Shards(proxies);
    links.keySet().retainAll(proxies.stream().map(Node::name).toList());
    for (Node proxy : proxies) {
      if (!links.containsKey(proxy.name())) {
        Link link = new Link();
        link.failed = true;
        links.put(proxy.name(), link);
        watch(proxy, link, Epochs.NONE, true);
      }
    }
  }

  private void watch(Node proxy, Link link, long seen, boolean immediately) {
    if (closed || !link.equals(links.get(proxy.name()))) {
      return;
    }
    loop.when(
        network.call(proxy, FeedProtocol.WATCH, new Watch(seen, immediately), CALL_MILLIS),
        view -> {
          learn(proxy, link, view);
          watch(proxy, link, view.published(), false);
        },
        failure -> redial(proxy, link, failure));
  }

  private void redial(Node proxy, Link link, CallException failure) {
    link.failed = true;
    String name = proxy.name() + ": ";
    lastFailure = name + String.valueOf(failure.getMessage()).replace(name, "");
    review(link);
    loop.schedule(REDIAL_MILLIS, () -> watch(proxy, link, Epochs.NONE, true));
  }

  private void learn(Node proxy, Link link, View view) {
    heardAt = loop.elapsedMillis();
    link.failed = false;
    if (link.boot != 0 && link.boot != view.boot()) {
      onRestart.accept(proxy.name());
    }
    link.boot = view.boot();
    if (view.nowMillis() != View.NO_TIME) {
      // An answer that was held up makes the time look earlier than it is, so the latest wins.
      // Each answer also takes a millisecond off, lest this machine's drift add up.
      long reported = view.nowMillis() - (feedClock ? 0 : loop.elapsedMillis());
      time = Math.max(feedClock || time == View.NO_TIME ? time : time - 1, reported);
    }
    if (view.catalog() > catalog) {
      adopt(view.catalog(), view.proxies());
    }
    if (view.published() > published) {
      published = view.published();
      onPublished.run();
    }
    review(link);
  }

  private void review(Link tried) {
    tried.tried = true;
    long answering = links.values().stream().filter(link -> !link.failed).count();
    if (2 * answering > links.size()
        || (answering > 0 && links.values().stream().allMatch(link -> link.tried))) {
      reached.complete(null);
    }
    boolean alone = answering == 0 && silentMillis() >= CALL_MILLIS;
    if (alone && reached.isDone() && !warned && !closed) {
      LOG.warn("no proxy answers this feed ({})", lastFailure);
    }
    warned = alone;
  }
}
