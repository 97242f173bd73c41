package throng.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol;
import throng.client.wire.FeedProtocol.Progress;
import throng.client.wire.FeedProtocol.View;
import throng.client.wire.FeedProtocol.Watch;
import throng.client.wire.OptOutProtocol;
import throng.client.wire.Screened;
import throng.client.wire.Shards;
import throng.model.Bounds;
import throng.model.Build;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.model.RuleChange;
import throng.model.Rules;
import throng.model.Source;
import throng.model.SourceStatus;
import throng.net.CallException;
import throng.net.Settings;
import throng.net.loop.Loop;
import throng.net.rpc.Network;
import throng.net.rpc.RpcMethod;

/** What a feed knows of the proxies: who they are, who answers, their time and their progress. */
final class ProxyMetadata {
  private static final Logger LOG = LoggerFactory.getLogger(ProxyMetadata.class);

  /** A proxy that owes an answer, and gives none of any kind for this long, is avoided. */
  private static final long TIMEOUT_MILLIS = 300;

  /** While most proxies are later than that, one is avoided only if it is so many times as late. */
  private static final int TIMES_LATER = 3;

  private static final long CALL_MILLIS = 5000;
  private static final long REDIAL_MILLIS = 250;

  /** The cluster follows a step of its clocks by one part in twenty, and this is a little more. */
  private static final int DRIFT_ONE_IN = 18;

  /** Once two have answered, the others get so long. Else stolen keys could win by being quick. */
  private static final long DISSENT_MILLIS = 1000;

  /** So long a stall may have been a leap of elapsed time, so the cluster's time is asked anew. */
  private static final long LEAP_MILLIS = 2000;

  private static final int MAX_SHED_EPOCHS = 128;

  final ExclusionFollower exclusions;
  final OptOutFollower optOuts;
  private final Loop loop;
  private final Network network;
  private final FormerProxies former;
  private final boolean feedClock;
  private final long timeoutMillis;
  private final Runnable onPublished;
  private final Consumer<String> onRestart;
  private final Map<Address, ProxyLink> links = new HashMap<>();
  private final CompletableFuture<Void> reached = new CompletableFuture<>();

  private ProxyMembership membership;
  private Shards shards;
  private long published = Epochs.NONE;
  private long publishedAt;
  private long patienceMillis;
  private long heardAt;
  private long timeHeardAt;
  private volatile String lastFailure = "no answer";
  private volatile String unheeded = "";
  private boolean warned;
  private boolean closed;
  private boolean waiting;
  private boolean waited;
  private volatile int clusterVersion;
  private Map<Long, Integer> admitted = Map.of();
  private volatile Rules rules;
  private volatile SourceStatus source;
  private volatile Consumer<SourceStatus> onSource = status -> {};
  private volatile List<RuleChange> changes = List.of();

  /** The cluster's time; under the wall clock, less {@link Loop#elapsedMillis}. */
  private volatile long time = View.NO_TIME;

  private volatile long stalledWhenTimeHeard;
  private String firstToGiveTime = "";
  private volatile boolean twoGaveTheTime;

  /** By how much the wall clock's {@link #time} may be behind, since answers take time to come. */
  private volatile long doubtMillis;

  /** See {@link View#lostTables}. */
  volatile long lostTables;

  /** A name alone is not enough: a false membership may give a proxy another address. */
  private record Address(String name, String host, int port) {
    Address(Node proxy) {
      this(proxy.name(), proxy.host(), proxy.port());
    }
  }

  ProxyMetadata(
      Settings settings,
      FormerProxies former,
      String sourceName,
      OptOutFollower optOuts,
      Loop loop,
      Network network,
      Runnable onPublished,
      Consumer<String> onRestart) {
    source = SourceStatus.unjudged(Source.named(sourceName, null));
    exclusions = new ExclusionFollower(settings.parameters(), loop, network);
    this.optOuts = optOuts;
    this.loop = loop;
    this.network = network;
    this.former = former;
    this.onPublished = onPublished;
    this.onRestart = onRestart;
    feedClock = settings.parameters().clock() == ClockSource.FEED;
    timeoutMillis = settings.parameters().clock().timeoutMillis(TIMEOUT_MILLIS);
    patienceMillis = timeoutMillis;
    heardAt = loop.runningMillis();
    publishedAt = heardAt;
    membership =
        new ProxyMembership(settings.catalog().version(), settings.catalog().nodes(Role.PROXY));
    shards = new Shards(membership.proxies());
    // A proxy's own feeds can't be misled, since it calls no revoked name.
    waited = settings.catalog().node(settings.name()).isPresent();
    rules = settings.catalog().rulesAt(settings.parameters(), Epochs.NONE);
  }

