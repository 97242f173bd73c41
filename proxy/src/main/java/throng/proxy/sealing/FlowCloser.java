package throng.proxy.sealing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Shards;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Epochs;
import throng.model.FlowProgress;
import throng.model.Manifest;
import throng.model.ManifestPart;
import throng.model.Node;
import throng.model.Parameters;
import throng.model.flows.FlowBlock;
import throng.model.flows.FlowDay;
import throng.model.flows.FlowPairs;
import throng.model.flows.FlowPeriod;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.decisions.Decision;
import throng.proxy.decisions.LedgerClient;
import throng.proxy.decisions.LedgerState;
import throng.proxy.flows.FlowSchedule;
import throng.proxy.peers.PeerClient;
import throng.proxy.wire.FlowProtocol;
import throng.proxy.wire.FlowProtocol.CloakTask;
import throng.proxy.wire.FlowProtocol.Cloaked;
import throng.proxy.wire.FlowProtocol.Closing;

/**
 * Has each closed hour of flows cloaked, and with a day's last hour the day. That goes on beside
 * the epochs, and whichever is sealed next carries the blocks. So no epoch waits, and only the
 * ledger's first release of an hour leaves. See {@code journal/flows.md}.
 */
final class FlowCloser {
  private static final Logger LOG = LoggerFactory.getLogger(FlowCloser.class);

  private static final long OVERDUE_MILLIS = 5 * 60_000;

  /** Under the feed clock, the epochs wait for so many attempts at an hour. */
  private static final int AWAITED_ATTEMPTS = 3;

  private final Loop loop;
  private final Runnable onEnd;
  private final Parameters parameters;
  private final PeerClient peers;
  private final LedgerClient ledgerClient;
  private final GeographyCache geographies;

  private CompletableFuture<?> underWay = completedFuture(null);
  private long triedAfter = Epochs.NONE;
  private @Nullable Closed ready;

  /** Since the last attempt that did not fail. */
  private int failures;

  /** Whether an attempt is under way that has found an hour to close. */
  private boolean awaited;

  /** For how long the last attempt's hour had been closed. */
  private long waitedMillis;

  /** The same, unless that hour turned out to have nothing to lose, as before the first report. */
  private long overdueMillis;

  private int partialShards;

  /** Blocks that may follow one progress, and give another. */
  record Closed(FlowProgress before, FlowProgress after, List<FlowBlock> blocks) {
    int partialShards() {
      return blocks.isEmpty() ? Shards.COUNT : blocks.get(0).partialShards();
    }
  }

  FlowCloser(
      NodeContext context,
      PeerClient peers,
      LedgerClient ledgerClient,
      GeographyCache geographies,
      Runnable onEnd) {
    this.onEnd = onEnd;
    this.peers = peers;
    this.ledgerClient = ledgerClient;
    this.geographies = geographies;
    loop = context.loop();
    parameters = context.settings().parameters();
    gauge(
        context,
        "throng_flows_overdue_seconds",
        "For how long the next hour of flows has been closed, and not decided",
        () -> overdueMillis / 1e3);
    gauge(
        context,
        "throng_flows_partial_shards",
        "Shards that the last hour of flows lacked, in whole or in part",
        () -> partialShards);
  }

  private void gauge(NodeContext context, String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(gauge -> gauge.call(ledgerClient.ledger().leading() ? value.getAsDouble() : 0))
        .register(context.metrics());
  }

  /** For the leader to tell. */
  Optional<String> problem() {
    return overdueMillis < OVERDUE_MILLIS
        ? Optional.empty()
        : Optional.of(
            "an hour of flows is %d min overdue, and is lost at 60"
                .formatted(overdueMillis / 60_000));
  }

  /** Whether a replay must wait, lest it pass the hour in which a period can be decided. */
  boolean isAwaited() {
    return awaited && failures < AWAITED_ATTEMPTS;
  }

  static FlowProgress progressOf(@Nullable Manifest last) {
    return Optional.ofNullable(last)
        .flatMap(manifest -> manifest.totals().parts().get(ManifestPart.FLOWS))
        .orElse(FlowProgress.NONE);
  }

  /** What the release that follows a state may carry. */
  Optional<Closed> readyAfter(LedgerState state) {
    return Optional.ofNullable(ready).filter(made -> made.before.equals(progressOf(state.last())));
  }

