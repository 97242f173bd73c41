package throng.proxy.peers;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import throng.ledger.Ledger;
import throng.model.Node;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.proxy.clock.ClusterClock;
import throng.proxy.shedding.LoadShedder;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.Heartbeat;

/** Trades heartbeats with every other proxy, and hands what they say to whom it concerns. */
public final class Gossip {
  static final long HEARTBEAT_MILLIS = 200;

  private final NodeContext context;
  private final Loop loop;
  private final PeerClient peers;
  private final LeaderWatch leaderWatch;
  private final LeadersWork leadersWork;
  private final ClusterClock clock;
  private final LoadShedder shedder;
  private final LongSupplier heldMillis;
  private final BooleanSupplier publishing;
  private final BooleanSupplier working;
  private final LongSupplier optOuts;
  private final Runnable onTime;

  /** {@code onTime} runs whenever the cluster's time may have moved. */
  public Gossip(
      NodeContext context,
      PeerClient peers,
      Ledger ledger,
      ClusterClock clock,
      LoadShedder shedder,
      LongSupplier heldMillis,
      BooleanSupplier publishing,
      BooleanSupplier working,
      LongSupplier optOuts,
      Runnable onTime) {
    this.optOuts = optOuts;
    this.working = working;
    this.context = context;
    this.peers = peers;
    this.clock = clock;
    this.shedder = shedder;
    this.heldMillis = heldMillis;
    this.publishing = publishing;
    this.onTime = onTime;
    loop = context.loop();
    leadersWork = new LeadersWork(loop, ledger);
    leaderWatch = new LeaderWatch(context.self().name(), peers, ledger, leadersWork);
    loop.repeatInStep(HEARTBEAT_MILLIS, this::tick);
    context
        .router()
        .answer(
            ProxyProtocol.HEARTBEAT,
            heartbeat -> {
              take(heartbeat, false);
              return own(heartbeat.proxy());
            });
    context.router().answer(ProxyProtocol.PROBE, nothing -> nothing);
    context.network().onLinkClosed(this::suspect);
  }

  /** A heartbeat to a process that has died fails at once, so its takeover waits for no tick. */
  private void suspect(Node node) {
    peers.others().stream()
        .filter(peer -> peer.name().equals(node.name()) && peers.up(peer))
        .forEach(this::heartbeat);
  }

  /** Sends every peer a heartbeat at once. */
  public void announce() {
    peers.others().stream().filter(peers::up).forEach(this::heartbeat);
    onTime.run();
  }

  private void tick() {
    leadersWork.tick();
    peers.links().tick();
    peers.setAllSlow(shedder.outpaced());
    for (Node node : peers.others()) {
      Peer peer = peers.peer(node);
      if (peer.heartbeats.idle()) {
        heartbeat(node);
      }
      if (peer.probes.idle()) {
        peer.probes.time(
            context.network().call(node, ProxyProtocol.PROBE, Empty.VALUE, PeerClient.CALL_MILLIS));
      }
    }
    peers.failSilentCalls();
    watchLeader();
  }

  private void watchLeader() {
    if (leaderWatch.poll()) {
      announce();
    }
  }

  private void heartbeat(Node node) {
    Peer peer = peers.peer(node);
    long sentAt = loop.elapsedMillis();
    long timeout = context.settings().parameters().clock().timeoutMillis(PeerClient.CONTACT_MILLIS);
    CompletableFuture<Heartbeat> call =
        context.network().call(node, ProxyProtocol.HEARTBEAT, own(node.name()), timeout);
    loop.when(
        call,
        heartbeat -> {
          peer.failed = false;
          peer.heldMillis = heartbeat.heldMillis();
          peer.heardAt = loop.runningMillis();
          peer.answer = new PeerClient.Answer(heartbeat, sentAt);
          long roundTrip = loop.elapsedMillis() - sentAt;
          clock.timed(heartbeat, roundTrip);
          take(heartbeat, roundTrip < PeerClient.SILENCE_MILLIS);
        },
        failure -> {
          peer.failed = true;
          watchLeader();
        });
    if (peer.heartbeats.idle()) {
      peer.heartbeats.time(call);
    }
  }

  private void take(Heartbeat heartbeat, boolean fresh) {
    peers.told(heartbeat);
    clock.heard(heartbeat, fresh);
    shedder.heard(heartbeat.proxy(), heartbeat.admitted(), heartbeat.pace());
    shedder.heardAdding(heartbeat.proxy(), heartbeat.addingRate());
    watchLeader();
    onTime.run();
  }

  private Heartbeat own(String addressee) {
    return new Heartbeat(
        context.self().name(),
        peers.boot(),
        clock.ownMillis(),
        loop.wallMillis(),
        heldMillis.getAsLong(),
        peers.links().meanMillis(addressee),
        peers.links().lagMillis(),
        leaderWatch.slowLeader(),
        peers.down().size(),
        shedder.shares(),
        shedder.pace(),
        publishing.getAsBoolean(),
        leadersWork.delayMillis(),
        working.getAsBoolean(),
        shedder.addingRate(),
        optOuts.getAsLong());
  }
}
