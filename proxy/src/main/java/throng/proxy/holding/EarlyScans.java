package throng.proxy.holding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Rows;
import throng.client.wire.Shards;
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

  /**
   * A pass takes whole shards in turn, until it has one in so many of the new rows. So each shard
   * has about two seconds of rows at a time, which share the cost of bringing it into the cache.
   */
  private static final int PARTS = 5;

  private static final Logger LOG = LoggerFactory.getLogger(EarlyScans.class);

  private final Loop loop;
  private final String self;
  private final ClusterClock clock;
  private final ScanRunner runner;
  private final LongFunction<Terms> likelyTerms;

  // They take turns of their own, so that no tally waits for a standby's work.
  private final Passes asTallier = new Passes(true);
  private final Passes asStandby = new Passes(false);

  EarlyScans(
      NodeContext context, ClusterClock clock, ScanRunner runner, LongFunction<Terms> likelyTerms) {
    this.clock = clock;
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
    private @Nullable Terms terms;
    private final int[] rowsDone = new int[Shards.COUNT];
    private int nextShard;

    Passes(boolean tallied) {
      this.tallied = tallied;
    }

    void poll(@Nullable Decision last, Tallier next, boolean ending) {
      HeldEpoch open = next.reports();
      if (running || (!ending && loop.elapsedMillis() < dueAt)) {
        return;
      }
      dueAt = loop.elapsedMillis() + APART_MILLIS;
      Terms guess = guess(open.epoch());
      NavigableMap<Integer, TableRef> bases = bases(last, next);
      long waiting =
          bases.keySet().stream()
              .mapToLong(shard -> open.shards().get(shard).rows() - rowsDone[shard])
              .sum();
      if (waiting >= LEAST_ROWS) {
        long wanted = ending ? waiting : Math.max(LEAST_ROWS, waiting / PARTS);
        List<Job> jobs = takeTurns(open, bases, wanted);
        running = true;
        loop.when(
            open.retaining(() -> runner.prepare(guess, jobs, wanted, ending)),
            done -> running = false,
            failure -> {
              running = false;
              LOG.warn("could not scan epoch {} ahead of its close", open.epoch(), failure);
            });
      }
    }

    /** Keeps an epoch's first share, since a scan can lower that at little cost. */
    private Terms guess(long epoch) {
      Terms likely = likelyTerms.apply(epoch);
      if (terms == null || terms.epoch() != epoch) {
        Arrays.fill(rowsDone, 0);
        terms = likely;
      } else if (terms.admitted() == likely.admitted()) {
        terms = likely;
      }
      return terms;
    }

    private List<Job> takeTurns(
        HeldEpoch open, NavigableMap<Integer, TableRef> bases, long wanted) {
      List<Job> jobs = new ArrayList<>();
      for (long rows = 0; rows < wanted && !bases.isEmpty(); ) {
        int shard = Objects.requireNonNullElse(bases.ceilingKey(nextShard), bases.firstKey());
        HeldShard held = open.shards().get(shard);
        jobs.add(Job.of(shard, bases.remove(shard), held));
        rows += held.rows() - rowsDone[shard];
        rowsDone[shard] = held.rows();
        nextShard = shard + 1;
      }
      return jobs;
    }

    private NavigableMap<Integer, TableRef> bases(@Nullable Decision last, Tallier next) {
      NavigableMap<Integer, TableRef> bases = new TreeMap<>();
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
