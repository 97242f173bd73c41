package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.counts.OutlineSum;
import throng.index.prediction.Prediction;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** A gateway's call for predictions from partitions that it does not hold itself. */
public final class PredictionProtocol {
  /**
   * A window to predict.
   *
   * @param where the area, and slices that hold just the query's source
   */
  public record Question(CountProtocol.Question where, Prediction.Query query) {}

  private static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> {
            CountProtocol.QUESTION.put(question.where, out);
            out.signed(question.query.source())
                .signed(question.query.from())
                .signed(question.query.to());
          },
          in ->
              new Question(
                  CountProtocol.QUESTION.get(in),
                  new Prediction.Query(in.signed(), in.signed(), in.signed())));

  /** For each slice, what its objects add. It is made through {@link ReplicaReader}. */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<Prediction>>> PREDICT =
      predict(81, "predict", OutlineSum.ALL);

  /**
   * The same from an epoch that needs no spills, which a server of release 0.5.0 can answer too.
   */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<Prediction>>>
      PREDICT_WITHOUT_SPILLS = predict(57, "predict-without-spills", OutlineSum.WITHOUT_SPILLS);

  private PredictionProtocol() {}

  private static RpcMethod<AnchoredRead<Question>, List<SliceResult<Prediction>>> predict(
      int id, String name, List<OutlineSum> sent) {
    return new RpcMethod<>(
        id,
        name,
        AnchoredRead.wire(QUESTION),
        SliceResult.wire(
            new VarintCodec<Prediction>(
                (prediction, out) -> prediction.write(out, sent), in -> Prediction.read(in, sent))),
        Set.of(Role.GATEWAY));
  }
}
