package throng.proxy.publishing;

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
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.net.rpc.Empty;
import throng.protocol.BackupProtocol;
import throng.protocol.PublishProtocol;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerEntry;
import throng.proxy.decisions.LedgerEntry.Change;
import throng.proxy.decisions.LedgerEntry.Resume;
import throng.proxy.decisions.LedgerState;
import throng.proxy.storage.StorageClient;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Keeps a ledger that has lost its tail, as when every proxy's disk is lost or restored from a
 * backup, from deciding anything twice. After each start, recovery or election that it wins, the
 * proxy asks storage what is newest there, and it seals and publishes nothing until the ledger has
 * got that far.
 */
public final class LedgerReconciler {
  public static final String REOPEN =
      "the cluster may have been restored from a backup, and takes no reports until"
          + " 'throng reopen' says how far it had been fed";

  private static final long RETRY_MILLIS = 250;

  /** One of the majority may have lost its disk, so the others are given a while to answer too. */
  private static final long STRAGGLERS_MILLIS = 500;

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final StorageClient storage;
  private final Set<String> asking = new HashSet<>();

  /** The servers that have answered since the ledger last may have lost something. */
  private Set<String> heard = new HashSet<>();

  /** Those that have answered since this proxy was elected, perhaps by voters with old disks. */
  private Set<String> heardSinceElection = new HashSet<>();

  private LedgerState seen = LedgerState.NOTHING;
  private StorageHighWatermark newest = StorageHighWatermark.NOTHING;
  private long majoritySince = Long.MAX_VALUE;
  private boolean heardEnough;
  private boolean heardUnconfirmed;
  private boolean appending;
  private String lastFailure = "";

  public LedgerReconciler(
      NodeContext context, ClusterClock clock, LedgerClient ledgerClient, StorageClient storage) {
    this.context = context;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    this.storage = storage;
    loop = context.loop();
    context.router().answer(BackupProtocol.RECONCILE, call -> askAgain());
  }

  /** Asks whoever has yet to be heard. If the ledger is behind storage, the leader mends it. */
  public void poll() {
    LedgerState now = ledgerClient.now();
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
    if (heardEnough && !appending && ledgerClient.ledger().leading()) {
      missing().ifPresent(this::append);
    }
  }

  /** Whether the ledger is known to have every catalog and manifest that storage has. */
  public boolean caughtUp() {
    return !waiting() && missing().isEmpty();
  }

  /**
   * Whether only the operator knows what was cloaked before the ledger was lost. Storage may be
   * from a backup, and the feed clock, unlike the wall's, has gone back with it.
   */
  public boolean awaitsOperator() {
    return !clock.hasDeadlines() && ledgerClient.now().resumed();
  }

  /** Whether storage has shown a catalog that the ledger lacks. */
  public boolean catalogIsBehind() {
    return lostCatalog().isPresent();
  }

  /** Epochs up to this one were decided. If the ledger has lost them, they must become a gap. */
  public long noticed() {
    return newest.noticed();
  }

  /** Whether most of storage has answered since the ledger last may have lost something. */
  public boolean heardMajority() {
    return majoritySince != Long.MAX_VALUE;
  }

  /** Forgets who has answered since the last election, so that all are asked again. */
  public void onElection() {
    heardSinceElection = new HashSet<>();
  }

  /** Asks whoever has not answered since the last election. */
  public void pollSinceElection() {
    askAllBut(heardSinceElection);
  }

  public boolean heardMajoritySinceElection() {
    return majority(heardSinceElection);
  }

  /**
   * Whether the catalog may be changed. That takes no majority of storage, since the change may be
   * what restores one.
   */
  public boolean hasNewestCatalog() {
    return (heardUnconfirmed || !heard.isEmpty()) && lostCatalog().isEmpty();
  }

  public Optional<String> problem() {
    if (!heardEnough) {
      return Optional.of("waiting for storage" + lastFailure);
    }
    if (waiting()) {
      return Optional.of(
          "the ledger is behind storage, and waits for %s, which may have its last manifest"
              .formatted(String.join(", ", unheard().stream().map(Node::name).toList())));
    }
    LedgerState now = ledgerClient.now();
    boolean gapIsDue = noticed() > now.lastEpoch() && !now.recovered() && !awaitsOperator();
    return gapIsDue || missing().isPresent()
        ? Optional.of("the ledger is behind storage")
        : Optional.empty();
  }

  /** A manifest on a single server is final too, so a lost epoch is a gap only if none has it. */
  private boolean waiting() {
    return !heardEnough
        || (newest.noticed() > ledgerClient.now().lastEpoch() && !unheard().isEmpty());
  }

  private Optional<LedgerEntry> missing() {
    return lostCatalog()
        .<LedgerEntry>map(Change::new)
        .or(
            () ->
                newest
                    .manifest()
                    .filter(manifest -> manifest.epoch() > ledgerClient.now().lastEpoch())
                    .map(Resume::new));
  }

  private Optional<Catalog> lostCatalog() {
    return newest.catalog().filter(catalog -> catalog.version() > ledgerClient.catalog().version());
  }

  /** The settings may be old, so any one server's word on who the servers are is taken up. */
  private Catalog catalog() {
    return lostCatalog().orElseGet(ledgerClient::catalog);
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
        storage
            .call(server, PublishProtocol.TIP, Empty.VALUE)
            .thenCompose(tip -> read(server, tip)),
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
  private CompletableFuture<StorageHighWatermark> read(Node server, PublishProtocol.Tip tip) {
    return loop.offload(() -> StorageHighWatermark.in(tip, context.publisherKey()))
        .thenApply(
            shown -> {
              if (tip.unconfirmed()) {
                heardUnconfirmed = true;
                learn(new StorageHighWatermark(Optional.empty(), shown.catalog(), Epochs.NONE));
                throw new IllegalStateException(server.name() + " has yet to hear from its peers");
              }
              return shown;
            });
  }

  private void learn(StorageHighWatermark shown) {
    long version = catalog().version();
    if (heardEnough && shown.noticed() > Math.max(noticed(), ledgerClient.now().lastEpoch())) {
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

  private void append(LedgerEntry entry) {
    appending = true;
    loop.when(ledgerClient.append(entry), done -> appending = false, failure -> appending = false);
  }
}
