package throng.protocol.sheets;

import java.util.List;
import throng.model.Digest;
import throng.model.PlaceSheet;
import throng.model.Role;
import throng.net.rpc.Empty;
import throng.net.rpc.RpcMethod;

/**
 * Calls about sheets of places, from cluster version 7. The catalog's digests vouch for each, so
 * none is signed.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class SheetProtocol {
  public static final long CALL_MILLIS = 10_000;

  public static final int MAX_LACKING = 256;

  private static final int ENVELOPE_BYTES = 1024;
  private static final int MAX_DIGEST_BYTES = 64;

  /** One sheet's file. */
  public record File(byte[] bytes) {}

  /** Fails as {@code UNAVAILABLE} if the server lacks it. */
  public static final RpcMethod<Digest, File> READ =
      RpcMethod.of(
              180,
              "read-sheet",
              Digest.class,
              File.class,
              Role.PROXY,
              Role.STORAGE,
              Role.GATEWAY,
              Role.OPERATOR)
          .replyingWithin(PlaceSheet.MAX_BYTES + ENVELOPE_BYTES);

  /** The same of a proxy, which may have one that no catalog names yet. */
  public static final RpcMethod<Digest, File> READ_PROXYS =
      RpcMethod.of(181, "read-proxys-sheet", Digest.class, File.class, Role.PROXY, Role.OPERATOR)
          .replyingWithin(PlaceSheet.MAX_BYTES + ENVELOPE_BYTES);

  /** The first of the sheets that a node lacks, by a version of the catalog. */
  public record Lacking(long catalog, List<Digest> sheets) {}

  public static final RpcMethod<Empty, Lacking> LACKING =
      RpcMethod.of(182, "lacking-sheets", Empty.class, Lacking.class, Role.PROXY, Role.OPERATOR)
          .replyingWithin(MAX_LACKING * MAX_DIGEST_BYTES + ENVELOPE_BYTES);

  /** The same, once the node has read all of them back. They take 96 MiB at most. */
  public static final RpcMethod<Empty, Lacking> SCRUB =
      RpcMethod.of(184, "scrub-sheets", Empty.class, Lacking.class, Role.OPERATOR)
          .replyingWithin(MAX_LACKING * MAX_DIGEST_BYTES + ENVELOPE_BYTES);

  /** Succeeds once it is synced. Storage takes only one that its catalog names. */
  public static final RpcMethod<File, Empty> WRITE =
      RpcMethod.of(183, "write-sheet", File.class, Empty.class, Role.PROXY, Role.OPERATOR);

  private SheetProtocol() {}
}