  void start() {
    watchAll();
  }

  /**
   * Completes once the proxies agree on a {@link ProxyMembership}. Until then, none is believed.
   */
  CompletableFuture<Void> reached() {
    return reached;
  }

  String lastFailure() {
    return lastFailure + (reached.isDone() ? "" : unheeded);
  }

  List<Node> all() {
    return membership.proxies();
  }

  /** The newest version of the catalog that two proxies have agreed on. */
  long catalogVersion() {
    return membership.version();
  }

  /** Whether every proxy reads a parcel's label. */
  boolean takeLabels() {
    return clusterVersion >= Build.VERSION_7;
  }

  /** Whether every proxy reads {@link Progress#pages}. */
  boolean takePages() {
    return clusterVersion >= Build.VERSION_8;
  }

  /** Whether every proxy knows {@link throng.client.wire.Rows#SHARED_POINT}. Any thread may ask. */
  boolean takeSharedPoints() {
    return clusterVersion >= Build.VERSION_8;
  }

  long published() {
    return published;
  }

  /** When {@link #published} last moved. A cluster that still publishes is slow, not stuck. */
  long publishedAt() {
    return publishedAt;
  }

  /** The rules in force. Any thread may ask. */
  Rules rules() {
    return rules;
  }

  /** How the feed's source stood when a proxy last said. Any thread may ask. */
  SourceStatus source() {
    return source;
  }

  /** Any thread may call this. */
  void onSource(Consumer<SourceStatus> listener) {
    onSource = listener;
  }

  /** The service area of an epoch, or of the open one if that is later. Any thread may ask. */
  Bounds boundsAt(long epoch) {
    List<RuleChange> later = changes;
    Bounds bounds = rules.bounds();
    for (RuleChange change : later) {
      bounds = change.from() <= epoch ? change.bounds() : bounds;
    }
    return bounds;
  }

  /** By epoch, the share of phones that is taken, where that is not all. */
  Map<Long, Integer> admitted() {
    return admitted;
  }

  boolean spanSites(Set<String> some) {
    return shards.sites().span(some);
  }

  double room() {
    return ProxyRoom.of(shards, proxy -> Optional.ofNullable(link(proxy).view));
  }

  long silentMillis() {
    return loop.runningMillis() - heardAt;
  }

  /** The cluster's time, or {@link View#NO_TIME}. Any thread may ask. */
  long nowMillis() {
    long known = time;
    if (feedClock || known == View.NO_TIME) {
      return known;
    }
    return stalledSince(stalledWhenTimeHeard) ? View.NO_TIME : known + loop.elapsedMillis();
  }

  /** The latest that the cluster's time can be, or {@link View#NO_TIME}. Any thread may ask. */
  long latestMillis() {
    long now = nowMillis();
    return now == View.NO_TIME ? now : now + doubtMillis;
  }

  /** One proxy's time may be behind, so it makes no report future. Any thread may ask. */
  boolean twoGaveTheTime() {
    return twoGaveTheTime;
  }

  private boolean stalledSince(long stalledMillis) {
    return loop.stalledMillis() - stalledMillis >= LEAP_MILLIS;
  }

  /** The best proxy for a shard, of those that answer. */
  Optional<Node> pick(int shard, Set<Node> except) {
    return reached.isDone()
        ? shards.preference(shard).stream()
            .filter(proxy -> answers(proxy) && !except.contains(proxy))
            .min(Comparator.comparing(proxy -> loop.runningMillis() < link(proxy).slowUntil))
        : Optional.empty();
  }

  boolean answers(Node proxy) {
    ProxyLink link = links.get(new Address(proxy));
    return link != null
        && !link.failed
        && loop.runningMillis() >= link.avoidUntil
        && (link.owed == 0 || loop.runningMillis() - link.quietSince < patienceMillis);
  }

  /** Leaves a proxy alone for a moment. */
  void avoid(Node proxy) {
    link(proxy).avoidUntil = loop.runningMillis() + REDIAL_MILLIS;
  }

