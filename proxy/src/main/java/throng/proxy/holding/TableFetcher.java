package throng.proxy.holding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shards;
import throng.model.Node;
import throng.net.CallException;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.decisions.Decision;
import throng.proxy.memory.BufferPool;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Claim;
import throng.proxy.peers.PeerClient;
import throng.proxy.phones.PhoneTable;
import throng.proxy.wire.ProxyProtocol;
import throng.proxy.wire.ProxyProtocol.TablePart;
import throng.proxy.wire.ProxyProtocol.TableRequest;

/**
 * Gets the phone tables that this proxy should have and lacks, and serves its own. It should have a
 * shard's if the last decision names it, if feeds send that shard to it, or if a sealer asks. It
 * copies them in a race with a {@link TableRebuild} where there can be one, and only while they
 * fit. Those that the next epoch waits for go side by side, and the others at a {@link CopyPace}.
 */
final class TableFetcher {
  static final long RETRY_MILLIS = 250;

  /** A rebuild gives the verdicts as well as the table, so a copy lets it go first for so long. */
  private static final long HEAD_START_MILLIS = 1000;

  private static final int COPIES = 2;

  /** A copy mostly waits for its next part, so it takes about so many to fill the links. */
  private static final int MOST_AT_ONCE = 8;

  /** Of the others, while the proxy is idle. Each takes a megabyte of its links at a time. */
  private static final int MOST_UNAWAITED = 4;

  private static final Logger LOG = LoggerFactory.getLogger(TableFetcher.class);

  private final String self;
  private final CopyPace pace;
  private final Loop loop;
  private final PeerClient peers;
  private final TableStore tables;
  private final TableCopier copier;
  private final TableLoans loans;
  private final ScanRunner runner;

  /** For each shard, a table that every other proxy has said that it lacks. */
  private final long[] lost = new long[Shards.COUNT];

  /** The shards whose tables of the last decision a sealer has asked it to copy. */
  private final Set<Integer> asked = new HashSet<>();

  /** The shards that are being copied, or wait for their next try. */
  private final Set<Integer> fetching = new HashSet<>();

  private final Map<Integer, CatchUp> catchUps = new TreeMap<>();

  private @Nullable Decision before;
  private @Nullable Decision decision;
  private long decidedAt;
  private @Nullable TableRebuild rebuild;
  private boolean lackedRoom;
  private int turn;

  TableFetcher(
      NodeContext context,
      PeerClient peers,
      TableStore tables,
      ScanRunner runner,
      BufferPool pool,
      CopyPace pace) {
    this.pace = pace;
    this.runner = runner;
    this.peers = peers;
    this.tables = tables;
    copier =
        new TableCopier(
            context.loop(),
            peers,
            pool,
            this::hasRoomFor,
            (shard, call) -> pace.run(() -> isAwaited(shard), call),
            runner::onCopied);
    self = context.self().name();
    loop = context.loop();
    loans = new TableLoans(loop, tables, pool);
    context.router().on(ProxyProtocol.FETCH_TABLE, this::serve);
  }

