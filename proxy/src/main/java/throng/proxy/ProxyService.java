package throng.proxy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.client.wire.FeedProtocol;
import throng.ledger.Ledger;
import throng.ledger.RatisLedger;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.Role;
import throng.net.Credentials;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.NodeContext;
import throng.net.NodeStatus;
import throng.net.Service;
import throng.net.http.Routes;
import throng.protocol.Administration;

/**
 * A proxy. A report passes through its parts in this order: {@link Intake}, {@link Holder}, {@link
 * Sealer}, {@link Publisher}, and back to the feed through {@link VerdictDesk}.
 */
public final class ProxyService implements Service {
  private static final long TICK_MILLIS = 100;

  /** Holders keep an unsealed epoch this much longer than any sealer would ask for it. */
  private static final long KEEP_MILLIS = 15_000;

  private static final long SKEW_WARNING_MILLIS = 2000;
  private static final long LAG_WARNING_MILLIS = 5000;

  private final Door door;
  private final NodeContext context;
  private final Loop loop;
  private final Epochs epochs;
  private final Dockets dockets;
  private final ClusterClock clock;
  private final Peers peers;
  private final Holder holder;
  private final Intake intake;
  private final Decisions decisions;
  private final Reconciler reconciler;
  private final LeaderCheck leaderCheck;
  private final Visitors visitors;
  private final Sealer sealer;
  private final Publisher publisher;
  private @Nullable Catalog adopted;

