package throng.proxy;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import throng.model.Catalog;
import throng.model.ClockSource;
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

  private final NodeContext context;
  private final Loop loop;
  private final Decisions decisions;
  private final StorageTier storage;
  private final long startedAt;
  private final Set<String> asking = new HashSet<>();

  /** The servers that have answered since the ledger last may have lost something. */
  private Set<String> heard = new HashSet<>();

  private Decided seen = Decided.NOTHING;
  private Newest newest = Newest.NOTHING;
  private long majoritySince = Long.MAX_VALUE;
  private long stragglersMillis = STRAGGLERS_MILLIS;
  private boolean heardEnough;
  private boolean led;
  private boolean appending;
  private String lastFailure = "";

  Reconciler(NodeContext context, Decisions decisions, StorageTier storage) {
    this.context = context;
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
    boolean leading = decisions.ledger().leading();
    if (leading && !led) {
      // It may owe the lead to voters with old disks. Reports are waiting, so a majority must do.
      long wait = heardEnough ? 0 : stragglersMillis;
      heard = new HashSet<>();
      startOver();
      stragglersMillis = wait;
    }
    seen = now;
    led = leading;
    if (!heardEnough) {
      long time = loop.elapsedMillis();
      majoritySince = heardMajority() ? Math.min(majoritySince, time) : Long.MAX_VALUE;
      heardEnough = unheard().isEmpty() || majoritySince <= time - stragglersMillis;
    }
    if (waiting()) {
      unheard().stream().filter(server -> asking.add(server.name())).forEach(this::ask);
    }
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
    return context.settings().parameters().clock() == ClockSource.FEED && decisions.now().resumed();
  }

  /** Whether this proxy, as the leader, may seal an epoch. */
  boolean reconciled() {
    return led && caughtUp() && !awaitsOperator();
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
    return !heard.isEmpty() && lostCatalog().isEmpty();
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
    return catalog().nodes(Role.STORAGE).stream()
        .filter(server -> !heard.contains(server.name()))
        .toList();
  }

  private boolean heardMajority() {
    return 2 * unheard().size() < catalog().nodes(Role.STORAGE).size();
  }

  private void startOver() {
    heardEnough = false;
    majoritySince = Long.MAX_VALUE;
    stragglersMillis = STRAGGLERS_MILLIS;
  }

  private void ask(Node server) {
    Set<String> round = heard;
    loop.when(
        storage
            .call(server, Publishing.TIP, Empty.VALUE)
            .thenCompose(tip -> loop.offload(() -> Newest.in(tip, context.publisherKey()))),
        shown -> {
          asking.remove(server.name());
          round.add(server.name());
          learn(shown);
        },
        failure -> {
          lastFailure = ": " + failure.getMessage();
          loop.schedule(RETRY_MILLIS, () -> asking.remove(server.name()));
        });
  }

  private void learn(Newest shown) {
    long version = catalog().version();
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
