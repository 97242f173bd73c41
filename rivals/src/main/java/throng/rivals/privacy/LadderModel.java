package throng.rivals.privacy;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.ConjugateGradient;
import org.apache.commons.math3.linear.RealLinearOperator;
import org.apache.commons.math3.linear.RealVector;
import throng.model.VisitorLadder;

/**
 * The covariance of the noise in a place's ladders, at a deviation of 1. The windows are numbered
 * by their end, and then in the order of their ladder. Each blends a few knots of each layer.
 */
final class LadderModel extends RealLinearOperator {
  private static final int[] START_SCALES = {1, 16, 64, 256};
  private static final int[] END_SCALES = {1, 4, 16, 64, 256};
  private static final int MAX_ITERATIONS = 2000;
  private static final double TOLERANCE = 1e-3;

  private record Knot(int startScale, long start, int endScale, long end) {}

  private final Object2IntMap<Knot> numbers = new Object2IntOpenHashMap<>();
  private final IntArrayList windowOf = new IntArrayList();
  private final IntArrayList knotOf = new IntArrayList();
  private final DoubleArrayList weights = new DoubleArrayList();
  private int windows;

  /** For the ladders that end where the slots from one to another begin, inclusive. */
  LadderModel(long firstEnd, long lastEnd) {
    for (long end = firstEnd; end <= lastEnd; end++) {
      for (long start : VisitorLadder.starts(end)) {
        for (int startScale : START_SCALES) {
          for (int endScale : END_SCALES) {
            addLayer(start, startScale, end, endScale);
          }
        }
        windows++;
      }
    }
  }

  /** The weights by which the windows' noise best shows a change in their counts. */
  RealVector matchedFilter(RealVector change) {
    return change.getNorm() == 0
        ? change
        : new ConjugateGradient(MAX_ITERATIONS, TOLERANCE, false).solve(this, change);
  }

  @Override
  public int getRowDimension() {
    return windows;
  }

  @Override
  public int getColumnDimension() {
    return windows;
  }

  @Override
  public RealVector operate(RealVector vector) {
    double[] in = vector.toArray();
    double[] knots = new double[numbers.size()];
    for (int i = 0; i < weights.size(); i++) {
      knots[knotOf.getInt(i)] += weights.getDouble(i) * in[windowOf.getInt(i)];
    }
    double[] out = new double[windows];
    for (int i = 0; i < weights.size(); i++) {
      out[windowOf.getInt(i)] += weights.getDouble(i) * knots[knotOf.getInt(i)];
    }
    return new ArrayRealVector(out, false);
  }

  private void addLayer(long start, int startScale, long end, int endScale) {
    for (int corner = 0; corner < 4; corner++) {
      double weight = weight(start, startScale, corner / 2) * weight(end, endScale, corner % 2);
      if (weight > 0) {
        Knot knot =
            new Knot(
                startScale, start / startScale + corner / 2, endScale, end / endScale + corner % 2);
        numbers.putIfAbsent(knot, numbers.size());
        windowOf.add(windows);
        knotOf.add(numbers.getInt(knot));
        weights.add(weight / Math.sqrt(START_SCALES.length * END_SCALES.length));
      }
    }
  }

  private static double weight(long slot, int scale, int side) {
    double along = (double) (slot % scale) / scale;
    return (side == 0 ? 1 - along : along) / Math.hypot(along, 1 - along);
  }
}