  /**
   * Starts a proxy on the real ledger, letting reports take two fifths of the heap's size beside
   * it.
   */
  public static Service start(NodeContext context, Credentials credentials, Routes http) {
    new JsonIntake(context, credentials.phoneKey()).addTo(http);
    return new ProxyService(
        context,
        credentials.signingKey(),
        Runtime.getRuntime().maxMemory() * 2 / 5,
        replica -> {
          try {
            return RatisLedger.start(
                context.settings(), credentials, context.data().resolve("ledger"), replica);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  ProxyService(
      NodeContext node,
      PrivateKey signingKey,
      long maxHeldBytes,
      Function<Ledger.Replica, Ledger> ledger) {
    door = new Door(node);
    context = door.inside();
    loop = context.loop();
    epochs = context.settings().parameters().epochs();
    ProxyMetrics metrics = new ProxyMetrics(context.metrics());
    decisions = new Decisions(context, ledger, this::onDecided);
    StorageTier storage = new StorageTier(context, decisions);
    clock = ClusterClock.of(context, storage);
    peers = new Peers(context, clock, this::heldMillis, this::onTime);
    dockets = new Dockets(epochs);
    RulingStore rulings = new RulingStore(context);
    holder = new Holder(context, clock, peers, dockets, rulings, maxHeldBytes);
    intake = new Intake(context, clock, peers, holder, metrics);
    reconciler = new Reconciler(context, clock, decisions, storage);
    leaderCheck = new LeaderCheck(loop, decisions, reconciler);
    visitors = new Visitors(context, peers, decisions);
    sealer =
        new Sealer(context, clock, peers, decisions, reconciler, leaderCheck, visitors, metrics);
    publisher = new Publisher(context, signingKey, clock, decisions, storage, reconciler);
    new VerdictDesk(context, clock, peers, decisions, rulings).serve(context.router());
    new CatalogDesk(context, clock, decisions, reconciler, publisher.catalogs())
        .serve(context.router());
    context
        .router()
        .on(Administration.REOPEN, new Reopening(decisions, reconciler, sealer)::reopen);
    // Outside the door: the feed clock waits only so long after a start for all feeds to be heard.
    node.router().answer(FeedProtocol.PROGRESS, this::onProgress);

    metrics.gauge(
        "throng_seal_lag_seconds", "How long the next epoch is overdue", () -> lag() / 1e3);
    metrics.gauge(
        "throng_clock_skew_seconds",
        "This clock less the cluster's",
        () -> clock.skewMillis() / 1e3);
    metrics.gauge(
        "throng_no_reports_seconds",
        "For how long the newest epochs are empty",
        () -> FeedSilence.millis(context.settings().parameters(), decisions.now()) / 1e3);
    metrics.gauge("throng_coverage", "The newest epoch's coverage", this::coverage);
    metrics.gauge("throng_held_reports", "Reports in this proxy's memory", holder::rows);
    metrics.gauge(
        "throng_ledger_leader", "1 on the leader", () -> decisions.ledger().leading() ? 1 : 0);
    adopt(decisions.catalog());
    loop.execute(this::onTime);
    loop.repeat(TICK_MILLIS, this::tick);
  }

  @Override
  public NodeStatus status() {
    List<String> problems = new ArrayList<>(decisions.ledger().problems());
    reconciler.problem().ifPresent(problems::add);
    boolean alone = peers.others().stream().noneMatch(peers::up);
    if (alone) {
      problems.add("no other proxy answers");
    } else {
      clock.obstacle().ifPresent(problems::add);
    }
    boolean ready = problems.isEmpty() && door.isOpen();
    if (reconciler.awaitsOperator()) {
      problems.add(Reconciler.REOPEN);
    }
    publisher.problem().ifPresent(problems::add);
    if (!alone && !peers.unreachable().isEmpty()) {
      problems.add("can't reach " + String.join(", ", peers.unreachable()));
    }
    if (holder.underReplicated()) {
      problems.add("may have the only copy of some reports, until their epoch is published");
    }
    if (visitors.incomplete()) {
      problems.add("is fetching the last hour's visits to named places");
    }
    if (Math.abs(clock.skewMillis()) > SKEW_WARNING_MILLIS) {
      problems.add(
          "its clock is %+d s off the cluster's; mend it, or run 'throng clock accept' if most proxies' clocks have moved and are right"
              .formatted(clock.skewMillis() / 1000));
    }
    long last = decisions.now().lastEpoch();
    if (clock.hasDeadlines() && clock.current() != Epochs.NONE && last > clock.current()) {
      problems.add(
          "every report is late until %s, which is already closed"
              .formatted(epochs.start(last + 1)));
    }
    if (lag() > LAG_WARNING_MILLIS) {
      problems.add("the next epoch is %d s overdue".formatted(lag() / 1000));
    }
    Catalog catalog = decisions.catalog();
    boolean leading = decisions.ledger().leading();
    if (leading) {
      FeedSilence.problem(context.settings().parameters(), decisions.now())
          .ifPresent(problems::add);
    }
    boolean draining = catalog.node(context.self().name()).map(Node::draining).orElse(true);
    return new NodeStatus(
        ready,
        leading,
        decisions.now().published(),
        catalog.version(),
        draining && !leading && holder.idle(),
        problems);
  }

  @Override
  public void close() {
    decisions.ledger().close();
  }

  private void tick() {
    if (clock.tick()) {
      peers.announce();
    }
    holder.noticeStall();
    holder.forgetThrough(Sealer.expired(clock, KEEP_MILLIS));
    if (clock.untilNextClose() < TICK_MILLIS) {
      loop.schedule(clock.untilNextClose(), this::onTime);
    }
    onTime();
    publisher.poll();
  }

  private Empty onProgress(FeedProtocol.Progress progress) {
    boolean moved = clock.heard(progress);
    // Before time moves, since that may close the epoch that this accounts for.
    dockets.heard(progress);
    if (moved) {
      peers.announce();
    }
    return Empty.VALUE;
  }

  private void onTime() {
    reconciler.poll();
    leaderCheck.poll();
    door.poll(reconciler, decisions.ledger());
    sealer.poll();
  }

  private void onDecided() {
    adopt(decisions.catalog());
    holder.onDecided(decisions.now());
    dockets.onDecided(decisions.now().lastEpoch());
    onTime();
    publisher.poll();
  }

  private void adopt(Catalog catalog) {
    if (adopted == null || adopted.version() != catalog.version()) {
      adopted = catalog;
      peers.adopt(catalog.nodes(Role.PROXY));
      intake.adopt(catalog.places());
      decisions.ledger().members(catalog.nodes(Role.PROXY));
      context.onCatalog().accept(catalog);
    }
  }

  private long heldMillis() {
    return holder.heldMillis();
  }

  private long lag() {
    return clock.lagMillis(decisions.now().published());
  }

  private double coverage() {
    Manifest last = decisions.now().last();
    return last == null ? 0 : last.coverage();
  }
}
