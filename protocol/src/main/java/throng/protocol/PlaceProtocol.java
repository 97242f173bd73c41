package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.history.PlaceColumn;
import throng.model.Place;
import throng.model.Role;
import throng.net.rpc.RpcMethod;

/** A gateway's call for named places' own counts, made through {@link ReplicaReader}. */
public final class PlaceProtocol {
  public static final int MAX_PLACES = 64;

  /** The most places times epochs to ask for at once: about 10 MB, if all are busy. */
  public static final int MAX_EPOCHS = 1_000_000;

  /** Places of one partition, by their ids, over some slices of it. */
  public record Question(List<Integer> places, List<Slice> slices) {}

  private static final VarintCodec<List<Integer>> PLACES =
      new VarintCodec<Integer>((place, out) -> out.unsigned(place), in -> in.upTo(Place.MAX_ID))
          .list(MAX_PLACES);

  private static final VarintCodec<Question> QUESTION =
      new VarintCodec<>(
          (question, out) -> {
            PLACES.put(question.places, out);
            Slice.LIST.put(question.slices, out);
          },
          in -> new Question(PLACES.get(in), Slice.LIST.get(in)));

  /**
   * For each slice, each place's column. It may hold more epochs than the server answers for, and
   * those must not be used.
   */
  public static final RpcMethod<AnchoredRead<Question>, List<SliceResult<List<PlaceColumn>>>>
      COLUMNS =
          new RpcMethod<>(
              37,
              "place-columns",
              AnchoredRead.wire(QUESTION),
              SliceResult.wire(
                  new VarintCodec<>(PlaceColumn::write, PlaceColumn::read).list(MAX_PLACES)),
              Set.of(Role.GATEWAY));

  private PlaceProtocol() {}
}
