package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/**
 * A gateway's calls for sums over stored blocks, made through {@link ReplicaReader}. The rest
 * object is in no block: the gateway adds it from each epoch's {@link EpochSummary}.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class CountProtocol {
  /**
   * An area over some slices, which are all of one frame.
   *
   * @param area as from {@link Area#encode}
   */
  public record Question(byte[] area, List<Slice> slices) {}

  static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> Slice.LIST.put(question.slices, out.bytes(question.area)),
          in -> new Question(in.bytes(), Slice.LIST.get(in)));

  /** For each slice, the sums of each epoch. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<Counts>>> COUNTS =
      new RpcMethod<>(
          54,
          "counts",
          AnchoredRead.wire(QUESTION),
          SliceResult.wire(new VarintCodec<>(Counts::write, Counts::read)),
          Set.of(Role.GATEWAY));

  private CountProtocol() {}
}
