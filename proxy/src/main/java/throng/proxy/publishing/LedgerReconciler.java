package throng.proxy.publishing;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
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
import throng.proxy.decisions.LedgerEntry.NothingLost;
import throng.proxy.decisions.LedgerEntry.Resume;
import throng.proxy.decisions.LedgerEntry.StartOver;
import throng.proxy.decisions.LedgerState;
import throng.proxy.publishing.CatalogArbiter.Question;
import throng.proxy.storage.StorageClient;
import throng.proxy.storage.StorageHighWatermark;

/**
 * Keeps a ledger that has lost its tail, as when every proxy's disk is lost or restored from a
 * backup, from deciding anything twice. After each start, recovery or election that it wins, the
 * proxy asks storage what is newest there, and it seals and publishes nothing until the ledger has
 * got that far. It goes on asking now and then, since a server may return with a disk from before.
 */
public final class LedgerReconciler {
  public static final String REOPEN =
      "the cluster may have been restored from a backup, and takes no reports until"
          + " 'throng reopen' says how far it had been fed";

  private static final long RETRY_MILLIS = 250;

  /** One of the majority may have lost its disk, so the others are given a while to answer too. */
  private static final long STRAGGLERS_MILLIS = 500;

  /** Between the questions that it asks once it has heard enough. */
  private static final long PROBE_MILLIS = 2000;

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final StorageClient storage;
  private final CatalogArbiter catalogs;
  private final RevocationLease lease;
  private final Set<String> asking = new HashSet<>();

  /** The newest manifest that each server has shown. */
  private final Map<String, Manifest> heads = new TreeMap<>();

  /** The servers that have answered since the ledger last may have lost something. */
  private Set<String> heard = new HashSet<>();

  /** Those that have answered since this proxy was elected, perhaps by voters with old disks. */
  private Set<String> heardSinceElection = new HashSet<>();

  private LedgerState seen = LedgerState.NOTHING;
  private @Nullable Manifest newest;
  private long noticed = Epochs.NONE;
  private LedgerState probed = LedgerState.NOTHING;
  private int probes;
  private long catalogAgreedAt;
  private long majoritySince = Long.MAX_VALUE;
  private boolean heardEnough;
  private boolean heardUnconfirmed;
  private boolean appending;
  private String lastFailure = "";
  private Consumer<Node> onBehind = server -> {};

  public LedgerReconciler(
      NodeContext context, ClusterClock clock, LedgerClient ledgerClient, StorageClient storage) {
    this.context = context;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    this.storage = storage;
    loop = context.loop();
    catalogs = new CatalogArbiter(context);
    lease = new RevocationLease(loop);
    catalogAgreedAt = loop.elapsedMillis();
    context.router().answer(BackupProtocol.RECONCILE, call -> askAgain());
    loop.repeat(PROBE_MILLIS, this::probe);
  }

  /**
   * Tells a listener of a server that lacks the newest published manifest or, under the feed clock,
   * of each in turn: one that has just started may have no other way to learn that it is the
   * newest.
   */
  void onBehind(Consumer<Node> listener) {
    onBehind = listener;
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
    if (lease.poll(ledgerClient.ledger().problems().isEmpty())) {
      catalog().nodes(Role.STORAGE).forEach(this::probe);
    }
    Optional<Catalog> lost = lostCatalog().or(this::unrecordedSettings);
    if (lost.isEmpty() || cannotAppend()) {
      catalogAgreedAt = loop.elapsedMillis();
    }
    boolean leading = ledgerClient.ledger().leading();
    boolean mayAppend = heardEnough && (leading || ledgerClient.ledger().problems().isEmpty());
    if (mayAppend && !catalogs.awaitsBlocks(catalog()) && !appending && dispute().isEmpty()) {
      if (leading) {
        lost.<LedgerEntry>map(Change::new)
            .or(this::lostHistory)
            .or(this::endOfRecovery)
            .ifPresent(this::append);
      } else if (loop.elapsedMillis() - catalogAgreedAt > PROBE_MILLIS) {
        // The leader may never be shown the change that this proxy has seen.
        lost.filter(Catalog::wasChanged).map(Change::new).ifPresent(this::append);
      }
    }
  }

