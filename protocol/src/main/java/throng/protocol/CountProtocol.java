package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.area.Area;
import throng.index.counts.Counts;
import throng.index.counts.OutlineSum;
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
   * @param waitMillis from cluster version 8, how long the caller of a count waits; or 0
   */
  public record Question(byte[] area, List<Slice> slices, int waitMillis) {
    public Question(byte[] area, List<Slice> slices) {
      this(area, slices, 0);
    }
  }

  static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> Slice.LIST.put(question.slices, out.bytes(question.area)),
          in -> new Question(in.bytes(), Slice.LIST.get(in)));

  /** The same with any wait, which must end the call. */
  private static final VarintCodec<Question> WITH_WAIT =
      new VarintCodec<>(
          (question, out) -> {
            QUESTION.put(question, out);
            if (question.waitMillis > 0) {
              out.unsigned(question.waitMillis);
            }
          },
          in -> {
            Question plain = QUESTION.get(in);
            return new Question(plain.area, plain.slices, in.remaining() > 0 ? in.count() : 0);
          });

  /** For each slice, the sums of each epoch. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<Counts>>> COUNTS =
      counts(80, "counts", OutlineSum.ALL);

  /** The same for epochs that need no spills, which a server of release 0.5.0 can answer too. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<Counts>>>
      COUNTS_WITHOUT_SPILLS = counts(54, "counts-without-spills", OutlineSum.WITHOUT_SPILLS);

  private CountProtocol() {}

  private static RpcMethod<AnchoredRead<Question>, List<SliceResult<Counts>>> counts(
      int id, String name, List<OutlineSum> sent) {
    return new RpcMethod<>(
        id,
        name,
        AnchoredRead.wire(WITH_WAIT),
        SliceResult.wire(
            new VarintCodec<Counts>(
                (counts, out) -> counts.write(out, sent), in -> Counts.read(in, sent))),
        Set.of(Role.GATEWAY));
  }
}
