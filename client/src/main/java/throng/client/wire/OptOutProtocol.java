package throng.client.wire;

import java.util.Set;
import throng.model.Role;
import throng.net.rpc.Codec;
import throng.net.rpc.RpcMethod;

/** How a feed gets the hashes in the cluster's opt-out list, whose version each view gives. */
@SuppressWarnings("ArrayRecordComponent")
public final class OptOutProtocol {
  /** The version when the cluster has no list. */
  public static final long NO_LIST = 0;

  /** The version at a proxy that has not read its list. */
  public static final long UNREAD = 1;

  /** A page is then about a megabyte. */
  public static final int PAGE_PHONES = 1 << 17;

  /** {@code from} is the number of hashes that the feed has so far. */
  public record PageRequest(long version, int from) {}

  public record Page(int total, long[] phones) {}

  public static final RpcMethod<PageRequest, Page> PAGE =
      RpcMethod.of(160, "opt-outs", PageRequest.class, Page.class, Role.FEED, Role.PROXY);

  /** The same, which a proxy answers even while it is closed to feeds. */
  public static final RpcMethod<PageRequest, Page> PEERS_PAGE =
      RpcMethod.of(161, "peers-opt-outs", PageRequest.class, Page.class, Role.PROXY);

  /**
   * As {@link FeedProtocol#SUBMIT}, for a feed that sends a refused parcel again without its listed
   * phones. Proxies take it from cluster version 8.
   */
  public static final RpcMethod<Batch, Screened> SUBMIT =
      new RpcMethod<>(
          108,
          "submit-screened",
          Batch.CODEC,
          Codec.cbor(Screened.class),
          Set.of(Role.FEED, Role.PROXY));

  private OptOutProtocol() {}

  public static boolean isList(long version) {
    return version != NO_LIST && version != UNREAD;
  }
}