  /**
   * The leader asks one server in turn, or all if publishing stands still. A proxy without a ledger
   * asks all, since nobody else will tell it who is revoked, and so does one that sees a dispute.
   */
  private void probe() {
    LedgerState now = ledgerClient.now();
    boolean stuck = !probed.unpublished().isEmpty() && probed.published() == now.published();
    probed = now;
    List<Node> servers = catalog().nodes(Role.STORAGE);
    boolean leading = ledgerClient.ledger().leading();
    if ((leading && stuck) || lease.isWaking() || cannotAppend()) {
      servers.forEach(this::probe);
    } else if (leading) {
      probe(servers.get(Math.floorMod(probes++, servers.size())));
    }
  }

  private boolean cannotAppend() {
    return dispute().isPresent() || !ledgerClient.ledger().problems().isEmpty();
  }

  private void probe(Node server) {
    if (asking.add(server.name())) {
      long published = ledgerClient.now().published();
      loop.when(
          read(server),
          shown -> {
            asking.remove(server.name());
            if (awaitsOperator()) {
              // Nothing has been decided yet, so a server that brings later epochs is followed.
              learn(shown);
            }
            boolean behind = shown.newest() < published;
            if ((behind || !clock.hasDeadlines()) && ledgerClient.ledger().leading()) {
              onBehind.accept(server);
            }
          },
          failure -> asking.remove(server.name()));
    }
  }

  /** Whether the ledger is known to have every catalog and manifest that storage has. */
  public boolean caughtUp() {
    return !waiting() && !isBehind();
  }

  /**
   * Whether only the operator knows what was cloaked before the ledger was lost. Storage may be
   * from a backup, and the feed clock, unlike the wall's, has gone back with it.
   */
  public boolean awaitsOperator() {
    return !clock.hasDeadlines() && ledgerClient.now().resumed();
  }

  /** Whether storage has shown a catalog that the ledger lacks, or may lack. */
  public boolean catalogIsBehind() {
    return lostCatalog().isPresent() || dispute().isPresent();
  }

  /** Why it can't be told which catalog is the live one, and what the operator has to do. */
  public Optional<String> dispute() {
    return ruling().dispute();
  }

  /** Whether the ledger, or most of storage, has lately had the chance to say who is revoked. */
  public boolean knowsRevocations() {
    return lease.holds(this::majority);
  }

  public boolean isRevoked(String name) {
    return catalog().revoked().contains(name);
  }

  /** Epochs up to this one were decided. If the ledger has lost them, they must become a gap. */
  public long noticed() {
    return noticed;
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
    return (heardUnconfirmed || !heard.isEmpty()) && !catalogIsBehind();
  }

  public Optional<String> problem() {
    if (!heardEnough) {
      return Optional.of("waiting for storage" + lastFailure);
    }
    if (waiting() && dispute().isEmpty()) {
      return Optional.of(
          "the ledger is behind storage, and waits for %s, which may have its last manifest; start it, with an empty data/ if its disk is lost, or run 'throng node remove --force'"
              .formatted(String.join(", ", unheard().stream().map(Node::name).toList())));
    }
    LedgerState now = ledgerClient.now();
    boolean gapIsDue = noticed() > now.lastEpoch() && !now.recovered() && !awaitsOperator();
    return Optional.of(dispute().orElse("the ledger is behind storage"))
        .filter(why -> gapIsDue || isBehind());
  }

  /** What only an operator can mend, though the proxy does its job meanwhile. */
  public List<String> warnings() {
    return catalogs.warnings(catalog());
  }

  /** A manifest on a single server is final too, so a lost epoch is a gap only if none has it. */
  private boolean waiting() {
    return !heardEnough || (noticed > ledgerClient.now().lastEpoch() && !unheard().isEmpty());
  }

  private boolean isBehind() {
    return catalogIsBehind() || lostHistory().isPresent();
  }

  /**
   * A later manifest than the ledger's. Or an earlier one, if most servers hold others than the
   * ledger has decided: they will refuse all that it has yet to publish. Or any, after a recovery,
   * if storage has notice of an unpublished epoch: that may have been of another release.
   */
  private Optional<LedgerEntry> lostHistory() {
    LedgerState now = ledgerClient.now();
    boolean inDoubt = now.recovered() && noticed > now.published();
    if (newest != null
        && (newest.epoch() > now.lastEpoch() || (inDoubt && now.mayResumeFrom(newest)))) {
      return Optional.of(new Resume(newest));
    }
    Map<String, Manifest> others = Maps.filterValues(heads, now::lacks);
    return majority(others.keySet())
        ? others.values().stream().max(Comparator.comparingLong(Manifest::epoch)).map(Resume::new)
        : Optional.<LedgerEntry>of(new StartOver()).filter(first -> inDoubt && now.mayStartOver());
  }

