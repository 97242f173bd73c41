package throng.model;

import com.google.common.collect.ImmutableList;
import java.util.stream.IntStream;

/** How much is held back from each kind of number that a named place releases. */
public enum PlaceHoldback {
  PRESENT(12),
  VISITS(18),
  VISITORS(20),

  /** Each number of the {@link PlaceNotes} but the edge's visits, which are held back as visits. */
  NOTES(12);

  private static final double MEAN_IN_DEVIATIONS = 5.5;

  @SuppressWarnings("ImmutableEnumChecker") // A spec is a record of two numbers.
  private final ImmutableList<HoldbackSpec> byDepth;

  PlaceHoldback(double sd) {
    byDepth =
        IntStream.rangeClosed(0, Place.MAX_DEPTH)
            .mapToObj(
                depth -> new HoldbackSpec(MEAN_IN_DEVIATIONS * sd, sd).scaled(Math.sqrt(depth)))
            .collect(ImmutableList.toImmutableList());
  }

  /**
   * Before the {@code holdback} setting scales it. Places that overlap each have more, so that
   * together they show no more of a stay than one place alone.
   */
  public HoldbackSpec spec(int depth) {
    return byDepth.get(depth);
  }
}
