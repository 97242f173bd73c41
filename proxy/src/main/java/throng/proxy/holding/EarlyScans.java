package throng.proxy.holding;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.clock.ClusterClock;
import throng.proxy.decisions.Decision;
import throng.proxy.holding.ScanRunner.Job;
import throng.proxy.wire.ProxyProtocol.Terms;

/**
 * Applies the open epoch's rows to the phone tables as they come, so that little is left to do once
 * it closes. It goes by a guess at the epoch's terms, and a wrong one only costs time.
 */
final class EarlyScans {
  /** Fewer are not worth waking a thread for. */
  private static final long LEAST_ROWS = 20_000;

  private static final long APART_MILLIS = 200;

  /** This long before the close, most phones that have no row will get none. */
  private static final long ENDING_MILLIS = 800;

  /** A new share makes all work start over, so it must first have stood for so long. */
  private static final long STEADY_MILLIS = 700;

  private static final Logger LOG = LoggerFactory.getLogger(EarlyScans.class);

  private final Loop loop;
  private final String self;
  private final ClusterClock clock;
  private final TableStore tables;
  private final ScanRunner runner;
  private final LongFunction<Terms> likelyTerms;

  // They take turns of their own, so that no tally waits for a standby's work.
  private final Passes asTallier = new Passes(true);
  private final Passes asStandby = new Passes(false);

  EarlyScans(
      NodeContext context,
      ClusterClock clock,
      TableStore tables,
      ScanRunner runner,
      LongFunction<Terms> likelyTerms) {
    this.clock = clock;
    this.tables = tables;
    this.runner = runner;
    this.likelyTerms = likelyTerms;
    loop = context.loop();
    self = context.self().name();
  }

  /** To be called several times a second, with the epoch that follows the last decision. */
  void poll(@Nullable Decision last, Tallier open) {
    if (open.reports().bytes() >= LEAST_ROWS * Rows.BYTES) {
      boolean ending = clock.untilNextClose() < ENDING_MILLIS;
      asTallier.poll(last, open, ending);
      if (!ending) {
        asStandby.poll(last, open, false);
      }
    }
  }

  /** Those over the shards that this proxy tallied last time, or over its others. */
  private final class Passes {
    private final boolean tallied;
    private boolean running;
    private long dueAt;
    private long epoch = Epochs.NONE;
    private int admitted;
    private long rowsDone;
    private int wasted;

    Passes(boolean tallied) {
      this.tallied = tallied;
    }

    void poll(@Nullable Decision last, Tallier next, boolean ending) {
      HeldEpoch open = next.reports();
      if (running || (epoch == open.epoch() && loop.elapsedMillis() < dueAt)) {
        return;
      }
      dueAt = loop.elapsedMillis() + (ending ? 0 : APART_MILLIS);
      Terms terms = likelyTerms.apply(open.epoch());
      if (epoch != open.epoch()) {
        epoch = open.epoch();
        wasted = 0;
        admitted = terms.admitted();
        rowsDone = 0;
      }
      if (terms.admitted() != admitted) {
        admitted = terms.admitted();
        // Each start that is wasted doubles the wait, so that an overload gets little more work.
        wasted += rowsDone > 0 ? 1 : 0;
        rowsDone = 0;
        dueAt = loop.elapsedMillis() + (STEADY_MILLIS << wasted);
        return;
      }
      Map<Integer, TableRef> bases = bases(last, next);
      long rows = bases.keySet().stream().mapToLong(shard -> open.shards().get(shard).rows()).sum();
      long newRows = rows - rowsDone;
      if (newRows >= LEAST_ROWS) {
        List<Job> jobs = new ArrayList<>();
        bases.forEach((shard, base) -> jobs.add(Job.of(shard, base, open.shards().get(shard))));
        rowsDone = rows;
        running = true;
        loop.when(
            open.retaining(() -> runner.prepare(terms, jobs, newRows, ending)),
            done -> running = false,
            failure -> {
              running = false;
              LOG.warn("could not scan epoch {} ahead of its close", open.epoch(), failure);
            });
      }
    }

    private Map<Integer, TableRef> bases(@Nullable Decision last, Tallier next) {
      Map<Integer, TableRef> bases = new TreeMap<>();
      for (int shard = 0; shard < Shards.COUNT; shard++) {
        Decision.Shard decided = last == null ? Decision.Shard.EMPTY : last.shards().get(shard);
        TableRef base = next.likelyBase(shard, decided.table()).orElse(null);
        boolean mayTally = decided.holders().isEmpty() || decided.holders().get(0).equals(self);
        if (base != null && mayTally == tallied) {
          bases.put(shard, base);
        }
      }
      return bases;
    }
  }
}