  CompletableFuture<Screened> submit(Node proxy, Batch batch) {
    return optOuts.heardOfList() && clusterVersion >= Build.VERSION_8
        ? call(proxy, OptOutProtocol.SUBMIT, batch)
        : call(proxy, FeedProtocol.SUBMIT, batch).thenApply(Screened::of);
  }

  /** Makes a call that should be answered promptly. */
  <Q, R> CompletableFuture<R> call(Node proxy, RpcMethod<Q, R> method, Q request) {
    ProxyLink link = link(proxy);
    if (link.owed++ == 0) {
      link.quietSince = loop.runningMillis();
    }
    int batch = request instanceof Batch ? 1 : 0;
    link.batches += batch;
    return network
        .call(proxy, method, request, CALL_MILLIS)
        .whenComplete(
            (response, failure) -> {
              long now = loop.runningMillis();
              // The silence may end with the answer to a call that was queued behind the batch.
              if (link.batches > 0) {
                noteSilence(link, now - link.quietSince, failure == null);
              }
              link.batches -= batch;
              link.owed--;
              link.quietSince = now;
              link.failed |= failure != null;
            });
  }

  /**
   * When most proxies keep batches waiting, the cause is load. Going round them would send each
   * parcel twice, and to proxies that must pass it on after the close.
   */
  private void noteSilence(ProxyLink link, long millis, boolean answered) {
    long now = loop.runningMillis();
    if (answered) {
      link.waited(millis, now);
    }
    long[] silences =
        links.values().stream().mapToLong(each -> each.recentSilence(now)).sorted().toArray();
    long usual = silences[(silences.length - 1) / 2];
    patienceMillis = usual < timeoutMillis ? timeoutMillis : TIMES_LATER * usual;
    if (millis >= patienceMillis) {
      link.late(now);
    }
  }

  void close() {
    closed = true;
  }

  private ProxyLink link(Node proxy) {
    return links.getOrDefault(new Address(proxy), new ProxyLink());
  }

  /** Watches the proxies of the membership, and those in any newer list that one of them gives. */
  private void watchAll() {
    List<Node> wanted = new ArrayList<>(membership.proxies());
    for (Node proxy : membership.proxies()) {
      Optional.ofNullable(link(proxy).view)
          .flatMap(membership::newer)
          .ifPresent(newer -> wanted.addAll(newer.proxies()));
    }
    links.keySet().retainAll(wanted.stream().map(Address::new).collect(Collectors.toSet()));
    for (Node proxy : wanted) {
      ProxyLink link = new ProxyLink();
      link.failed = true;
      if (links.putIfAbsent(new Address(proxy), link) == null) {
        watch(proxy, link, Epochs.NONE, true);
      }
    }
  }

  private void watch(Node proxy, ProxyLink link, long seen, boolean immediately) {
    if (closed || !link.equals(links.get(new Address(proxy)))) {
      return;
    }
    long stalledBefore = loop.stalledMillis();
    long askedAt = loop.elapsedMillis();
    loop.when(
        network.call(
            proxy, FeedProtocol.WATCH, new Watch(seen, immediately, source.name()), CALL_MILLIS),
        view -> {
          // An answer that waited through a pause tells a time that is long past.
          boolean stale = stalledSince(stalledBefore);
          if (!stale) {
            boolean waitedOut = !immediately && view.published() <= seen;
            link.viewNotBefore = askedAt + (waitedOut ? FeedProtocol.WATCH_MILLIS : 0);
            noteIfFormer(proxy);
            learn(link, view);
          }
          watch(proxy, link, view.published(), stale);
        },
        failure -> redial(proxy, link, failure));
  }

  private void redial(Node proxy, ProxyLink link, CallException failure) {
    link.failed = true;
    link.view = null;
    String name = proxy.name() + ": ";
    lastFailure = name + String.valueOf(failure.getMessage()).replace(name, "");
    review(link);
    loop.schedule(REDIAL_MILLIS, () -> watch(proxy, link, Epochs.NONE, true));
  }

  private void noteIfFormer(Node proxy) {
    if (former.contains(proxy.name())) {
      unheeded =
          "; %s answers, but has left the cluster. Copy the newest settings.json into the feed's folder, and then delete its %s"
              .formatted(proxy.name(), FormerProxies.FILE);
    }
  }