  /**
   * Takes the newest decision, once this proxy has made what it can of it. A table that the
   * decision started from is kept, since its standby may need it.
   */
  void follow(Decision newest, @Nullable HeldEpoch reports) {
    catchUps.values().forEach(catchUp -> catchUp.follow(newest, reports));
    asked.clear();
    before = decision;
    decision = newest;
    decidedAt = loop.elapsedMillis();
    if (rebuild != null) {
      rebuild.stop();
    }
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      Decision.Shard decided = newest.shards().get(shard);
      if (tables.find(shard, decided.base()).isEmpty()
          && tables.find(shard, decided.table()).isEmpty()) {
        tables.put(shard, null);
      }
    }
  }

  /** Rebuilds the decision's tables of which this proxy has the parcels, and says when it ends. */
  CompletableFuture<?> rebuild(Decision newest, IntPredicate hasParcels, IntConsumer make) {
    Map<Integer, List<String>> keepers = new TreeMap<>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      if (lacks(shard) && hasParcels.test(shard)) {
        List<String> sources = sources(before == null ? newest : before, shard);
        sources.removeAll(newest.shards().get(shard).holders());
        keepers.put(shard, sources);
      }
    }
    rebuild = new TableRebuild(loop, copier, tables, newest, keepers, make);
    return rebuild.ended();
  }

  /** Copies some more of the last decision's tables, which the next epoch waits for. */
  void alsoCopy(Set<Integer> shards) {
    if (asked.addAll(shards)) {
      poll();
    }
  }

  /** The shards whose newest tables it lacks, and may yet make. */
  Set<Integer> rebuilding() {
    return rebuild == null ? Set.of() : rebuild.pending();
  }

  /** How many tables it has yet to fetch. */
  long lacking() {
    return IntStream.range(0, Shards.COUNT).filter(this::lacks).count();
  }

  /** How many tables it will have once it has fetched those. */
  int wanted() {
    return (int) IntStream.range(0, Shards.COUNT).filter(this::wants).count();
  }

  /** How many times its present phones those will have, going by what the last decision counted. */
  double growth() {
    return (double) counted(this::wants) / Math.max(1, counted(tables::has));
  }

  /** Whether the table that it last tried to fetch did not fit. */
  boolean lacksRoom() {
    return lackedRoom && lacking() > 0;
  }

  private boolean wants(int shard) {
    return tables.has(shard) || lacks(shard);
  }

  /** A shard in which none were counted still has a table, so each has one more. */
  private long counted(IntPredicate some) {
    Decision last = decision;
    return IntStream.range(0, Shards.COUNT)
        .filter(some)
        .mapToLong(shard -> last == null ? 1 : last.shards().get(shard).phones() + 1L)
        .sum();
  }

  /**
   * A table of which so many bytes have come is taken to be no smaller than the others. Visitors
   * may pass their room by half, since the next epoch then counts them afresh.
   */
  private boolean hasRoomFor(long bytes) {
    MemoryAccount account = copier.pool().account();
    long table = Math.max(bytes, tables.meanBytes(account));
    boolean fits =
        account.fitsTables(table)
            && account.fits(Claim.TAKEOVER, 2 * table - bytes)
            && copier.pool().fitsArena(Claim.TAKEOVER, table - bytes)
            && account.visitorsFullness(tables.visitorBytes()) <= 1.5;
    lackedRoom = !fits;
    return fits;
  }

  void poll() {
    loans.endIdle();
    pace.poll();
    Decision newest = decision;
    if (newest == null) {
      return;
    }
    Set<Integer> rebuilt = rebuilding();
    Set<Integer> later = loop.elapsedMillis() - decidedAt < HEAD_START_MILLIS ? rebuilt : Set.of();
    fetchInTurn(newest, shard -> isAwaited(shard) && !later.contains(shard), MOST_AT_ONCE);
    fetchInTurn(newest, shard -> !later.contains(shard), pace.isCalm() ? MOST_UNAWAITED : 1);
  }

  /** Whether the next epoch waits for a shard's table. */
  private boolean isAwaited(int shard) {
    return asked.contains(shard) || (rebuild != null && rebuild.isPending(shard));
  }

  /** Starts on some shards' tables, until so many are on their way. */
  private void fetchInTurn(Decision newest, IntPredicate some, int most) {
    int first = turn;
    for (int tried = 0; tried < Shards.COUNT && fetching.size() < most; tried++) {
      int shard = (first + tried) % Shards.COUNT;
      if (some.test(shard) && lacks(shard) && !fetching.contains(shard) && anotherFits()) {
        turn = shard + 1;
        fetch(newest, shard);
      }
    }
  }

  /** Copies that each fit alone must not leave each other too little to end. */
  private boolean anotherFits() {
    MemoryAccount account = copier.pool().account();
    long bytes = (fetching.size() + 1) * tables.meanBytes(account);
    return fetching.isEmpty()
        || (account.fitsTables(bytes) && account.fits(Claim.TAKEOVER, 2 * bytes));
  }

  private void fetch(Decision newest, int shard) {
    TableRequest request =
        new TableRequest(newest.epoch(), shard, newest.shards().get(shard).table(), 0);
    CatchUp since = new CatchUp(request, copier.pool());
    fetching.add(shard);
    catchUps.put(shard, since);
    loop.when(
        copier
            .copy(request, sources(newest, shard), () -> since.isPossible() && lacks(shard))
            .thenCompose(copy -> settle(request, copy, since))
            .whenComplete(
                (settled, failure) -> {
                  catchUps.remove(shard);
                  since.close();
                }),
        settled -> resume(shard, settled ? 0 : RETRY_MILLIS),
        failure -> resume(shard, RETRY_MILLIS));
  }

  /** The other proxies, those that a decision names first. */
  private List<String> sources(Decision naming, int shard) {
    Set<String> sources = new LinkedHashSet<>(naming.shards().get(shard).holders());
    peers.shards().preference(shard).forEach(node -> sources.add(node.name()));
    sources.retainAll(peers.others().stream().map(Node::name).toList());
    return new ArrayList<>(sources);
  }

  /** Gives whether the table is now here, or known to be nowhere. */
  private CompletableFuture<Boolean> settle(
      TableRequest request, TableCopier.Copy copy, CatchUp since) {
    int shard = request.shard();
    PhoneTable table = copy.table();
    if (table == null) {
      boolean nowhere = copy.unanswered().isEmpty() && !rebuilding().contains(shard);
      lost[shard] = nowhere ? request.table() : lost[shard];
      return completedFuture(nowhere);
    }
    LOG.debug("copied shard {} of epoch {}", shard, request.epoch());
    return since
        .replay(new TableRef(request.table(), completedFuture(table)), runner, tables)
        .thenApply(done -> true);
  }

  private void resume(int shard, long delayMillis) {
    loop.schedule(
        delayMillis,
        () -> {
          fetching.remove(shard);
          poll();
        });
  }

  private boolean lacks(int shard) {
    if (decision == null) {
      return false;
    }
    Decision.Shard decided = decision.shards().get(shard);
    return decided.table() != Decision.NONE
        && decided.table() != lost[shard]
        && tables.find(shard, decided.table()).isEmpty()
        && (decided.holders().contains(self)
            || asked.contains(shard)
            || isSentTo(self, peers.shards(), shard)
            || inherits(decided, shard));
  }

  /**
   * A draining holder's table goes to the next proxy that is up, since one that is down may never
   * take it.
   */
  private boolean inherits(Decision.Shard decided, int shard) {
    List<Node> order = peers.shards().preference(shard);
    return order.stream()
            .anyMatch(node -> node.draining() && decided.holders().contains(node.name()))
        && order.stream()
            .map(Node::name)
            .filter(name -> name.equals(self) || peers.up(name))
            .limit(COPIES)
            .anyMatch(self::equals);
  }

  /** Whether a proxy holds a shard's reports while all are up. */
  static boolean isSentTo(String proxy, Shards shards, int shard) {
    return shards.preference(shard).stream()
        .limit(COPIES)
        .anyMatch(node -> node.name().equals(proxy));
  }

  private CompletableFuture<TablePart> serve(TableRequest request) {
    return loans.part(request, runner.past()).orElseGet(() -> completedFuture(missing(request)));
  }

  private TablePart missing(TableRequest request) {
    if (decision == null || decision.epoch() < request.epoch()) {
      throw new CallException(CallException.Code.UNAVAILABLE, "this proxy is behind the ledger");
    }
    if (rebuilding().contains(request.shard())) {
      throw new CallException(CallException.Code.UNAVAILABLE, "that table is yet to be made");
    }
    return new TablePart(false, 0, 0, List.of(), List.of(), List.of(), List.of(), true, null);
  }
}
