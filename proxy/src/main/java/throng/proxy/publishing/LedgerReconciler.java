package throng.proxy.publishing;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import throng.model.Catalog;
import throng.model.Epochs;
import throng.model.Manifest;
import throng.model.Node;
import throng.model.PrivacyRecords;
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
import throng.proxy.decisions.LedgerEntry.TimelyChange;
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
      "the cluster's disks may have been restored or put back, so it takes no reports until"
          + " 'throng reopen' says how far it had been fed";

  /** Between the questions that it asks once it has heard enough. */
  private static final long PROBE_MILLIS = 2000;

  private final NodeContext context;
  private final Loop loop;
  private final ClusterClock clock;
  private final LedgerClient ledgerClient;
  private final StorageSurvey survey;
  private final CatalogArbiter catalogs;
  private final RevocationLease lease;
  private final RollbackGuard rollback;

  private LedgerState seen = LedgerState.NOTHING;
  private LedgerState probed = LedgerState.NOTHING;
  private int probes;
  private long catalogAgreedAt;
  private boolean appending;
  private BiConsumer<Node, Boolean> onBehind = (server, hasCatalog) -> {};

  public LedgerReconciler(
      NodeContext context,
      ClusterClock clock,
      LedgerClient ledgerClient,
      StorageClient storage,
      RollbackGuard rollback) {
    this.rollback = rollback;
    this.context = context;
    this.clock = clock;
    this.ledgerClient = ledgerClient;
    loop = context.loop();
    catalogs = new CatalogArbiter(context);
    lease = new RevocationLease(loop);
    survey = new StorageSurvey(context, storage, lease, new Answers());
    catalogAgreedAt = loop.elapsedMillis();
    context.router().answer(BackupProtocol.RECONCILE, call -> askAgain());
    loop.repeat(PROBE_MILLIS, this::probe);
  }

  /**
   * Tells a listener of a server that lacks the newest published manifest or, under the feed clock,
   * of each in turn: one that has just started may have no other way to learn that it is the
   * newest. It also says whether the server has a catalog.
   */
  void onBehind(BiConsumer<Node, Boolean> listener) {
    onBehind = listener;
  }

  /** Asks whoever has yet to be heard. If the ledger is behind storage, the leader mends it. */
  public void poll() {
    LedgerState now = ledgerClient.now();
    if (now.lastEpoch() < seen.lastEpoch() || (now.recovered() && !seen.recovered())) {
      survey.newRound();
    }
    seen = now;
    survey.poll();
    if (!clock.hasDeadlines()) {
      rollback.askOthers(catalog());
      if (caughtUp() && !awaitsOperator()) {
        rollback.trust(now.published());
      }
    }
    if (lease.poll(ledgerClient.ledger().problems().isEmpty())) {
      catalog().nodes(Role.STORAGE).forEach(this::probe);
    }
    Optional<Catalog> lost = lostCatalog().or(this::unrecordedSettings);
    if (lost.isEmpty() || cannotAppend()) {
      catalogAgreedAt = loop.elapsedMillis();
    }
    boolean leading = ledgerClient.ledger().leading();
    boolean mayAppend =
        survey.heardEnough() && (leading || ledgerClient.ledger().problems().isEmpty());
    if (mayAppend && !catalogs.awaitsBlocks(catalog()) && !appending && dispute().isEmpty()) {
      if (leading) {
        lost.map(this::change)
            .or(this::lostHistory)
            .or(this::endOfRecovery)
            .ifPresent(this::append);
      } else if (loop.elapsedMillis() - catalogAgreedAt > PROBE_MILLIS) {
        // The leader may never be shown the change that this proxy has seen.
        lost.map(this::change).ifPresent(this::append);
      }
    }
  }

  /** An exclusion that is brought back must not begin in an epoch that was decided meanwhile. */
  private LedgerEntry change(Catalog next) {
    return PrivacyRecords.of(next).lackedBy(ledgerClient.catalog()).isEmpty()
        ? new Change(next)
        : new TimelyChange(new Change(next), ledgerClient.now().lastEpoch());
  }

  /**
   * The leader asks one server in turn, or all if publishing stands still. A proxy without a ledger
   * asks all, since nobody else will tell it who is revoked, and so does one that sees a dispute.
   */
  private void probe() {
    LedgerState now = ledgerClient.now();
    catalogs.readConfirmation(now);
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
    long published = ledgerClient.now().published();
    survey.probe(
        server,
        shown -> {
          if (awaitsOperator()) {
            // Nothing has been decided yet, so a server that brings later epochs is followed.
            survey.learn(shown);
          }
          boolean behind = shown.newest() < published;
          if ((behind || !clock.hasDeadlines()) && ledgerClient.ledger().leading()) {
            onBehind.accept(server, shown.catalog().isPresent());
          }
        });
  }

  /** A manifest that this proxy must publish, since a lost ledger may have begun to. */
  Optional<Manifest> unfinished() {
    return survey.unfinished().filter(any -> ledgerClient.ledger().leading() && !catalogIsBehind());
  }

  /** Whether the ledger is known to have every catalog and manifest that storage has. */
  public boolean caughtUp() {
    return !survey.isWaiting() && !isBehind();
  }

  /**
   * Whether only the operator knows what was cloaked before the ledger was lost or put back.
   * Storage may be from a backup, and the feed clock, unlike the wall's, has gone back with it.
   */
  public boolean awaitsOperator() {
    LedgerState now = ledgerClient.now();
    long onDisks =
        survey.heardEnough() ? Math.max(now.lastEpoch(), survey.lastKnown()) : Long.MAX_VALUE;
    return !clock.hasDeadlines() && (now.resumed() || rollback.doubts(now.last(), onDisks));
  }

  /** Takes the operator's word that the ledger has every epoch that was fed. */
  public void trustDisks() {
    rollback.trust(ledgerClient.now().published());
  }

  /** The last epoch that a proxy remembers from before its start, or {@link Epochs#NONE}. */
  public long remembered() {
    return rollback.remembered();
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
    return lease.holds(survey::isMajority);
  }

  public boolean isRevoked(String name) {
    return catalog().revoked().contains(name);
  }

  /** Epochs up to this one were decided. If the ledger has lost them, they must become a gap. */
  public long noticed() {
    return survey.noticed();
  }

  /** Whether most of storage has answered since the ledger last may have lost something. */
  public boolean heardMajority() {
    return survey.heardMajority();
  }

  /** Forgets who has answered since the last election, so that all are asked again. */
  public void onElection() {
    survey.onElection();
  }

  /** Asks whoever has not answered since the last election. */
  public void pollSinceElection() {
    survey.pollSinceElection();
  }

  public boolean heardMajoritySinceElection() {
    return survey.heardMajoritySinceElection();
  }

  /**
   * Whether the catalog may be changed. That takes no majority of storage, since the change may be
   * what restores one.
   */
  public boolean hasNewestCatalog() {
    return survey.heardAny() && !catalogIsBehind();
  }

  public Optional<String> problem() {
    if (!survey.heardEnough()) {
      return Optional.of("waiting for storage" + survey.lastFailure());
    }
    if (survey.needsEveryServer() && dispute().isEmpty()) {
      return Optional.of(
          "the ledger is behind storage, and waits for %s, which may have its last manifest; start it, with an empty data/ if its disk is lost, or run 'throng node remove --force'"
              .formatted(String.join(", ", survey.unheard().stream().map(Node::name).toList())));
    }
    LedgerState now = ledgerClient.now();
    boolean gapIsDue = noticed() > now.lastEpoch() && !now.recovered() && !awaitsOperator();
    return Optional.of(dispute().orElse("the ledger is behind storage"))
        .filter(why -> gapIsDue || !caughtUp());
  }

  /** What only an operator can mend, though the proxy does its job meanwhile. */
  public List<String> warnings() {
    return catalogs.warnings(catalog());
  }

  private boolean isBehind() {
    return catalogIsBehind() || lostHistory().isPresent();
  }

  private Optional<LedgerEntry> lostHistory() {
    return LostHistory.resumption(ledgerClient.now(), survey);
  }

  private Optional<LedgerEntry> endOfRecovery() {
    return clock.hasDeadlines()
        ? Optional.empty()
        : LostHistory.endWithoutGap(ledgerClient.now(), survey);
  }

  private Optional<Catalog> lostCatalog() {
    return ruling().change();
  }

  private CatalogArbiter.Ruling ruling() {
    return catalogs.rule(Question.of(ledgerClient.catalog(), ledgerClient.now(), survey.newest()));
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

  /** For when storage may have changed under a running ledger. */
  private Empty askAgain() {
    survey.forgetNewest();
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
    if (survey.heardEnough() || loop.elapsedMillis() >= deadline) {
      done.complete(null);
    } else {
      loop.schedule(StorageSurvey.RETRY_MILLIS, () -> completeOnceHeard(done, deadline));
    }
  }

  private void append(LedgerEntry entry) {
    appending = true;
    loop.when(ledgerClient.append(entry), done -> appending = false, failure -> appending = false);
  }

  private final class Answers implements StorageSurvey.Owner {
    @Override
    public List<Node> servers() {
      return catalog().nodes(Role.STORAGE);
    }

    @Override
    public long lastEpoch() {
      return ledgerClient.now().lastEpoch();
    }

    @Override
    public boolean canFollow(Manifest manifest) {
      return manifest.stamp().filter(stamp -> stamp.version() <= catalog().version()).isPresent()
          && manifest.fits(catalog(), context.settings().parameters().epochs());
    }

    @Override
    public void onCatalog(Node server, StorageHighWatermark shown) {
      Catalog before = catalog();
      boolean rival = catalogs.show(server.name(), shown, ledgerClient.catalog());
      if (!catalog().equals(before)) {
        context.onCatalog().accept(catalog());
        ledgerClient.ledger().hearOf(catalog().nodes(Role.PROXY));
      }
      if (rival && survey.heardEnough()) {
        // The choice between two catalogs goes by what the servers hold now.
        survey.newRound();
      } else if (rival || !servers().equals(before.nodes(Role.STORAGE))) {
        survey.recount();
      }
    }

    @Override
    public void onAnswer() {
      poll();
    }
  }
}