  /**
   * A recovery ends in a gap up to the present. Under the feed clock that would take the next epoch
   * that is fed, and without a notice no decision that was lost can have left.
   */
  private Optional<LedgerEntry> endOfRecovery() {
    LedgerState now = ledgerClient.now();
    return now.recovered()
            && !clock.hasDeadlines()
            && !now.resumed()
            && noticed <= now.published()
            && heardMajoritySinceElection()
        ? Optional.of(new NothingLost(now.lastEpoch()))
        : Optional.empty();
  }

  private Optional<Catalog> lostCatalog() {
    return ruling().change();
  }

  private CatalogArbiter.Ruling ruling() {
    return catalogs.rule(Question.of(ledgerClient.catalog(), ledgerClient.now(), newest));
  }

  /** The ledger records the catalog that it seals by, which may be only in the settings. */
  private Optional<Catalog> unrecordedSettings() {
    Catalog decided = ledgerClient.now().catalog();
    return Optional.of(ledgerClient.catalog())
        .filter(catalog -> decided == null || catalog.version() > decided.version());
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

  /** For when storage may have changed under a running ledger. */
  private Empty askAgain() {
    heard = new HashSet<>();
    newest = null;
    startOver();
    return Empty.VALUE;
  }

  /** Asks storage afresh, and completes once enough has answered, or could have. */
  public CompletableFuture<?> refresh() {
    askAgain();
    poll();
    CompletableFuture<?> done = new CompletableFuture<>();
    completeOnceHeard(done, loop.elapsedMillis() + PublishProtocol.CALL_MILLIS);
    return done;
  }

  private void completeOnceHeard(CompletableFuture<?> done, long deadline) {
    if (heardEnough || loop.elapsedMillis() >= deadline) {
      done.complete(null);
    } else {
      loop.schedule(RETRY_MILLIS, () -> completeOnceHeard(done, deadline));
    }
  }

  private void startOver() {
    heardEnough = false;
    majoritySince = Long.MAX_VALUE;
  }

  private void ask(Node server) {
    List<Set<String>> rounds = List.of(heard, heardSinceElection);
    loop.when(
        read(server),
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
  private CompletableFuture<StorageHighWatermark> read(Node server) {
    long asked = loop.elapsedMillis();
    return storage
        .call(server, PublishProtocol.TIP, Empty.VALUE)
        .thenCompose(tip -> read(server, tip, asked));
  }

  private CompletableFuture<StorageHighWatermark> read(
      Node server, PublishProtocol.Tip tip, long asked) {
    return loop.offload(() -> StorageHighWatermark.in(tip, context.publisherKey()))
        .thenApply(
            shown -> {
              learnCatalog(server, shown);
              heads.remove(server.name());
              if (tip.unconfirmed()) {
                heardUnconfirmed = true;
                throw new IllegalStateException(server.name() + " has yet to hear from its peers");
              }
              shown.manifest().ifPresent(head -> heads.put(server.name(), head));
              lease.noteAnswer(server.name(), asked);
              return shown;
            });
  }

  private void learnCatalog(Node server, StorageHighWatermark shown) {
    Catalog before = catalog();
    boolean rival = catalogs.show(server.name(), shown, ledgerClient.catalog());
    if (rival && heardEnough) {
      // The choice between two catalogs goes by what the servers hold now.
      heard = new HashSet<>();
    }
    if (!catalog().equals(before)) {
      context.onCatalog().accept(catalog());
    }
    if (rival || !catalog().nodes(Role.STORAGE).equals(before.nodes(Role.STORAGE))) {
      startOver();
    }
  }

  private void learn(StorageHighWatermark shown) {
    if (heardEnough && shown.noticed() > Math.max(noticed, ledgerClient.now().lastEpoch())) {
      // Earlier answers may be from before that epoch's manifest.
      heard = new HashSet<>();
      startOver();
    }
    noticed = Math.max(noticed, shown.noticed());
    shown
        .manifest()
        .filter(manifest -> newest == null || manifest.epoch() > newest.epoch())
        .ifPresent(manifest -> newest = manifest);
    poll();
  }

  private void append(LedgerEntry entry) {
    appending = true;
    loop.when(ledgerClient.append(entry), done -> appending = false, failure -> appending = false);
  }
}
