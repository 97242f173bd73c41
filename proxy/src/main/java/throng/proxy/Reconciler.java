package throng.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Role;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.NodeContext;
import throng.protocol.Publishing;
import throng.proxy.Entry.Change;
import throng.proxy.Entry.Resume;

/**
 * Keeps a ledger that has lost its tail, as when every proxy's disk is lost or restored from a
 * backup, from deciding anything twice. After each start, recovery or election that it wins, the
 * proxy asks storage what is newest there, and it seals and publishes nothing until the ledger has
 * got that far.
 */
final class Reconciler {
  static final String REOPEN =
      "the cluster may have been restored from a backup, and takes no reports until"
          + " 'throng reopen' says how far it had been fed";

  private static final long RETRY_MILLIS = 250;

  /** One of the majority may have lost its disk, so the others are given a while to answer too. */
  private static final long STRAGGLERS_MILLIS = 500;

  /** How long a new leader waits for storage; and if storage may still be starting. */
  private static final long LEAD_MILLIS = 1500;

  private static final long FIRST_LEAD_MILLIS = 30_000;

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final Decisions decisions;
  private final StorageTier storage;
  private final long startedAt;
  private final Set<String> asking = new HashSet<>();

  /** The servers that have answered since the ledger last may have lost something. */
  private Set<String> heard = new HashSet<>();

  /** Those that have answered since this proxy was elected, perhaps by voters with old disks. */
  private Set<String> heardAsLeader = new HashSet<>();

  private Decided seen = Decided.NOTHING;
  private Newest newest = Newest.NOTHING;
  private long majoritySince = Long.MAX_VALUE;
  private boolean heardEnough;
  private boolean heardUnconfirmed;
  private boolean leading;
  private long electedAt;
  private boolean appending;
  private String lastFailure = "";

  Reconciler(NodeContext context, ClusterClock clock, Decisions decisions, StorageTier storage) {
    this.context = context;
    this.clock = clock;
    this.decisions = decisions;
    this.storage = storage;
    loop = context.loop();
    startedAt = loop.elapsedMillis();
  }

  /** Asks whoever has yet to be heard. If the ledger is behind storage, the leader mends it. */
  void poll() {
    Decided now = decisions.now();
    if (now.lastEpoch() < seen.lastEpoch() || (now.recovered() && !seen.recovered())) {
      heard = new HashSet<>();
      startOver();
    }
    seen = now;
    if (!heardEnough) {
      long time = loop.elapsedMillis();
      majoritySince = majority(heard) ? Math.min(majoritySince, time) : Long.MAX_VALUE;
      heardEnough = unheard().isEmpty() || majoritySince <= time - STRAGGLERS_MILLIS;
    }
    if (waiting()) {
      askAllBut(heard);
    }
    checkElection();
    if (heardEnough && !appending && leading) {
      missing().ifPresent(this::append);
    }
  }

  /** Whether the ledger is known to have every catalog and manifest that storage has. */
  boolean caughtUp() {
    return !waiting() && missing().isEmpty();
  }

  /**
   * Whether only the operator knows what was cloaked before the ledger was lost. Storage may be
   * from a backup, and the feed clock, unlike the wall's, has gone back with it.
   */
  boolean awaitsOperator() {
    return !clock.hasDeadlines() && decisions.now().resumed();
  }

  /** Whether this proxy, as the leader, may seal an epoch. */
  boolean reconciled() {
    return leading && majority(heardAsLeader) && caughtUp() && !awaitsOperator();
  }

  /** Why feeds must stay away: a proxy with an old catalog would vouch for revoked proxies. */
  Optional<String> refusalOfFeeds() {
    return awaitsOperator()
        ? Optional.of(REOPEN)
        : lostCatalog().map(newer -> "this proxy's catalog is behind");
  }

  /** Epochs up to this one were decided. If the ledger has lost them, they must become a gap. */
  long noticed() {
    return newest.noticed();
  }

  /** Whether this proxy has been told who is revoked: by storage, or else by the ledger. */
  boolean knowsRevoked() {
    return majoritySince != Long.MAX_VALUE
        || (loop.elapsedMillis() - startedAt > STRAGGLERS_MILLIS
            && decisions.ledger().problems().isEmpty());
  }

  /**
   * Whether the catalog may be changed. That takes no majority of storage, since the change may be
   * what restores one.
   */
  boolean hasNewestCatalog() {
    return (heardUnconfirmed || !heard.isEmpty()) && lostCatalog().isEmpty();
  }

