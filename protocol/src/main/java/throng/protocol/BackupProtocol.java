package throng.protocol;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import throng.model.ManifestId;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Codec;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * An operator's calls to back storage up, and to fill it again. A server takes only what the
 * proxies' signature vouches for, and confirms it once it is synced. Each call may be repeated.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class BackupProtocol {
  /**
   * The newest that a server has.
   *
   * @param catalogInUse the version that it goes by, which may be that of its settings
   * @param caughtUp whether it knows that its disk is not old
   */
  public record Tip(
      @Nullable Signed manifest, @Nullable Signed catalog, long catalogInUse, boolean caughtUp) {}

  public static final RpcMethod<Empty, Tip> TIP =
      RpcMethod.of(60, "backup-tip", Empty.class, Tip.class, Role.OPERATOR);

  /**
   * What a server has of a span, up to some manifest.
   *
   * @param contradicts whether something else was published for that manifest's epoch
   * @param manifests whether it has all of those manifests
   * @param lacking the partitions that lack a block of a manifest that it has
   */
  public record Holding(boolean contradicts, boolean manifests, List<Integer> lacking) {}

  public static final RpcMethod<ManifestId, Holding> HOLDING =
      RpcMethod.of(61, "restore-holding", ManifestId.class, Holding.class, Role.OPERATOR);

  /** The signed start of a restore, which vouches for the rest. */
  public record Head(Signed manifest, @Nullable Signed catalog) {}

  public static final RpcMethod<Head, Empty> HEAD =
      RpcMethod.of(62, "restore-head", Head.class, Empty.class, Role.OPERATOR);

  /** The encoded manifests of one span, newest first. Later spans must have been given before. */
  public static final RpcMethod<List<byte[]>, Holding> MANIFESTS =
      new RpcMethod<>(
          63,
          "restore-manifests",
          VarintCodec.BYTES.list(Slice.MAX_EPOCHS),
          Codec.cbor(Holding.class),
          Set.of(Role.OPERATOR));

  /** A segment's file. */
  public record SegmentFile(long span, int partition, byte[] bytes) {}

  public static final RpcMethod<SegmentFile, Empty> SEGMENT =
      RpcMethod.of(64, "restore-segment", SegmentFile.class, Empty.class, Role.OPERATOR);

  /** Blocks whose manifests the server has. */
  public static final RpcMethod<PublishProtocol.Blocks, Empty> BLOCKS =
      RpcMethod.of(65, "restore-blocks", PublishProtocol.Blocks.class, Empty.class, Role.OPERATOR);

  /**
   * Ends what {@link #HEAD} began: the backup has no more to give. Release 0.6.0 lacks this call.
   */
  public static final RpcMethod<Empty, Empty> END =
      RpcMethod.of(67, "restore-end", Empty.class, Empty.class, Role.OPERATOR);

  /** To a proxy: storage has changed, so ask it again what is newest before sealing any more. */
  public static final RpcMethod<Empty, Empty> RECONCILE =
      RpcMethod.of(29, "reconcile", Empty.class, Empty.class, Role.OPERATOR);

  private BackupProtocol() {}
}
