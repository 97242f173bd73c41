package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.history.TileWeights;
import throng.model.Build;
import throng.model.Catalog;
import throng.model.CatalogPart;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** A gateway's call for the weights of some tiles, made through {@link ReplicaReader}. */
public final class TileProtocol {
  public static final int MAX_TILES = 256;

  /** Of each slice, in a call for the most tiles: one in five minutes. */
  private static final int EPOCHS_OF_MOST_TILES = 12;

  /** Some tiles in some slices, which are all of their partition and of one frame. */
  public record Question(List<Integer> tiles, List<Slice> slices) {}

  private static final VarintCodec<List<Integer>> TILES =
      new VarintCodec<Integer>((tile, out) -> out.unsigned(tile), in -> in.upTo(Integer.MAX_VALUE))
          .list(MAX_TILES);

  /** For each slice, what {@link TileWeights#read} takes, for one tile after another. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<byte[]>>> WEIGHTS =
      method(59, "tile-weights");

  /** The same with no region but the tile itself, for slices of any length. From version 7. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<byte[]>>> TOTALS =
      method(66, "tile-totals");

  private TileProtocol() {}

  private static RpcMethod<AnchoredRead<Question>, List<SliceResult<byte[]>>> method(
      int id, String name) {
    return new RpcMethod<>(
        id,
        name,
        AnchoredRead.wire(
            new VarintCodec<Question>(
                (question, out) -> {
                  TILES.put(question.tiles, out);
                  Slice.LIST.put(question.slices, out);
                },
                in -> new Question(TILES.get(in), Slice.LIST.get(in)))),
        SliceResult.wire(VarintCodec.BYTES),
        Set.of(Role.GATEWAY));
  }

  /** The most epochs of each slice, in a call for so many tiles. */
  public static int maxEpochs(int tiles) {
    return EPOCHS_OF_MOST_TILES * MAX_TILES / Math.max(1, tiles);
  }

  /** The same, for any server of a cluster. Those of 0.6.0 take no more of few tiles. */
  public static int maxEpochs(int tiles, Catalog catalog) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= Build.VERSION_7
        ? maxEpochs(tiles)
        : EPOCHS_OF_MOST_TILES;
  }
}
