package throng.proxy.decisions;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Shards;
import throng.client.wire.Shedding;
import throng.model.EpochTotals;
import throng.model.Manifest;
import throng.proxy.sources.SourceMemory;
import throng.proxy.wire.Doubts;

/**
 * The ledger's word on one epoch: what storage is told, and what a holder needs to come to the same
 * phone table and verdicts as the proxy that tallied. Nothing in it is about a single phone.
 *
 * @param catalog the version whose rules and places were used
 * @param failedBefore the {@code failing} of the decision before
 * @param failing the sources that had a fault, rising
 * @param denseTiles the tiles with k or more phones, rising
 * @param forgotVisitors whether named places count their visitors afresh from this epoch
 * @param keptShed whether the tables kept the phones that were shed
 * @param doubts those of its scan's terms; null if there were none
 * @param crowding null unless some proxy is short of room in its tables
 * @param version that of its scan's terms
 * @param memory null but in the newest decision, and if an earlier release made that
 */
public record Decision(
    Manifest manifest,
    List<Shard> shards,
    long catalog,
    ImmutableIntArray failedBefore,
    ImmutableIntArray failing,
    ImmutableIntArray denseTiles,
    boolean forgotVisitors,
    boolean keptShed,
    @Nullable SourceMemory memory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Doubts doubts,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Crowding crowding,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int version) {
  /** The digest of no parcels, and the name of no table. */
  public static final long NONE = 0;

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

  /**
   * The {@link throng.proxy.wire.ProxyProtocol.Terms#crowding} of its own scan, and of the next.
   * That is settled an epoch ahead, so that early scans know it.
   */
  public record Crowding(int ofEpoch, int ofNext) {}

  /** A gap, which leaves the tables as they are. */
  public static Decision gap(Manifest manifest, LedgerState before, SourceMemory memory) {
    List<Shard> shards =
        IntStream.range(0, Shards.COUNT)
            .mapToObj(before::shard)
            .map(last -> new Shard(NONE, last.table, last.table, 0, last.holders))
            .toList();
    return new Decision(
        manifest,
        shards,
        0,
        before.failing(),
        memory.failing(),
        ImmutableIntArray.of(),
        false,
        false,
        memory,
        null,
        null,
        0);
  }

  /** Without its memory, which only the next epoch's sealer needs. */
  public Decision withoutMemory() {
    return withMemory(null);
  }

  /** With its shards' standbys named, which may be found while the epoch is being cloaked. */
  public Decision withShards(List<Shard> named) {
    return new Decision(
        manifest,
        named,
        catalog,
        failedBefore,
        failing,
        denseTiles,
        forgotVisitors,
        keptShed,
        memory,
        doubts,
        crowding,
        version);
  }

  Decision withClosed(Set<Integer> sources) {
    return memory == null ? this : withMemory(memory.ending(sources));
  }

  /** The sources that have sent reports, and whose recordings are not known to have ended. */
  public Set<Integer> openSources() {
    return memory == null ? Set.of() : memory.open();
  }

  public Decision withMemory(@Nullable SourceMemory other) {
    return new Decision(
        manifest,
        shards,
        catalog,
        failedBefore,
        failing,
        denseTiles,
        forgotVisitors,
        keptShed,
        other,
        doubts,
        crowding,
        version);
  }

  /** The share of phones that the epoch took, of {@link Shedding#ALL}. */
  public int admitted() {
    return manifest.totals() instanceof EpochTotals.V2 totals && !manifest.gap()
        ? totals.coverage().admitted()
        : Shedding.ALL;
  }

  /** The share of phones that its tables kept. */
  public int kept() {
    return keptShed ? Shedding.ALL : admitted();
  }

  /** Whether the epoch had reports of its own, and not just those that it carried. */
  public boolean hadReports() {
    return !manifest.gap() && shards.stream().anyMatch(shard -> shard.parcels != NONE);
  }

  public long epoch() {
    return manifest.epoch();
  }

  public byte[] encode() {
    return LedgerCodec.write(this);
  }

  public static Decision decode(byte[] bytes) {
    return LedgerCodec.read(bytes, "decision", Decision.class);
  }
}