  private void learn(ProxyLink link, View view) {
    link.failed = false;
    link.view = view;
    link.believed = false;
    review(link);
  }

  private void believe(Node proxy, ProxyLink link, View view) {
    heardAt = loop.runningMillis();
    link.believed = true;
    if (link.boot != 0 && link.boot != view.boot()) {
      onRestart.accept(proxy.name());
    }
    link.boot = view.boot();
    int known = clusterVersion;
    clusterVersion = Math.max(known, view.version());
    optOuts.hear(proxy, view);
    if (view.nowMillis() != View.NO_TIME) {
      // An answer that was held up makes the time look earlier than it is, so the latest wins.
      // Its word fades as fast as the cluster's time can drift back.
      long now = loop.elapsedMillis();
      long reported = view.nowMillis() - (feedClock ? 0 : now);
      long faded = feedClock || time == View.NO_TIME ? 0 : 1 + (now - timeHeardAt) / DRIFT_ONE_IN;
      boolean anew = nowMillis() == View.NO_TIME;
      long next = anew ? reported : Math.max(time - faded, reported);
      if (!feedClock) {
        // No answer is older than its question, so the earliest of those limits wins.
        long limit = view.nowMillis() - link.viewNotBefore;
        long kept = anew ? limit : time + doubtMillis + faded;
        doubtMillis = Math.max(0, (kept < reported ? limit : Math.min(kept, limit)) - next);
      }
      time = next;
      firstToGiveTime = anew ? proxy.name() : firstToGiveTime;
      twoGaveTheTime = !anew && (twoGaveTheTime || !proxy.name().equals(firstToGiveTime));
      stalledWhenTimeHeard = loop.stalledMillis();
      timeHeardAt = now;
    }
    if (view.rules() != null && view.published() >= published) {
      exclusions.follow(proxy, view.excluded());
      rules = view.rules();
      changes = view.changes() == null ? List.of() : view.changes();
    }
    if (view.source() != null && view.published() >= published) {
      boolean news = view.source().epoch() > source.epoch();
      source = view.source();
      lostTables = view.lostTables();
      if (news) {
        onSource.accept(source);
      }
    }
    if (view.admitted() != null) {
      admit(view.admitted());
    }
    if (view.published() > published) {
      published = view.published();
      publishedAt = loop.runningMillis();
      onPublished.run();
    }
  }

  private void admit(Map<Long, Integer> shares) {
    NavigableMap<Long, Integer> least = new TreeMap<>(admitted);
    shares.forEach((epoch, share) -> least.merge(epoch, share, Math::min));
    least.headMap(published, true).clear();
    while (least.size() > MAX_SHED_EPOCHS) {
      least.pollFirstEntry();
    }
    admitted = Map.copyOf(least);
  }

  private void review(ProxyLink tried) {
    tried.tried = true;
    review();
  }

  private void review() {
    watchAll();
    Map<String, View> views = new HashMap<>();
    links.forEach(
        (address, link) -> {
          if (link.view != null && !former.contains(address.name())) {
            views.put(address.name(), link.view);
          }
        });
    if (!waiting && !waited && views.size() > 1) {
      waiting = true;
      loop.schedule(DISSENT_MILLIS, this::stopWaiting);
    }
    Optional<ProxyMembership> agreed =
        membership.agreed(
            views.values(), links.values().stream().allMatch(link -> link.tried), waited);
    agreed.ifPresent(next -> former.follow(membership, next, loop));
    agreed.filter(next -> !next.equals(membership)).ifPresent(this::adopt);
    if (agreed.isPresent() || reached.isDone()) {
      for (Node proxy : membership.proxies()) {
        ProxyLink link = link(proxy);
        if (link.view != null && !link.believed) {
          believe(proxy, link, link.view);
        }
      }
      optOuts.review();
      reached.complete(null);
    }
    boolean alone = views.isEmpty() && silentMillis() >= CALL_MILLIS;
    if (alone && reached.isDone() && !warned && !closed) {
      LOG.warn("no proxy answers this feed ({})", lastFailure);
    }
    warned = alone;
  }

  private void stopWaiting() {
    waited = true;
    if (!closed) {
      review();
    }
  }

  private void adopt(ProxyMembership next) {
    membership = next;
    shards = new Shards(next.proxies());
    watchAll();
  }
}
