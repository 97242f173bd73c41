package throng.protocol;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/** The calls by which storage servers keep each other whole. */
public final class RepairProtocol {
  private static final Set<Role> PEERS = Set.of(Role.STORAGE);
  private static final int ENOUGH_MANIFEST_BYTES = 2 << 20;

  /**
   * As {@link ReadProtocol#WATCH}, but answered at once, and also by a server that is catching up.
   */
  public static final RpcMethod<ReadProtocol.Seen, ReadProtocol.News> NEWS =
      new RpcMethod<>(50, "peer-news", ReadProtocol.SEEN, ReadProtocol.NEWS, PEERS);

  /** Says that a server is alive, how far it has got, and whether its disk works. */
  public record CheckIn(String server, ReadProtocol.Seen seen, boolean writable) {}

  /**
   * The answer to a {@link CheckIn}.
   *
   * @param absent the servers that have been silent or unable to write so long that others take
   *     over their share
   */
  public record Liveness(List<String> absent, ReadProtocol.News news) {}

  public static final RpcMethod<CheckIn, Liveness> CHECK_IN =
      RpcMethod.of(51, "check-in", CheckIn.class, Liveness.class, Role.STORAGE);

  /**
   * The encoded manifests that a server has in a range, newest first, no further back than the
   * start of the span in which the range ends, and only their first {@linkplain #pages page}.
   */
  public static final RpcMethod<ReadProtocol.Range, List<byte[]>> MANIFESTS =
      new RpcMethod<>(
          52,
          "read-manifests",
          ReadProtocol.RANGE,
          VarintCodec.BYTES.list(Slice.MAX_EPOCHS),
          Set.of(Role.STORAGE, Role.OPERATOR));

  /**
   * A copy that the caller would like to drop.
   *
   * @param catalog the version by which it is not the caller's to keep
   */
  public record Spare(Slice slice, long catalog) {}

  /**
   * Succeeds only if the server has the same catalog, and has just read all of the slice back from
   * its disk. Two servers with different catalogs could each leave a block to the other.
   */
  public static final RpcMethod<AnchoredRead<Spare>, Empty> VOUCH =
      new RpcMethod<>(
          53,
          "vouch",
          AnchoredRead.wire(
              new VarintCodec<Spare>(
                  (spare, out) -> {
                    Slice.WIRE.put(spare.slice, out);
                    out.signed(spare.catalog);
                  },
                  in -> new Spare(Slice.WIRE.get(in), in.signed()))),
          new VarintCodec<>((empty, out) -> {}, in -> Empty.VALUE),
          PEERS);

  // Call 68 gave the digests of segments. A server of 0.7.0 that is refused it decodes them.

  private RepairProtocol() {}

  /** Cuts encoded manifests into runs that each fit one call, as an hour's may not. */
  public static List<List<byte[]>> pages(List<byte[]> manifests) {
    List<List<byte[]>> pages = new ArrayList<>();
    long room = 0;
    for (byte[] manifest : manifests) {
      if (room <= 0) {
        pages.add(new ArrayList<>());
        room = ENOUGH_MANIFEST_BYTES;
      }
      Iterables.getLast(pages).add(manifest);
      room -= manifest.length;
    }
    return pages;
  }
}
