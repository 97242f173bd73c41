package throng.proxy.peers;

import com.google.common.collect.ImmutableSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.model.Quorum;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.loop.StallDetector;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;
import throng.proxy.clock.ClusterClock;
import throng.proxy.shedding.LoadShedder;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * The proxies, which of them answer, and which are slow. Calls between proxies may be long, so they
 * end not by a short timeout but as soon as the peer's heartbeats stop. A wrong guess here only
 * costs time.
 */
public final class PeerClient {
  static final long HEARTBEAT_MILLIS = 200;
  private static final long SILENCE_MILLIS = 700;
  private static final long CALL_MILLIS = 20_000;
  private static final long HEARTBEAT_CALL_MILLIS = 2000;

  /** A peer that has sent nothing for this long says nothing about this proxy's own links. */
  static final long CONTACT_MILLIS = 3000;

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final LoadShedder shedder;
  private final LongSupplier heldMillis;
  private final Runnable onTime;
  private final Map<String, Peer> peers = new HashMap<>();
  private final Set<Call> calls = new LinkedHashSet<>();
  private List<Node> nodes = List.of();
  private Shards shards = new Shards(nodes);
  private final StallDetector stalls;
  private final OwnSlowness ownSlowness = new OwnSlowness();
  private final long boot;
  private final Map<String, Long> boots = new HashMap<>();
  private long lastLossAt = Long.MIN_VALUE;

  /** A wait for a proxy, which is given up once a test of that proxy fails. */
  private record Call(Node to, Predicate<Node> alive, CompletableFuture<?> result) {}

  /** {@code onTime} runs whenever the cluster's time may have moved. */
  public PeerClient(
      NodeContext context,
      ClusterClock clock,
      LoadShedder shedder,
      LongSupplier heldMillis,
      Runnable onTime) {
    this.context = context;
    this.clock = clock;
    this.shedder = shedder;
    this.heldMillis = heldMillis;
    this.onTime = onTime;
    loop = context.loop();
    stalls = new StallDetector(loop, 2 * HEARTBEAT_MILLIS);
    boot = context.random().nextLong(1, Long.MAX_VALUE);
    loop.repeat(HEARTBEAT_MILLIS, this::tick);
    context.router().answer(ProxyProtocol.HEARTBEAT, heartbeat -> onHeartbeat(heartbeat, false));
    context.router().answer(ProxyProtocol.PROBE, nothing -> nothing);
  }

  public void adopt(List<Node> proxies) {
    if (!proxies.stream()
        .map(Node::name)
        .toList()
        .containsAll(nodes.stream().map(Node::name).toList())) {
      lastLossAt = loop.elapsedMillis();
    }
    nodes = proxies;
    shards = new Shards(proxies);
    clock.voters(proxies.stream().filter(Node::voter).map(Node::name).toList());
  }

  public List<Node> all() {
    return nodes;
  }

  public List<Node> others() {
    return nodes.stream().filter(node -> !isSelf(node)).toList();
  }

  public Shards shards() {
    return shards;
  }

  boolean isSelf(Node node) {
    return node.name().equals(context.self().name());
  }

  public boolean up(Node node) {
    Peer peer = peer(node);
    return isSelf(node) || (!peer.failed && silentMillis(peer) < timeout(SILENCE_MILLIS));
  }

  private long silentMillis(Peer peer) {
    return loop.runningMillis() - peer.heardAt;
  }

  private boolean heardSince(Node node, long moment) {
    return silentMillis(peer(node)) <= loop.elapsedMillis() - moment;
  }

  public boolean up(String name) {
    return find(name).filter(this::up).isPresent();
  }

  /** Whether a proxy has answered since a moment of {@link Loop#elapsedMillis}. */
  public boolean heardSince(String name, long moment) {
    return find(name).filter(node -> isSelf(node) || heardSince(node, moment)).isPresent();
  }

  /** For how long any of these proxies has held reports, going by its last heartbeat. */
  public long heldMillis(Set<String> names) {
    return others().stream()
        .filter(node -> names.contains(node.name()))
        .map(this::peer)
        .filter(peer -> peer.heldMillis > 0)
        .mapToLong(peer -> peer.heldMillis + silentMillis(peer))
        .reduce(0, Math::max);
  }

  /** The time within which half of the others answer. */
  private long roundTripMillis() {
    return median(Peer::roundTripMillis);
  }

  /** The same, by each one's worst of the last second. A thin link is slow only on and off. */
  public long peakRoundTripMillis() {
    return median(peer -> Math.max(peer.heartbeats.peakMillis(), peer.probes.peakMillis()));
  }

