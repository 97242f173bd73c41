package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.history.TileWeights;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** A gateway's call for the weights of some tiles, made through {@link ReplicaReader}. */
public final class TileProtocol {
  public static final int MAX_TILES = 256;

  /** Of each slice: one in five minutes. */
  public static final int MAX_EPOCHS = 12;

  /** Some tiles in some slices, which are all of their partition and of one frame. */
  public record Question(List<Integer> tiles, List<Slice> slices) {}

  private static final VarintCodec<List<Integer>> TILES =
      new VarintCodec<Integer>((tile, out) -> out.unsigned(tile), in -> in.upTo(Integer.MAX_VALUE))
          .list(MAX_TILES);

  /** For each slice, what {@link TileWeights#read} takes, for one tile after another. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<byte[]>>> WEIGHTS =
      new RpcMethod<>(
          59,
          "tile-weights",
          AnchoredRead.wire(
              new VarintCodec<Question>(
                  (question, out) -> {
                    TILES.put(question.tiles, out);
                    Slice.LIST.put(question.slices, out);
                  },
                  in -> new Question(TILES.get(in), Slice.LIST.get(in)))),
          SliceResult.wire(VarintCodec.BYTES),
          Set.of(Role.GATEWAY));

  private TileProtocol() {}
}