  Optional<String> problem() {
    if (!heardEnough) {
      return Optional.of("waiting for storage" + lastFailure);
    }
    if (waiting()) {
      return Optional.of(
          "the ledger is behind storage, and waits for %s, which may have its last manifest"
              .formatted(String.join(", ", unheard().stream().map(Node::name).toList())));
    }
    Decided now = decisions.now();
    boolean gapIsDue = noticed() > now.lastEpoch() && !now.recovered() && !awaitsOperator();
    return gapIsDue || missing().isPresent()
        ? Optional.of("the ledger is behind storage")
        : Optional.empty();
  }

  /** A manifest on a single server is final too, so a lost epoch is a gap only if none has it. */
  private boolean waiting() {
    return !heardEnough || (newest.noticed() > decisions.now().lastEpoch() && !unheard().isEmpty());
  }

  private Optional<Entry> missing() {
    return lostCatalog()
        .<Entry>map(Change::new)
        .or(
            () ->
                newest
                    .manifest()
                    .filter(manifest -> manifest.epoch() > decisions.now().lastEpoch())
                    .map(Resume::new));
  }

  private Optional<Catalog> lostCatalog() {
    return newest.catalog().filter(catalog -> catalog.version() > decisions.catalog().version());
  }

  /** The settings may be old, so any one server's word on who the servers are is taken up. */
  private Catalog catalog() {
    return lostCatalog().orElseGet(decisions::catalog);
  }

  private List<Node> unheard() {
    return serversBut(heard);
  }

  private List<Node> serversBut(Set<String> names) {
    return catalog().nodes(Role.STORAGE).stream()
        .filter(server -> !names.contains(server.name()))
        .toList();
  }

  private boolean majority(Set<String> names) {
    return 2 * serversBut(names).size() < catalog().nodes(Role.STORAGE).size();
  }

  /** A new leader asks storage again. If it gets no answer, another proxy may. */
  private void checkElection() {
    if (leading != decisions.ledger().leading()) {
      leading = !leading;
      electedAt = loop.elapsedMillis();
      heardAsLeader = new HashSet<>();
    }
    if (leading && !majority(heardAsLeader)) {
      askAllBut(heardAsLeader);
      if (loop.elapsedMillis() - electedAt > (heardEnough ? LEAD_MILLIS : FIRST_LEAD_MILLIS)) {
        decisions.ledger().standAside();
      }
    }
  }

  private void askAllBut(Set<String> names) {
    serversBut(names).stream().filter(server -> asking.add(server.name())).forEach(this::ask);
  }

  private void startOver() {
    heardEnough = false;
    majoritySince = Long.MAX_VALUE;
  }

  private void ask(Node server) {
    List<Set<String>> rounds = List.of(heard, heardAsLeader);
    loop.when(
        storage.call(server, Publishing.TIP, Empty.VALUE).thenCompose(tip -> read(server, tip)),
        shown -> {
          asking.remove(server.name());
          rounds.forEach(round -> round.add(server.name()));
          learn(shown);
        },
        failure -> {
          lastFailure = ": " + failure.getMessage();
          loop.schedule(RETRY_MILLIS, () -> asking.remove(server.name()));
        });
  }

  /**
   * An unconfirmed server may hold the history from before a restore, so it is asked again. Only
   * its catalog is taken, since changing that may be what brings a majority back.
   */
  private CompletableFuture<Newest> read(Node server, Publishing.Tip tip) {
    return loop.offload(() -> Newest.in(tip, context.publisherKey()))
        .thenApply(
            shown -> {
              if (tip.unconfirmed()) {
                heardUnconfirmed = true;
                learn(new Newest(Optional.empty(), shown.catalog(), Epochs.NONE));
                throw new IllegalStateException(server.name() + " has yet to hear from its peers");
              }
              return shown;
            });
  }

  private void learn(Newest shown) {
    long version = catalog().version();
    if (heardEnough && shown.noticed() > Math.max(noticed(), decisions.now().lastEpoch())) {
      // Earlier answers may be from before that epoch's manifest.
      heard = new HashSet<>();
      startOver();
    }
    newest = newest.or(shown);
    if (catalog().version() > version) {
      context.onCatalog().accept(catalog());
      startOver();
    }
    poll();
  }

  private void append(Entry entry) {
    appending = true;
    loop.when(decisions.append(entry), done -> appending = false, failure -> appending = false);
  }
}
