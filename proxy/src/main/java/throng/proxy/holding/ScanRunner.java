package throng.proxy.holding;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;
import throng.proxy.catalog.GeographyCache;
import throng.proxy.decisions.Decision;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.EpochScanner;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.PastShares;
import throng.proxy.phones.PhoneTable;
import throng.proxy.phones.ScanContext;
import throng.proxy.wire.ProxyProtocol.Terms;

/** Runs scans off the loop, each once the tables that it starts from are there. */
final class ScanRunner {
  /**
   * Nobody waits for a standby's scans or a tally that has lost, and each keeps its epoch's rows.
   * So a proxy that is this far behind with them starts no more, and copies its tables instead.
   */
  private static final long FAR_BEHIND_MILLIS = 30_000;

  private final Loop loop;

  /** The scans that have yet to end. */
  private final Multiset<Asked> underWay = HashMultiset.create();

  private final ScanQueue queue;
  private final Epochs epochs;
  private final GeographyCache geography;
  private final EpochScanner scanner;
  private PastShares past = PastShares.NONE;

  private record Asked(long at, boolean tally) {}

  /** One shard's scan. */
  record Job(int shard, @Nullable TableRef base, long digest, List<HeldParcel> parcels) {
    /** The name of the table that it makes, which says nothing about any phone. */
    long tableName(Terms terms) {
      long name = base == null ? 0 : base.name;
      for (long part :
          new long[] {
            shard,
            digest,
            terms.epoch(),
            terms.catalog(),
            terms.admitted(),
            Arrays.hashCode(terms.failing()),
            terms.forgetsVisitors() ? 1 : 0,
            terms.keepsShed() ? 1 : 0
          }) {
        name = HashCommon.murmurHash3(name + part + 1);
      }
      return name | 1;
    }
  }

  ScanRunner(NodeContext context, GeographyCache geography, BufferPool pool) {
    this.geography = geography;
    loop = context.loop();
    queue = new ScanQueue(context.loop());
    epochs = context.settings().parameters().epochs();
    scanner = new EpochScanner(pool);
  }

  /** Takes every decision that this proxy hears of, in any order. */
  void onDecided(Decision decision) {
    past = past.with(decision.epoch(), decision.kept(), epochs);
  }

  /**
   * Whether to start no tally, or no standby's scan. An epoch waits for its tallies, so only other
   * tallies hold one back: a standby's scans are behind in any overload.
   */
  boolean isFarBehind(boolean tally) {
    long overdue = loop.runningMillis() - FAR_BEHIND_MILLIS;
    return underWay.stream().anyMatch(scan -> scan.at < overdue && (scan.tally || !tally));
  }

  /** The caller keeps the jobs' parcels until this completes; their tables are retained here. */
  CompletableFuture<EpochScanner.Output> run(Terms terms, List<Job> jobs, boolean tally) {
    List<TableRef> bases = jobs.stream().flatMap(job -> Stream.ofNullable(job.base)).toList();
    bases.forEach(TableRef::retain);
    Asked asked = new Asked(loop.runningMillis(), tally);
    underWay.add(asked);
    return CompletableFuture.allOf(
            bases.stream().map(ref -> ref.table).toArray(CompletableFuture[]::new))
        .thenCompose(made -> geography.get(terms.rules(), terms.catalog()))
        .thenCompose(
            known -> {
              List<EpochScanner.Input> inputs = new ArrayList<>();
              for (Job job : jobs) {
                PhoneTable base = job.base == null ? null : job.base.table.join();
                inputs.add(new EpochScanner.Input(job.shard, base, job.parcels));
              }
              ScanContext context = new ScanContext(geography.reached(terms), epochs, known, past);
              long rows =
                  jobs.stream()
                      .flatMap(job -> job.parcels.stream())
                      .mapToLong(HeldParcel::size)
                      .sum();
              return queue.run(rows, tally, () -> scanner.scan(context, inputs, tally));
            })
        .whenComplete(
            (output, failure) -> {
              underWay.remove(asked);
              bases.forEach(TableRef::release);
            });
  }
}