  private long median(ToLongFunction<Peer> millis) {
    long[] sorted = inContact().map(this::peer).mapToLong(millis).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** The least {@link #roundTripMillis} of any other that could lead, or {@link Long#MAX_VALUE}. */
  public long bestRoundTripMillis() {
    return inContact()
        .filter(node -> node.voter() && !node.draining())
        .mapToLong(node -> peer(node).toldRoundTripMillis)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  /** How slowly a proxy answers this one, or most others answer it, whichever is worse. */
  public long lagMillis(String name) {
    return find(name)
        .filter(node -> !isSelf(node))
        .map(this::peer)
        .map(peer -> Math.max(peer.roundTripMillis(), peer.toldRoundTripMillis))
        .orElse(0L);
  }

  /** How long the last empty call to another proxy took. */
  public long probeMillis(Node node) {
    return peer(node).probes.millis();
  }

  /** The others that are up, but much slower than the rest. */
  public Set<String> slow() {
    return slow(peer -> peer.slowness.slow());
  }

  /** The others that are up, and have long been too slow to rely on. */
  public Set<String> lastinglySlow() {
    return slow(peer -> peer.slowness.lasting());
  }

  private Set<String> slow(Predicate<Peer> test) {
    return names(others().stream().filter(node -> up(node) && test.test(peer(node))));
  }

  /** Whether most of the others find this proxy slow, and not just for a moment. */
  public boolean passedOver() {
    List<Peer> judges = inContact().map(this::peer).toList();
    return Quorum.reached(judges.stream().filter(peer -> peer.toldSlow).count(), judges.size());
  }

  /** Whether reports that are sent on from here can get their second copy in time. */
  public boolean passesReportsOn() {
    return !apart().isEmpty() && !ownSlowness.slow();
  }

  /**
   * Whether the proxies that this one can't reach may have both copies of a report, while another
   * that could lead reaches more.
   */
  public boolean outreached() {
    return shards.sites().span(down())
        && reachingMore().anyMatch(node -> node.voter() && !node.draining());
  }

  /** Whether some proxy reaches more than this one, so that those it misses may be sound. */
  public boolean othersReachMore() {
    return reachingMore().findAny().isPresent();
  }

  private Stream<Node> reachingMore() {
    int down = down().size();
    return inContact().filter(node -> up(node) && peer(node).toldDown < down);
  }

  private static Set<String> names(Stream<Node> nodes) {
    return nodes.map(Node::name).collect(ImmutableSet.toImmutableSet());
  }

  private Set<String> down() {
    return names(others().stream().filter(node -> !up(node)));
  }

  /** The proxies that are up in other sites, and so may hold a second copy. */
  public List<Node> apart() {
    return others().stream()
        .filter(node -> up(node) && shards.sites().apart(context.self().name(), node.name()))
        .toList();
  }

  private Stream<Node> inContact() {
    return others().stream()
        .filter(node -> loop.runningMillis() - peer(node).toldAt < CONTACT_MILLIS);
  }

  /** Whether some proxy, when it was last heard, could not read manifests of version 4. */
  public boolean anyOlder() {
    return others().stream().anyMatch(node -> peer(node).older);
  }

  /** Names this run of this proxy. */
  public long boot() {
    return boot;
  }

  /** When a proxy was last found to have restarted or left, by {@link Loop#elapsedMillis}. */
  public long lastLossAt() {
    return lastLossAt;
  }

  /** The others that are down, or have yet to be heard from. */
  public List<String> unreachable() {
    return others().stream()
        .filter(node -> !up(node) || !boots.containsKey(node.name()))
        .map(Node::name)
        .toList();
  }

  /** The others that have not answered since a moment of {@link Loop#elapsedMillis}. */
  public List<String> silentSince(long moment) {
    return others().stream().filter(node -> !heardSince(node, moment)).map(Node::name).toList();
  }

  /** Calls a proxy, which may be this one. The call fails as soon as that proxy is not up. */
  public <Q, R> CompletableFuture<R> call(Node to, RpcMethod<Q, R> method, Q request) {
    return call(to, this::up, method, request);
  }

  public <Q, R> CompletableFuture<R> call(String name, RpcMethod<Q, R> method, Q request) {
    return call(name, this::up, method, request);
  }

  /**
   * As {@link #call}, for work that is hedged if it is late. A busy proxy may fall silent for a
   * moment, so this fails only once it is out of contact.
   */
  public <Q, R> CompletableFuture<R> work(String name, RpcMethod<Q, R> method, Q request) {
    return call(name, this::inContact, method, request);
  }

  /** As some work, but fails as soon as a proxy is not up. The work itself goes on. */
  public <T> CompletableFuture<T> whileUp(Node proxy, CompletableFuture<T> work) {
    return up(proxy) ? await(proxy, this::up, work) : CompletableFuture.failedFuture(silent(proxy));
  }

  /** Whether a proxy has answered lately, though it may not be up just now. */
  public boolean inContact(String name) {
    return find(name).filter(this::inContact).isPresent();
  }

  private boolean inContact(Node node) {
    return isSelf(node) || silentMillis(peer(node)) < timeout(CONTACT_MILLIS);
  }

  private <Q, R> CompletableFuture<R> call(
      String name, Predicate<Node> alive, RpcMethod<Q, R> method, Q request) {
    return find(name)
        .map(node -> call(node, alive, method, request))
        .orElseGet(() -> CompletableFuture.failedFuture(unknown(name)));
  }

  private <Q, R> CompletableFuture<R> call(
      Node to, Predicate<Node> alive, RpcMethod<Q, R> method, Q request) {
    return alive.test(to)
        ? await(to, alive, context.network().call(to, method, request, CALL_MILLIS))
        : CompletableFuture.failedFuture(silent(to));
  }

  private <T> CompletableFuture<T> await(
      Node proxy, Predicate<Node> alive, CompletableFuture<T> work) {
    CompletableFuture<T> result = work.copy();
    Call call = new Call(proxy, alive, result);
    calls.add(call);
    return result.whenComplete((response, failure) -> calls.remove(call));
  }

  /** Tells every peer this proxy's time at once. */
  public void announce() {
    others().stream().filter(this::up).forEach(this::heartbeat);
    onTime.run();
  }

  private void tick() {
    for (Node node : others()) {
      Peer peer = peer(node);
      peer.heartbeats.tick();
      peer.probes.tick();
      if (peer.heartbeats.idle()) {
        heartbeat(node);
      }
      if (peer.probes.idle()) {
        peer.probes.time(
            context.network().call(node, ProxyProtocol.PROBE, Empty.VALUE, CALL_MILLIS));
      }
    }
    failCalls(call -> !call.alive.test(call.to));
    judgeSlowness();
    ownSlowness.tick(loop.elapsedMillis(), passedOver(), stalls.check());
  }

  private void judgeSlowness() {
    long usual = roundTripMillis();
    for (Node node : others()) {
      if (up(node)) {
        peer(node).slowness.tick(lagMillis(node.name()), usual, timeout(Slowness.LAG_MILLIS));
      }
    }
  }

  private void failCalls(Predicate<Call> hopeless) {
    for (Call call : List.copyOf(calls)) {
      if (hopeless.test(call)) {
        call.result.completeExceptionally(silent(call.to));
      }
    }
  }

  private void heartbeat(Node node) {
    Peer peer = peer(node);
    long sentAt = loop.elapsedMillis();
    CompletableFuture<Heartbeat> call =
        context
            .network()
            .call(node, ProxyProtocol.HEARTBEAT, own(), timeout(HEARTBEAT_CALL_MILLIS));
    loop.when(
        call,
        heartbeat -> {
          peer.failed = false;
          peer.heldMillis = heartbeat.heldMillis();
          peer.heardAt = loop.runningMillis();
          onHeartbeat(heartbeat, loop.elapsedMillis() - sentAt < SILENCE_MILLIS);
        },
        failure -> peer.failed = true);
    if (peer.heartbeats.idle()) {
      peer.heartbeats.time(call);
    }
  }

  private Heartbeat onHeartbeat(Heartbeat heartbeat, boolean fresh) {
    Long before = boots.put(heartbeat.proxy(), heartbeat.boot());
    if (!Objects.equals(before, heartbeat.boot())) {
      lastLossAt = loop.elapsedMillis();
      // A machine that lost its power may be back before it seemed silent, and resets nothing.
      failCalls(call -> before != null && call.to.name().equals(heartbeat.proxy()));
    }
    find(heartbeat.proxy())
        .map(this::peer)
        .ifPresent(
            peer -> {
              peer.toldAt = loop.runningMillis();
              peer.toldDown = heartbeat.down();
              peer.older = !heartbeat.fine();
              peer.toldRoundTripMillis = heartbeat.roundTripMillis();
              Set<String> slow = Objects.requireNonNullElse(heartbeat.slow(), Set.of());
              peer.toldSlow = slow.contains(context.self().name());
            });
    clock.heard(heartbeat, fresh);
    shedder.heard(heartbeat.proxy(), heartbeat.admitted(), heartbeat.pace());
    onTime.run();
    return own();
  }

  private long timeout(long liveMillis) {
    return context.settings().parameters().clock().timeoutMillis(liveMillis);
  }

  private Heartbeat own() {
    return new Heartbeat(
        context.self().name(),
        boot,
        clock.ownMillis(),
        loop.wallMillis(),
        heldMillis.getAsLong(),
        roundTripMillis(),
        slow(peer -> peer.slowness.remembered()),
        down().size(),
        shedder.shares(),
        shedder.pace(),
        true);
  }

  private Optional<Node> find(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  private Peer peer(Node node) {
    return peers.computeIfAbsent(node.name(), unused -> new Peer(loop));
  }

  private static CallException silent(Node node) {
    return new CallException(CallException.Code.LOST, node.name() + " is silent");
  }

  private static CallException unknown(String name) {
    return new CallException(CallException.Code.UNREACHABLE, name + " is not in the catalog");
  }
}
