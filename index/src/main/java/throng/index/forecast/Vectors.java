package throng.index.forecast;

import java.util.function.LongToDoubleFunction;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * What the newest epoch's vectors say of an area.
 *
 * @param now the people present in the newest epoch
 * @param count the count of the moved objects, shed phones included. It is asked about the newest
 *     epoch, those one and {@link #FAR} slots later, and the epoch that is forecast.
 */
public record Vectors(
    Epochs epochs, long newest, double now, LongToDoubleFunction count, Counted counted) {
  /** How the people present are counted. */
  public enum Counted {
    BY_CELLS,
    BY_OUTLINE,
    /** At a place with a {@code min_stay}. Vectors show who will come, but not who will stay. */
    ONCE_STAYED
  }

  /** Past so many slots, neither vectors nor a trend have any more to say. */
  public static final int FAR = 3;

  /** Straight lines bring some to any area. A crowd is this share of those there, and so many. */
  private static final double USUAL_INFLOW = 0.5;

  private static final double FEW = 100;

  /** A crowd may be narrower than its regions, and others may join it. */
  private static final double MOST_ARRIVING = 2;

  /** Those whom straight lines bring in so many slots, less those whom they take away. */
  double changeAfter(int slots) {
    return change(newest + (long) slots * epochs.perSlot());
  }

  /** Adds a crowd that is on its way in, as far as the forecast does not yet have it. */
  Approximation addTo(Approximation expected, long epoch) {
    double most = arriving(epoch);
    // Those who have come may stay.
    for (int slots : new int[] {1, FAR}) {
      long earlier = newest + (long) slots * epochs.perSlot();
      most = earlier < epoch ? Math.max(most, arriving(earlier)) : most;
    }
    double unforeseen = Math.max(0, arriving(epoch) - Math.max(0, expected.value() - now));
    return expected
        .holding(Math.max(expected.high(), most < 1 ? 0 : now + MOST_ARRIVING * most))
        .at(expected.value() + (counted == Counted.ONCE_STAYED ? 0 : unforeseen));
  }

  /** Wide regions put only a part of a small area's crowd inside it. That part speaks for all. */
  double ofAll(double inRegions) {
    return inRegions == 0
        ? 0
        : inRegions * Math.max(1, now / Math.max(1, count.applyAsDouble(newest)));
  }

  private double change(long epoch) {
    double change = count.applyAsDouble(epoch) - count.applyAsDouble(newest);
    return change < 0 ? ofAll(change) : change;
  }

  private double arriving(long epoch) {
    double brought = Math.max(0, change(epoch));
    return brought * Course.belief(brought, USUAL_INFLOW * now + FEW);
  }
}
