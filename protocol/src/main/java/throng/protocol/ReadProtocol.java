package throng.protocol;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.model.Completeness;
import throng.model.Epochs;
import throng.model.Grid;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.PositionDoubt;
import throng.model.Role;
import throng.model.Signed;
import throng.model.legacy.EpochCoverage;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * What can be read from a storage server. Calls about slices are answered with one {@link
 * SliceResult} for each, in order, and are meant to be made through {@link ReplicaReader}. A call
 * about an epoch after the server's newest waits up to {@link #WATCH_MILLIS} for its manifest.
 * Every read of epochs is an {@link AnchoredRead}.
 */
public final class ReadProtocol {
  /** The most slices in one call. */
  public static final int MAX_SLICES = 64;

  /** The most epochs in one call for summaries. */
  public static final int MAX_SUMMARIES = 10_000;

  /** About 10 MB on the wire, and 56 in memory. */
  private static final int MAX_DISTRICTS = 2_000_000;

  /** The most place counts in one answer: 32 slots of 2,000 places, or about 2 MB. */
  public static final int MAX_PLACE_COUNTS = 64_000;

  /** The longest that a server holds a {@link #WATCH} call before it answers with no news. */
  public static final long WATCH_MILLIS = 1000;

  private static final Set<Role> READERS = Set.of(Role.GATEWAY, Role.OPERATOR, Role.STORAGE);

  /** Proxies that have lost their ledger read where the crowds were. */
  private static final Set<Role> AND_PROXIES = Sets.union(READERS, Set.of(Role.PROXY));

  /**
   * What the caller already has.
   *
   * @param epoch the newest that it need not be told of, or {@link Epochs#NONE}
   * @param catalog its catalog's version
   * @param head the newest manifest of the history that it follows
   */
  public record Seen(long epoch, long catalog, ManifestId head) {
    /** For a caller that follows no history yet. */
    public Seen(long epoch, long catalog) {
      this(epoch, catalog, ManifestId.NONE);
    }
  }

  /**
   * What a server has beyond what was {@link Seen}.
   *
   * @param manifest its newest, if that is newer
   * @param catalog its own, if that is newer
   * @param oldest the epoch of the history's oldest manifest, or {@link Epochs#NONE} if it lacks
   *     that one. Releases before 0.6.0 give the oldest that they have, so take the least.
   * @param wallMillis its clock
   * @param head its newest manifest, whether or not that is newer
   * @param ancestry how the caller's head stands to that
   */
  public record News(
      @Nullable Signed manifest,
      @Nullable Signed catalog,
      long oldest,
      long wallMillis,
      ManifestId head,
      Ancestry ancestry) {
    /** Whether a manifest of this news is known to descend from the caller's present head. */
    public boolean continues(Manifest newer, Seen asked, ManifestId present) {
      return newer.parent().equals(present)
          || (ancestry == Ancestry.INCLUDED && asked.head.equals(present));
    }
  }

  /**
   * A manifest to hand on.
   *
   * @param ancestors some that are known to come before it
   */
  public record Relay(Signed manifest, List<ManifestId> ancestors) {}

  /** The epochs {@code [from, to)}. */
  public record Range(long from, long to) {}

  /** Some epochs of one named place, by its id. */
  public record PlaceRange(int place, Range range) {}

  /** In the order of their codes on the wire. */
  private static final List<Ancestry> ANCESTRIES =
      List.of(Ancestry.INCLUDED, Ancestry.CONFLICTING, Ancestry.UNKNOWN);

  private static final VarintCodec<Signed> SIGNED = new VarintCodec<>(Signed::write, Signed::read);

  static final VarintCodec<Seen> SEEN =
      new VarintCodec<>(
          (seen, out) -> seen.head.write(out.signed(seen.epoch).signed(seen.catalog)),
          in -> new Seen(in.signed(), in.signed(), ManifestId.read(in)));

  static final VarintCodec<Range> RANGE =
      new VarintCodec<>(
          (range, out) -> out.signed(range.from).signed(range.to),
          in -> new Range(in.signed(), in.signed()));

  private static final VarintCodec<PlaceRange> PLACE_RANGE =
      new VarintCodec<>(
          (asked, out) -> RANGE.put(asked.range, out.unsigned(asked.place)),
          in -> new PlaceRange(in.upTo(Integer.MAX_VALUE), RANGE.get(in)));

  static final VarintCodec<News> NEWS =
      new VarintCodec<>(
          (news, out) -> {
            SIGNED.putNullable(news.manifest, out);
            SIGNED.putNullable(news.catalog, out);
            news.head.write(out.signed(news.oldest).signed(news.wallMillis));
            out.unsigned(ANCESTRIES.indexOf(news.ancestry));
          },
          in ->
              new News(
                  SIGNED.getNullable(in),
                  SIGNED.getNullable(in),
                  in.signed(),
                  in.signed(),
                  ManifestId.read(in),
                  ANCESTRIES.get(in.upTo(ANCESTRIES.size() - 1))));

