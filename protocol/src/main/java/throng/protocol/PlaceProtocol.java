package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.history.PlaceColumn;
import throng.model.Place;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** A gateway's call for one named place's own counts, made through {@link ReplicaReader}. */
public final class PlaceProtocol {
  /** A place, by its id, over some slices of its partition. */
  public record Question(int place, List<Slice> slices) {}

  private static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> Slice.LIST.put(question.slices, out.unsigned(question.place)),
          in -> new Question(in.upTo(Place.MAX_ID), Slice.LIST.get(in)));

  /**
   * For each slice, the place's column. It may hold more epochs than the server answers for, and
   * those must not be used.
   */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<PlaceColumn>>> COLUMNS =
      new RpcMethod<>(
          39,
          "place-columns",
          AnchoredRead.wire(QUESTION),
          SliceResult.wire(new VarintCodec<>(PlaceColumn::write, PlaceColumn::read)),
          Set.of(Role.GATEWAY));

  private PlaceProtocol() {}
}
