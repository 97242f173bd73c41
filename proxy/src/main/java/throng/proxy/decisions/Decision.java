package throng.proxy.decisions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.ImmutableIntArray;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.EpochTotals;
import throng.model.Input;
import throng.model.Manifest;
import throng.model.Output;

/**
 * The ledger's word on one epoch: what storage is told, and what a holder needs to come to the same
 * phone table and verdicts as the proxy that tallied. Nothing in it is about a single phone.
 *
 * @param catalog the version whose rules and places were used
 * @param failedBefore the {@code failing} of the decision before
 * @param failing the sources whose silent phones were missing, rising
 * @param denseTiles the tiles with k or more phones, rising
 * @param forgotVisitors whether named places count their visitors afresh from this epoch
 * @param keptGone whether the tables kept the last times of phones that had switched off
 * @param memory null if an earlier release made the decision
 */
public record Decision(
    Manifest manifest,
    List<Shard> shards,
    long catalog,
    ImmutableIntArray failedBefore,
    ImmutableIntArray failing,
    ImmutableIntArray denseTiles,
    boolean forgotVisitors,
    boolean keptGone,
    @Nullable CoverageMemory memory) {
  /** The layout that this release writes. Ledger entries and states give it as their version. */
  static final int VERSION = 3;

  /** The digest of no parcels, and the name of no table. */
  public static final long NONE = 0;

  private static final int HAS_MEMORY = 1;
  private static final int FORGOT_VISITORS = 2;
  private static final int KEPT_GONE = 4;

  /**
   * One shard's part.
   *
   * @param parcels a digest of the parcels that were tallied
   * @param base the name of the phone table that the scan started from
   * @param table the name of the table that it made; in a gap, of the one that still stands
   * @param phones how many it counted
   * @param holders the proxy that made the table, and the standby that can make it too
   */
  public record Shard(long parcels, long base, long table, int phones, List<String> holders) {
    public static final Shard EMPTY = new Shard(NONE, NONE, NONE, 0, List.of());
  }

  /** A gap, which leaves the tables as they are. */
  public static Decision gap(Manifest manifest, LedgerState before, CoverageMemory memory) {
    List<Shard> shards =
        IntStream.range(0, Shards.COUNT)
            .mapToObj(before::shard)
            .map(last -> new Shard(NONE, last.table, last.table, 0, last.holders))
            .toList();
    ImmutableIntArray failing = before.failing();
    return new Decision(
        manifest, shards, 0, failing, failing, ImmutableIntArray.of(), false, false, memory);
  }

  /** Without the bulk of its memory, which only the next epoch's sealer needs. */
  public Decision withoutTiles() {
    return withMemory(all -> all.withTiles(ImmutableSortedMap.of(), ImmutableSortedMap.of()));
  }

  Decision withClosed(Set<Integer> sources) {
    return withMemory(all -> all.withClosed(sources::contains));
  }

  /** The sources that have sent reports, and are not known to have closed. */
  public Set<Integer> openSources() {
    return memory == null ? Set.of() : memory.openSources();
  }

  private Decision withMemory(UnaryOperator<CoverageMemory> change) {
    CoverageMemory changed = memory == null ? null : change.apply(memory);
    return new Decision(
        manifest,
        shards,
        catalog,
        failedBefore,
        failing,
        denseTiles,
        forgotVisitors,
        keptGone,
        changed);
  }

  /** The share of phones that the epoch took, of {@link Shedding#ALL}. */
  public int admitted() {
    return manifest.totals() instanceof EpochTotals.V2 totals && !manifest.gap()
        ? totals.coverage().admitted()
        : Shedding.ALL;
  }

  /** Whether the epoch had reports of its own, and not just those that it carried. */
  public boolean hadReports() {
    return !manifest.gap() && shards.stream().anyMatch(shard -> shard.parcels != NONE);
  }

  public long epoch() {
    return manifest.epoch();
  }

  public byte[] encode() {
    Output out = new Output();
    write(out);
    return out.toByteArray();
  }

  public static Decision decode(byte[] bytes) {
    return read(new Input(bytes), VERSION);
  }

  void write(Output out) {
    out.bytes(manifest.encode()).unsigned(catalog);
    List.of(failedBefore, failing, denseTiles).forEach(rising -> writeRising(rising, out));
    List<String> names = shards.stream().flatMap(each -> each.holders.stream()).distinct().toList();
    out.unsigned(names.size());
    names.forEach(name -> out.bytes(name.getBytes(UTF_8)));
    for (Shard shard : shards) {
      out.signed(shard.parcels).signed(shard.base).signed(shard.table).unsigned(shard.phones);

      out.unsigned(shard.holders.size());
      shard.holders.forEach(name -> out.unsigned(names.indexOf(name)));
    }
    out.unsigned(
        (memory == null ? 0 : HAS_MEMORY)
            | (forgotVisitors ? FORGOT_VISITORS : 0)
            | (keptGone ? KEPT_GONE : 0));
    if (memory != null) {
      memory.write(out);
    }
  }

  static Decision read(Input in, int version) {
    Manifest manifest = Manifest.decode(in.bytes());
    if (version == 1) {
      return readFirstVersion(manifest, in);
    }
    long catalog = in.unsigned();
    ImmutableIntArray failedBefore = readRising(in);
    ImmutableIntArray failing = readRising(in);
    ImmutableIntArray denseTiles = readRising(in);
    List<String> names = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      names.add(new String(in.bytes(), UTF_8));
    }
    List<Shard> shards = new ArrayList<>();
    while (shards.size() < Shards.COUNT) {
      long parcels = in.signed();
      long base = in.signed();
      long table = in.signed();
      // Version 2 has the table's first epoch before its phones, and those it had forgotten after.
      if (version == 2) {
        in.signed();
      }
      int phones = in.upTo(Integer.MAX_VALUE);
      if (version == 2) {
        in.unsigned();
      }
      List<String> holders = new ArrayList<>();
      for (int left = in.length(); left > 0; left--) {
        holders.add(names.get(in.upTo(names.size() - 1)));
      }
      shards.add(new Shard(parcels, base, table, phones, List.copyOf(holders)));
    }
    int flags = version > 2 ? in.upTo(HAS_MEMORY | FORGOT_VISITORS | KEPT_GONE) : 0;
    boolean forgot = (flags & FORGOT_VISITORS) != 0;
    CoverageMemory memory = (flags & HAS_MEMORY) != 0 ? CoverageMemory.read(in) : null;
    return new Decision(
        manifest,
        List.copyOf(shards),
        catalog,
        failedBefore,
        failing,
        denseTiles,
        forgot,
        (flags & KEPT_GONE) != 0,
        memory);
  }

  /** Version 1 has the attempt's name, a bit for each tile, and each shard's digest. */
  private static Decision readFirstVersion(Manifest manifest, Input in) {
    in.signed();
    ImmutableIntArray tiles = ImmutableIntArray.copyOf(BitSet.valueOf(in.bytes()).stream());
    List<Shard> shards = new ArrayList<>();
    while (shards.size() < Shards.COUNT) {
      shards.add(new Shard(in.signed(), NONE, NONE, 0, List.of()));
    }
    ImmutableIntArray none = ImmutableIntArray.of();
    return new Decision(manifest, List.copyOf(shards), 0, none, none, tiles, false, false, null);
  }

  private static void writeRising(ImmutableIntArray values, Output out) {
    out.unsigned(values.length());
    for (int i = 0; i < values.length(); i++) {
      out.signed((long) values.get(i) - (i == 0 ? 0 : values.get(i - 1)));
    }
  }

  private static ImmutableIntArray readRising(Input in) {
    int[] values = new int[in.length()];
    for (int i = 0; i < values.length; i++) {
      values[i] = (int) (in.signed() + (i == 0 ? 0 : values[i - 1]));
    }
    return ImmutableIntArray.copyOf(values);
  }
}
