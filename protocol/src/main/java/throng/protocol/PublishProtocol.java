package throng.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.model.ManifestId;
import throng.model.Role;
import throng.model.Signed;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * All that crosses from the trusted side to storage. Each call is idempotent, and succeeds only
 * once what it carried is synced to disk.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class PublishProtocol {
  /** How long a proxy waits for a server. A server that has just started relies on this bound. */
  public static final long CALL_MILLIS = 3000;

  /**
   * How long a manifest is on a majority before its reports are acknowledged. So a gateway that
   * asked a majority this long ago still knows of every acknowledged epoch.
   */
  public static final long SETTLE_MILLIS = 50;

  /** Holds a catalog whose accounts and reserves are all full, with its trail and every source. */
  public static final int MAX_SIGNED_BYTES = 12 << 20;

  /** A manifest is far shorter than a catalog. */
  private static final int MAX_TIP_BYTES = MAX_SIGNED_BYTES + (1 << 20);

  private static final int MAX_SMALL_BYTES = 1024;

  /** A signed {@link Notice}, sent to every server. A server keeps the highest. */
  public static final RpcMethod<Signed, Empty> NOTICE =
      RpcMethod.of(14, "publish-notice", Signed.class, Empty.class, Role.PROXY);

  /** A signed {@link Prepared}, sent to every server. A server keeps the last. */
  public static final RpcMethod<Signed, Empty> PREPARE =
      RpcMethod.of(17, "publish-prepare", Signed.class, Empty.class, Role.PROXY);

  /** Encoded blocks of one epoch. They are not final until that epoch's manifest says so. */
  public record Blocks(List<byte[]> blocks) {}

  public static final RpcMethod<Blocks, Empty> BLOCKS =
      RpcMethod.of(10, "publish-blocks", Blocks.class, Empty.class, Role.PROXY);

  /**
   * Sent to every server, once each block is on three and the manifest before is on a majority. A
   * server that missed earlier manifests takes this one all the same.
   */
  public static final RpcMethod<Signed, Empty> MANIFEST =
      RpcMethod.of(11, "publish-manifest", Signed.class, Empty.class, Role.PROXY);

  /** Sent to every server. A server keeps the highest version. */
  public static final RpcMethod<Signed, Empty> CATALOG =
      RpcMethod.of(12, "publish-catalog", Signed.class, Empty.class, Role.PROXY);

  /**
   * The newest manifest, catalog, notice and prepared manifest that a server has.
   *
   * @param catalog {@link #LOST_CATALOG} if it has none, but knows that there was a later one than
   *     the first
   * @param unconfirmed it has just started, and its disk may be from before a restore
   */
  public record Tip(
      @Nullable Signed manifest,
      @Nullable Signed catalog,
      @Nullable Signed notice,
      boolean unconfirmed,
      @Nullable Signed prepared) {
    public Tip(
        @Nullable Signed manifest,
        @Nullable Signed catalog,
        @Nullable Signed notice,
        boolean unconfirmed) {
      this(manifest, catalog, notice, unconfirmed, null);
    }

    public Tip(@Nullable Signed manifest, @Nullable Signed catalog, @Nullable Signed notice) {
      this(manifest, catalog, notice, false);
    }
  }

  /** Stands for a catalog that a server has lost. Nobody has signed it. */
  public static final Signed LOST_CATALOG = new Signed(new byte[0], new byte[64]);

  /** Lets a ledger that has lost its tail go on from what was published, not decide it again. */
  public static final RpcMethod<Empty, Tip> TIP =
      RpcMethod.of(13, "publish-tip", Empty.class, Tip.class, Role.PROXY)
          .replyingWithin(MAX_TIP_BYTES);

  /** The server's clock. It can only keep proxies that all start together from trusting theirs. */
  public static final RpcMethod<Empty, AdminProtocol.Time> CLOCK =
      RpcMethod.of(15, "read-clock", Empty.class, AdminProtocol.Time.class, Role.PROXY)
          .replyingWithin(MAX_SMALL_BYTES);

  /** The newest decided expiry mark, and the newest manifest that was published before it. */
  public record Expiry(long expiredBefore, ManifestId published) {}

  /** Whether the server can't write. One of release 0.5.0 never says so. */
  public record Fullness(boolean full) {}

  /**
   * Sent while nothing can be published, since full disks take no manifest until something has
   * expired. Nothing is written, and only a server that can't write heeds it.
   */
  public static final RpcMethod<Expiry, Fullness> EXPIRY =
      RpcMethod.of(16, "publish-expiry", Expiry.class, Fullness.class, Role.PROXY)
          .replyingWithin(MAX_SMALL_BYTES);

  private PublishProtocol() {}
}