  /**
   * Answers as soon as there is news, and otherwise after {@link #WATCH_MILLIS}, so it is also a
   * heartbeat. Any majority of the servers includes one with the newest published manifest: a
   * server that has just started is {@code UNAVAILABLE} until it has caught up.
   */
  public static final RpcMethod<Seen, News> WATCH =
      new RpcMethod<>(40, "watch", SEEN, NEWS, READERS).heldFor(WATCH_MILLIS);

  /**
   * The server's newest epoch, or {@code UNAVAILABLE} until a proxy has sent it a manifest since
   * its start. Before that, all of storage may be on old disks, and lack epochs that have closed.
   */
  public static final RpcMethod<Empty, AdminProtocol.Closed> LAST_CLOSED =
      RpcMethod.of(49, "last-closed", Empty.class, AdminProtocol.Closed.class, Role.GATEWAY);

  /**
   * Hands a server the newest manifest, which it has not shown. A proxy may fail when only one
   * server has it, and the others can't answer for its blocks until they do. The signature is the
   * proxies' own, so this lets a gateway publish nothing. The server takes it only if its own
   * newest is among the ancestors, so that no gateway can lead it into another history.
   */
  public static final RpcMethod<Relay, Empty> RELAY =
      RpcMethod.of(45, "relay-manifest", Relay.class, Empty.class, Role.GATEWAY);

  /**
   * The summary of each manifest in a range, in order, without place counts; an epoch with none is
   * a gap. Any server can answer, and one that can't account for every epoch of the range is {@code
   * UNAVAILABLE}.
   */
  public static final RpcMethod<AnchoredRead<Range>, List<EpochSummary>> SUMMARIES =
      new RpcMethod<>(47, "summaries", AnchoredRead.wire(RANGE), EpochSummary.WIRE, AND_PROXIES);

  /** As {@link #SUMMARIES}, with the counts of one place. */
  public static final RpcMethod<AnchoredRead<PlaceRange>, List<EpochSummary>> PLACE_SUMMARIES =
      new RpcMethod<>(
          48, "place-summaries", AnchoredRead.wire(PLACE_RANGE), EpochSummary.WIRE, READERS);

  /**
   * As {@link #SUMMARIES}, with the counts of every place. A range with more than {@link
   * #MAX_PLACE_COUNTS} is {@code INVALID}.
   */
  public static final RpcMethod<AnchoredRead<Range>, List<EpochSummary>> FULL_SUMMARIES =
      new RpcMethod<>(41, "full-summaries", AnchoredRead.wire(RANGE), EpochSummary.WIRE, READERS);

  /**
   * Encoded blocks in order of epoch, the very bytes that were published. A server stops after a
   * few megabytes, and is then asked again for the rest.
   */
  public static final RpcMethod<AnchoredRead<List<Slice>>, List<SliceResult<List<byte[]>>>> BLOCKS =
      new RpcMethod<>(
          42,
          "read-blocks",
          AnchoredRead.wire(Slice.LIST),
          SliceResult.wire(VarintCodec.BYTES.list(Slice.MAX_EPOCHS)),
          AND_PROXIES);

  /**
   * The files of compacted copies. A server answers for nothing where it has none, or where its
   * answer would grow too large.
   */
  public static final RpcMethod<AnchoredRead<List<Slice>>, List<SliceResult<byte[]>>> SEGMENTS =
      new RpcMethod<>(
          46,
          "read-segments",
          AnchoredRead.wire(Slice.LIST),
          SliceResult.wire(VarintCodec.BYTES),
          Set.of(Role.GATEWAY, Role.OPERATOR, Role.STORAGE));

  private ReadProtocol() {}

  /**
   * How many epochs' summaries to hold at once, so that they fit even if each lists all it may:
   * whole spans, at least one, and otherwise at most {@code most} epochs.
   */
  public static long summariesAtOnce(ReferenceFrame frame, long most) {
    long epochs = Math.min(most, summariesACall(frame));
    return Math.max(1, epochs / frame.epochsPerSpan()) * frame.epochsPerSpan();
  }

  /** How many fit one answer. With short epochs in a large area, that is less than a span. */
  public static long summariesACall(ReferenceFrame frame) {
    Grid grid = frame.grid();
    int entries =
        grid.districts()
            + PositionDoubt.maxCrowds(grid)
            + Math.max(EpochCoverage.maxPatches(grid), Completeness.maxUnderDistricts(grid));
    return Math.min(MAX_SUMMARIES, MAX_DISTRICTS / entries);
  }
}
