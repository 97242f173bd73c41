package throng.storage.repair;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.model.ClockSource;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.Quorum;
import throng.model.Role;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.RpcMethod;
import throng.protocol.AdminProtocol;
import throng.protocol.PublishProtocol;
import throng.protocol.ReadProtocol;
import throng.protocol.RepairProtocol;
import throng.storage.common.StorageErrors;
import throng.storage.store.LocalStore;

/**
 * Keeps a server that has just started out of the gateways' majority until it has learned the
 * newest manifest, since it can't tell whether its disk is old.
 *
 * <p>A manifest is published to a majority. If this server was one of them and forgot, any half of
 * all servers, rounded up and not counting itself, includes one that remembers, if they have caught
 * up themselves. Peers that have not also answer, so that a whole cluster can start at once. One of
 * those may have forgotten too, so it then takes one peer more.
 *
 * <p>With too few peers alive for that, nothing that they say can show what was forgotten. On the
 * wall clock, it is enough to be given an epoch that ended after the start. On the feed clock it is
 * enough to be given the newest manifest by a proxy, which the leader does in turn for that reason.
 */
public final class StartupCatchUp {
  private static final long CALL_MILLIS = 2000;
  private static final long RETRY_MILLIS = 400;

  private final NodeContext context;
  private final Loop loop;
  private final LocalStore store;
  private final ForkResolver forks;
  private final Runnable onDone;
  private final long startedAt;
  private final Set<String> heard = new HashSet<>();
  private final Set<String> caughtUp = new HashSet<>();
  private final Deque<Node> untried = new ArrayDeque<>();

  /** When it started, by the fastest clock of itself and the peers that it has heard. */
  private long startedAtWall;

  private boolean roundBeganLate;
  private boolean heardProxy;
  private boolean toldByProxy;
  private int asking;
  private boolean done;

  public StartupCatchUp(
      NodeContext context, LocalStore store, ForkResolver forks, Runnable onDone) {
    this.context = context;
    this.loop = context.loop();
    this.store = store;
    this.forks = forks;
    this.onDone = onDone;
    startedAt = loop.elapsedMillis();
    startedAtWall = loop.wallMillis();
  }

  /** Begins a round of calls. */
  public void start() {
    if (!roundBeganLate) {
      heard.clear();
      caughtUp.clear();
      roundBeganLate = runningMillis() >= PublishProtocol.CALL_MILLIS;
    }
    peers().stream().filter(peer -> !caughtUp.contains(peer.name())).forEach(untried::add);
    proceed();
  }

  /** Notes a proxy's manifest, unless it may have been sent before the start. */
  public CompletableFuture<?> onPublished(CompletableFuture<?> stored) {
    boolean late = runningMillis() >= PublishProtocol.CALL_MILLIS;
    return stored.thenRun(
        () -> {
          heardProxy = true;
          toldByProxy |= late;
        });
  }

  /** As {@link ReadProtocol#LAST_CLOSED}. */
  public AdminProtocol.Closed lastClosed() {
    if (!heardProxy) {
      throw StorageErrors.unavailable("no proxy has sent it a manifest since its start");
    }
    return new AdminProtocol.Closed(store.chain().newest());
  }

  public Optional<String> problem() {
    return done
        ? Optional.empty()
        : Optional.of(
            "catching up: has heard from %d storage servers; it needs %d that are ready, or any %d"
                .formatted(among(heard), half(), halfAndOne()));
  }

  private void proceed() {
    done |= (heardEnough() && answersAreFinal()) || hasFreshEpoch();
    while (!done && !heardEnough() && asking < halfAndOne() - among(heard) && !untried.isEmpty()) {
      ask(untried.remove());
    }
    if (done) {
      onDone.run();
    } else if (asking == 0) {
      untried.clear();
      loop.schedule(RETRY_MILLIS, this::start);
    }
  }

  private boolean heardEnough() {
    return among(caughtUp) >= half() || among(heard) >= halfAndOne();
  }

  /**
   * A proxy may still count what this server confirmed just before it stopped, and only now be
   * reaching the rest of its majority. So, unless the cluster is new, early answers don't count.
   */
  private boolean answersAreFinal() {
    return roundBeganLate || store.chain().newest() == Epochs.NONE;
  }

  private boolean hasFreshEpoch() {
    Parameters parameters = context.settings().parameters();
    long newest = store.chain().newest();
    return Quorum.reached(1 + among(heard), servers().size())
        && newest != Epochs.NONE
        && (parameters.clock() == ClockSource.WALL
            ? parameters.epochs().endMillis(newest) > startedAtWall
            : toldByProxy);
  }

  /** Only a peer that has caught up answers a watch, so a second call tells whether it has. */
  private void ask(Node peer) {
    boolean again = heard.contains(peer.name());
    RpcMethod<ReadProtocol.Seen, ReadProtocol.News> method =
        again ? ReadProtocol.WATCH : RepairProtocol.NEWS;
    ReadProtocol.Seen seen = store.seen();
    // A watch by one who has seen nothing is answered at once.
    ReadProtocol.Seen asked = again ? new ReadProtocol.Seen(Epochs.NONE, -1, seen.head()) : seen;
    asking++;
    loop.when(
        context
            .network()
            .call(peer, method, asked, CALL_MILLIS)
            .thenCompose(news -> take(peer, asked, news)),
        adopted -> {
          if (again) {
            caughtUp.add(peer.name());
          } else {
            heard.add(peer.name());
            untried.add(peer);
          }
          answered();
        },
        failure -> answered());
  }

  private CompletableFuture<?> take(Node peer, ReadProtocol.Seen asked, ReadProtocol.News news) {
    startedAtWall = Math.max(startedAtWall, news.wallMillis() - runningMillis());
    return forks.adopt(peer, asked, news);
  }

  private void answered() {
    asking--;
    proceed();
  }

  /** How many of these are still servers: an answer may bring a newer catalog. */
  private long among(Set<String> names) {
    return servers().stream().map(Node::name).filter(names::contains).count();
  }

  private int half() {
    return Math.min(servers().size() - 1, Quorum.toBlock(servers().size()));
  }

  private int halfAndOne() {
    return Math.min(servers().size() - 1, half() + 1);
  }

  /** From the one that follows this in the catalog, so that all are asked alike. */
  private List<Node> peers() {
    String self = context.self().name();
    List<Node> peers = new ArrayList<>(servers());
    Collections.rotate(peers, -peers.stream().map(Node::name).toList().indexOf(self));
    peers.removeIf(peer -> peer.name().equals(self));
    return peers;
  }

  private List<Node> servers() {
    return store.catalogs().current().nodes(Role.STORAGE);
  }

  private long runningMillis() {
    return loop.elapsedMillis() - startedAt;
  }
}