  /** Starts an attempt if an hour is due: one at a time, and one for each decided epoch at most. */
  void poll() {
    LedgerState state = ledgerClient.now();
    ready = readyAfter(state).orElse(null);
    if (state.lastEpoch() == triedAfter
        || !ledgerClient.ledger().leading()
        || ready != null
        || awaited
        || !underWay.isDone()
        || state.lastDecision().isEmpty()
        || state.recovered()) {
      return;
    }
    triedAfter = state.lastEpoch();
    Catalog catalog = ledgerClient.catalog();
    if (catalog.get(CatalogPart.FLOWS).isEmpty()) {
      return;
    }
    CompletableFuture<Optional<Closed>> attempt =
        geographies.flows(catalog.version()).thenCompose(known -> close(state, catalog, known));
    underWay = attempt;
    loop.when(
        attempt,
        made -> {
          ready = made.orElse(null);
          failures = 0;
          overdueMillis = ready == null || ready.blocks.isEmpty() ? 0 : waitedMillis;
          made.ifPresent(closed -> partialShards = closed.partialShards());
          end();
        },
        failure -> {
          LOG.warn("an attempt to close flows failed: {}", failure.getMessage());
          failures++;
          // A cluster's first attempt fails, since no holder has kept a table yet.
          overdueMillis = failures > 1 ? waitedMillis : overdueMillis;
          end();
        });
  }

  private void end() {
    if (awaited) {
      awaited = false;
      onEnd.run();
    }
  }

  private CompletableFuture<Optional<Closed>> close(
      LedgerState state, Catalog catalog, FlowSchedule schedule) {
    FlowProgress progress = progressOf(state.last());
    Epochs epochs = parameters.epochs();
    long carry = catalog.rulesAt(parameters, state.lastEpoch()).carryMillis();
    // By now both holders have kept the table of the decision before.
    long previous = requireNonNull(state.last()).previous();
    long now = epochs.startMillis(previous == Epochs.NONE ? state.lastEpoch() : previous);
    FlowPeriod hour = schedule.nextDue(progress.decidedUntil(), now, carry).orElse(null);
    List<String> proxies = peers.all().stream().filter(peers::up).map(Node::name).toList();
    waitedMillis = hour == null ? 0 : now - hour.closesMillis(carry);
    if (hour == null || proxies.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    awaited = true;
    FlowDay day = schedule.dayAt(hour.fromSlot()).calendar();
    boolean last = hour.untilSlot() == day.whole().untilSlot();
    Map<Integer, List<String>> holders = holders(state);
    List<CompletableFuture<Cloaked>> calls = new ArrayList<>();
    for (FlowPeriod period : last ? List.of(hour, day.whole()) : List.of(hour)) {
      Closing closing =
          new Closing(
              period,
              greatestK(catalog, epochs.at(period.fromSlot() * Epochs.SLOT_MILLIS), triedAfter),
              catalog.version(),
              period.closesMillis(carry),
              day.logsBeforeMillis(progress, hour));
      for (int part = 0; part < FlowPairs.PARTS; part++) {
        // Each attempt deals the parts anew, so that no one proxy can fail them all.
        String proxy = proxies.get((part + failures) % proxies.size());
        calls.add(peers.work(proxy, FlowProtocol.CLOAK, new CloakTask(closing, part, holders)));
      }
    }
    return Futures.all(calls)
        .thenCompose(
            parts ->
                loop.offload(
                    () ->
                        Optional.of(
                            new Closed(
                                progress,
                                progress.after(
                                    day.fromSlot(),
                                    hour.untilSlot(),
                                    parts.stream().anyMatch(part -> part.counted() > 0)),
                                parts.stream()
                                    // A period in which no shard counts is a gap, and not one with
                                    // too few trips.
                                    .filter(part -> part.counted() > 0)
                                    .map(part -> FlowBlock.decode(part.block()))
                                    .toList()))));
  }

  private int greatestK(Catalog catalog, long from, long through) {
    return Catalog.standing(catalog.changes()).stream()
        .filter(change -> change.from() > from && change.from() <= through)
        .mapToInt(change -> change.k())
        .reduce(catalog.rulesAt(parameters, from).k(), Math::max);
  }

  /**
   * A holder that is up but does not answer fails a whole attempt, so they take turns at being
   * first.
   */
  private Map<Integer, List<String>> holders(LedgerState state) {
    Map<Integer, List<String>> holders = new TreeMap<>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      if (state.shard(shard).table() != Decision.NONE) {
        List<String> both = state.shard(shard).holders();
        holders.put(shard, failures % 2 == 0 ? both : Lists.reverse(both));
      }
    }
    return holders;
  }
}
