package throng.proxy.peers;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.RpcMethod;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/**
 * The proxies, which of them answer, and calls to them. Such calls may be long, so they end not by
 * a short timeout but when the peer's heartbeats stop. A wrong guess here only costs time.
 */
public final class PeerClient {
  static final long SILENCE_MILLIS = 700;
  static final long CALL_MILLIS = 20_000;

  /** A peer that has been silent for this long is not just busy. */
  static final long CONTACT_MILLIS = 3000;

  /** A claim lapses for a moment between two steps of publishing. */
  private static final long CLAIM_MILLIS = 2 * Gossip.HEARTBEAT_MILLIS;

  private final NodeContext context;
  private final Loop loop;
  private final SlowLinks links;
  private final Map<String, Peer> peers = new HashMap<>();
  private final Set<Call> calls = new LinkedHashSet<>();
  private final long boot;
  private List<Node> nodes = List.of();
  private List<Node> others = List.of();
  private Shards shards = new Shards(nodes);
  private boolean allSlow;
  private long claimedAt = -CLAIM_MILLIS;
  private long lastLossAt = Long.MIN_VALUE;

  /** A wait for a proxy, which is given up once a test of that proxy fails. */
  private record Call(Node to, Predicate<Node> alive, CompletableFuture<?> result) {}

  /** A proxy's answer to a heartbeat, which was sent at a moment of {@link Loop#elapsedMillis}. */
  public record Answer(Heartbeat heartbeat, long askedAt) {}

  /** It learns who answers from a {@link Gossip}. */
  public PeerClient(NodeContext context) {
    this.context = context;
    loop = context.loop();
    links = new SlowLinks(this, context.settings().parameters().clock());
    boot = context.random().nextLong(1, Long.MAX_VALUE);
  }

  public void adopt(List<Node> proxies) {
    if (!proxies.stream()
        .map(Node::name)
        .toList()
        .containsAll(nodes.stream().map(Node::name).toList())) {
      lastLossAt = loop.elapsedMillis();
    }
    nodes = proxies;
    others = proxies.stream().filter(node -> !isSelf(node)).toList();
    shards = new Shards(proxies);
  }

  public List<Node> all() {
    return nodes;
  }

  public List<Node> others() {
    return others;
  }

  public Shards shards() {
    return shards;
  }

  public SlowLinks links() {
    return links;
  }

  void setAllSlow(boolean slow) {
    allSlow = slow;
  }

  /**
   * How long to wait before asking another proxy too. When all are slow for their load, that only
   * adds to it, so it is kept for one that is not just busy.
   */
  public long hedgeMillis(long usualMillis) {
    return timeout(allSlow ? CONTACT_MILLIS : usualMillis);
  }

  private boolean isSelf(Node node) {
    return node.name().equals(context.self().name());
  }

  public boolean up(Node node) {
    Peer peer = peer(node);
    return isSelf(node) || (!peer.failed && silentMillis(peer) < timeout(SILENCE_MILLIS));
  }

  public Optional<Answer> lastAnswer(Node node) {
    return Optional.ofNullable(peer(node).answer);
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

  /** Whether reports that are sent on from here can get their second copy in time. */
  public boolean passesReportsOn() {
    return !apart().isEmpty() && !links.slowToPassOn();
  }

  /**
   * Whether the proxies that this one can't reach may have both copies of a report, while another
   * that could lead reaches more.
   */
  public boolean outreached() {
    return shards.sites().span(down()) && reachingMore().anyMatch(this::couldLead);
  }

  /** Whether some proxy reaches more than this one, so that those it misses may be sound. */
  public boolean othersReachMore() {
    return reachingMore().findAny().isPresent();
  }

  private Stream<String> reachingMore() {
    int down = down().size();
    return recentWords().filter(told -> told.down() < down).map(Heartbeat::proxy).filter(this::up);
  }

  /** Whether another proxy that is up says that this leader is slow or gone. */
  public boolean findsLeaderSlow(String proxy, String leader) {
    Heartbeat told = peer(proxy).told;
    return up(proxy) && told != null && leader.equals(told.slowLeader());
  }

  /** Whether another proxy's heartbeats have just claimed the oldest unpublished release. */
  public boolean anotherPublishes() {
    return loop.elapsedMillis() - claimedAt < CLAIM_MILLIS;
  }

  /** The others that are up, and say that they are at work for a sealer. */
  public Stream<String> working() {
    return recentWords().filter(Heartbeat::working).map(Heartbeat::proxy).filter(this::up);
  }

  List<String> down() {
    return others().stream().filter(node -> !up(node)).map(Node::name).toList();
  }

  boolean couldLead(String name) {
    return find(name).filter(node -> node.voter() && !node.draining()).isPresent();
  }

  /** The proxies that are up in other sites, and so may hold a second copy. */
  public List<Node> apart() {
    return others().stream()
        .filter(node -> up(node) && shards.sites().apart(context.self().name(), node.name()))
        .toList();
  }

  /** The last heartbeats of the others, but for those that are too old to go by. */
  Stream<Heartbeat> recentWords() {
    return others().stream()
        .map(this::peer)
        .filter(peer -> loop.runningMillis() - peer.toldAt < CONTACT_MILLIS)
        .flatMap(peer -> Stream.ofNullable(peer.told));
  }

  /** Whether a peer's heartbeats come, even if this proxy's own are stuck on a thin link. */
  boolean isTalking(Peer peer) {
    return loop.runningMillis() - peer.toldAt < timeout(SILENCE_MILLIS);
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
        .filter(node -> !up(node) || peer(node).told == null)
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

  void failSilentCalls() {
    failCalls(call -> !call.alive.test(call.to));
  }

  void told(Heartbeat heartbeat) {
    Peer peer = peer(heartbeat.proxy());
    Heartbeat before = peer.told;
    peer.told = heartbeat;
    peer.toldAt = loop.runningMillis();
    claimedAt = heartbeat.publishing() ? loop.elapsedMillis() : claimedAt;
    if (before == null || before.boot() != heartbeat.boot()) {
      lastLossAt = loop.elapsedMillis();
      // A machine that lost its power may be back before it seemed silent, and resets nothing.
      failCalls(call -> before != null && call.to.name().equals(heartbeat.proxy()));
    }
  }

  private void failCalls(Predicate<Call> hopeless) {
    for (Call call : List.copyOf(calls)) {
      if (hopeless.test(call)) {
        call.result.completeExceptionally(silent(call.to));
      }
    }
  }

  private long timeout(long liveMillis) {
    return context.settings().parameters().clock().timeoutMillis(liveMillis);
  }

  private Optional<Node> find(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  Peer peer(Node node) {
    return peer(node.name());
  }

  Peer peer(String name) {
    return peers.computeIfAbsent(name, unused -> new Peer(loop));
  }

  private static CallException silent(Node node) {
    return new CallException(CallException.Code.LOST, node.name() + " is silent");
  }

  private static CallException unknown(String name) {
    return new CallException(CallException.Code.UNREACHABLE, name + " is not in the catalog");
  }
}
