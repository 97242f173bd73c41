package throng.cloak;

import com.google.common.primitives.ImmutableDoubleArray;

/**
 * How a holdback's variance is shared among time scales: 1, 4, 16 ... 4096 epochs, and a part that
 * never changes. Noise hides a stay only if some of it varies at that pace. Faster noise averages
 * away, and slower noise is learned from before and after.
 */
@SuppressWarnings("ImmutableEnumChecker") // The array never changes.
public enum Spectrum {
  /** For a count that one phone may be in for minutes or for days. */
  STAYING(4, 2, 2, 2, 2, 2, 1, 1),

  /** For a count that a phone's own motion takes it out of within minutes. */
  PASSING(8, 4, 2, 1, 0.5, 0.25, 0.125, 0.125);

  /** The scales, the fixed part last. */
  public static final int SCALES = 8;

  private static final double PARTS = 16;

  private final ImmutableDoubleArray parts;

  Spectrum(double... parts) {
    this.parts = ImmutableDoubleArray.copyOf(parts);
  }

  /** The share of the variance whose knots are {@code 4^scale} epochs apart. */
  public double share(int scale) {
    return parts.get(scale) / PARTS;
  }
}
