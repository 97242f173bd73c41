package throng.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Node;
import throng.model.Quorum;
import throng.model.Role;
import throng.net.Empty;
import throng.net.Loop;
import throng.net.NodeContext;
import throng.protocol.Backups;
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

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final Decisions decisions;
  private final StorageTier storage;
  private final Set<String> asking = new HashSet<>();

  /** The servers that have answered since the ledger last may have lost something. */
  private Set<String> heard = new HashSet<>();

  /** Those that have answered since this proxy was elected, perhaps by voters with old disks. */
  private Set<String> heardSinceElection = new HashSet<>();

  private Decided seen = Decided.NOTHING;
  private Newest newest = Newest.NOTHING;
  private long majoritySince = Long.MAX_VALUE;
  private boolean heardEnough;
  private boolean heardUnconfirmed;
  private boolean appending;
  private String lastFailure = "";

  Reconciler(NodeContext context, ClusterClock clock, Decisions decisions, StorageTier storage) {
    this.context = context;
    this.clock = clock;
    this.decisions = decisions;
    this.storage = storage;
    loop = context.loop();
    context.router().answer(Backups.RECONCILE, call -> askAgain());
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
    if (heardEnough && !appending && decisions.ledger().leading()) {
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

  /** Whether storage has shown a catalog that the ledger lacks. */
  boolean catalogIsBehind() {
    return lostCatalog().isPresent();
  }

  /** Epochs up to this one were decided. If the ledger has lost them, they must become a gap. */
  long noticed() {
    return newest.noticed();
  }

  /** Whether most of storage has answered since the ledger last may have lost something. */
  boolean heardMajority() {
    return majoritySince != Long.MAX_VALUE;
  }

  /** Forgets who has answered since the last election, so that all are asked again. */
  void onElection() {
    heardSinceElection = new HashSet<>();
  }

  /** Asks whoever has not answered since the last election. */
  void pollSinceElection() {
    askAllBut(heardSinceElection);
  }

  boolean heardMajoritySinceElection() {
    return majority(heardSinceElection);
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
    return !Quorum.blocked(serversBut(names).size(), catalog().nodes(Role.STORAGE).size());
  }

  private void askAllBut(Set<String> names) {
    serversBut(names).stream().filter(server -> asking.add(server.name())).forEach(this::ask);
  }

  /** For when an operator has restored storage under a running ledger. */
  private Empty askAgain() {
    heard = new HashSet<>();
    startOver();
    return Empty.VALUE;
  }

  private void startOver() {
    heardEnough = false;
    majoritySince = Long.MAX_VALUE;
  }

  private void ask(Node server) {
    List<Set<String>> rounds = List.of(heard, heardSinceElection);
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
