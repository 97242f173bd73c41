package throng.proxy.wire;

import java.util.List;
import java.util.Map;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** The call by which a sealer learns where in some tiles the counted and the missing phones are. */
@SuppressWarnings("ArrayRecordComponent")
public final class CellProtocol {
  /** A call asks for the tiles of so many cells at most. */
  public static final int MAX_CELLS = 1 << 17;

  /**
   * Asks about earlier tallies.
   *
   * @param missing for each failing source, the share of its silent phones that is missing
   */
  public record CellRequest(
      long epoch, List<Long> names, List<Integer> tiles, Map<Integer, Double> missing) {}

  /** The cells that have phones, and how many each has. */
  public record Cells(long[] cells, int[] present, double[] missing) {}

  public static final RpcMethod<CellRequest, Cells> FETCH_CELLS =
      RpcMethod.of(129, "fetch-cells", CellRequest.class, Cells.class, Role.PROXY);

  private CellProtocol() {}
}
