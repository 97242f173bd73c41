package throng.rivals.tables;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;
import throng.cloak.CellTally;
import throng.model.VaguePhones;
import throng.proxy.phones.BufferPool;
import throng.proxy.phones.HeldParcel;
import throng.proxy.phones.RowOutcomes;
import throng.proxy.phones.ScanContext;
import throng.proxy.places.PlaceTally;
import throng.proxy.wire.SourceCount;

/** Scans some shards of an epoch on the calling thread. Several threads may use it at once. */
public final class SortedScanner {
  private final BufferPool pool;

  /** As many as have scanned at once. They are too large to leave to the collector. */
  private final Deque<Scratch> idle = new ConcurrentLinkedDeque<>();

  private record Scratch(SortedReports reports, LongArrayList keys) {}

  /** A shard's last table, if it has one, and its parcels in any order. */
  public record Input(int shard, @Nullable SortedTable base, List<HeldParcel> parcels) {}

  /** What a shard comes to. */
  public record Scanned(SortedTable table, RowOutcomes outcomes, VaguePhones vague) {
    /** Those that the epoch counts, wherever they are. */
    public int phones() {
      return vague.phones();
    }
  }

  /**
   * What some shards come to.
   *
   * @param shards one for each input
   * @param tallies by partition, of cells or of places; none unless they were asked for
   */
  public record Output(
      List<Scanned> shards, List<SourceCount> sources, Map<Integer, byte[]> tallies) {}

  public SortedScanner(BufferPool pool) {
    this.pool = pool;
  }

  public Output scan(ScanContext context, List<Input> inputs, boolean tally) {
    Scratch scratch = idle.poll();
    if (scratch == null) {
      scratch = new Scratch(new SortedReports(), new LongArrayList());
    }
    LongArrayList keys = scratch.keys;
    keys.clear();
    SourceSums sources = new SourceSums();
    List<Scanned> shards = new ArrayList<>();
    for (Input input : inputs) {
      List<HeldParcel> parcels = input.parcels.stream().sorted(HeldParcel.ORDER).toList();
      Outcomes outcomes = new Outcomes(new int[parcels.stream().mapToInt(HeldParcel::size).sum()]);
      Scanned shard =
          new ShardScan(context, input, outcomes, pool, sources, tally ? keys : null)
              .run(parcels, scratch.reports);
      shards.add(
          context.terms().forgetsVisitors()
              ? new Scanned(shard.table.forgettingVisitors(), shard.outcomes, shard.vague)
              : shard);
    }
    Map<Integer, byte[]> tallies = new HashMap<>();
    if (tally) {
      CellTally.byPartition(context.geography().grid(), keys.elements(), keys.size())
          .forEach((partition, cells) -> tallies.put(partition, cells.bytes()));
      PlaceTally places =
          PlaceTally.sum(shards.stream().map(each -> each.table.visits().tally()).toList());
      for (int partition : context.geography().places().partitions(context.epoch())) {
        tallies.put(partition, places.partition(partition).encode());
      }
    }
    idle.push(scratch);
    return new Output(shards, sources.toList(), tallies);
  }
}
