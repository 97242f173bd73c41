package throng.protocol;

import java.util.List;
import java.util.Set;
import throng.index.Area;
import throng.index.Counts;
import throng.model.Role;
import throng.net.Method;

/**
 * A gateway's calls for sums over stored blocks, made through {@link Replicas}. The rest object is
 * in no block: the gateway adds it from each epoch's {@link Summary}.
 */
@SuppressWarnings("ArrayRecordComponent")
public final class Counting {
  /**
   * An area over some slices.
   *
   * @param area as from {@link Area#encode}
   */
  public record Question(byte[] area, List<Slice> slices) {}

  private static final Wire<Question> QUESTION =
      new Wire<>(
          (question, out) -> Slice.LIST.put(question.slices, out.bytes(question.area)),
          in -> new Question(in.bytes(), Slice.LIST.get(in)));

  /** For each slice, the sums of each epoch. */
  public static final Method<Anchored<Question>, List<Held<Counts>>> COUNTS =
      new Method<>(
          43,
          "counts",
          Anchored.wire(QUESTION),
          Held.wire(new Wire<>(Counts::write, Counts::read)),
          Set.of(Role.GATEWAY));

  private Counting() {}
}
