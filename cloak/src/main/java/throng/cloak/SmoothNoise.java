package throng.cloak;

import throng.model.HoldbackSpec;

/**
 * One epoch's holdbacks, by key. Each is a sum over the {@link Spectrum}'s scales. A scale blends
 * the knots before and after the epoch, with weights whose squares add up to its variance, so the
 * sum is exactly normal in every epoch and never jumps. Not for sharing between threads.
 */
public final class SmoothNoise {
  private static final int FIXED = Spectrum.SCALES - 1;

  /** One for the epoch itself, one that is fixed, and two for each scale between. */
  private static final int KNOTS = 2 * Spectrum.SCALES - 2;

  private final Knots knots;
  private final HoldbackSpec spec;
  private final long[] names = new long[KNOTS];
  private final double[] weights = new double[KNOTS];

  SmoothNoise(Knots knots, HoldbackSpec spec, Spectrum spectrum, long epoch) {
    this.knots = knots;
    this.spec = spec;
    set(0, Knots.name(0, epoch), Math.sqrt(spectrum.share(0)));
    for (int scale = 1; scale < FIXED; scale++) {
      long spacing = 1L << (2 * scale);
      long before = Math.floorDiv(epoch, spacing);
      double along = (double) Math.floorMod(epoch, spacing) / spacing;
      double size = Math.sqrt(spectrum.share(scale) / (along * along + (1 - along) * (1 - along)));
      set(2 * scale - 1, Knots.name(scale, before), size * (1 - along));
      set(2 * scale, Knots.name(scale, before + 1), size * along);
    }
    set(KNOTS - 1, Knots.name(FIXED, 0), Math.sqrt(spectrum.share(FIXED)));
  }

  /** As scaled by the {@code holdback} setting. */
  public HoldbackSpec spec() {
    return spec;
  }

  /** The users held back from the count with this key. */
  public int draw(long key) {
    return draw(key, 0);
  }

  /** The same, for one of a key's counts; {@code part} is under {@link Knots#PARTS}. */
  public int draw(long key, int part) {
    return spec.most() == 0 ? 0 : spec.at(deviations(key, part));
  }

  /**
   * The whole groups of k that so many users make, less their {@link #draw}. Bounds on the draw
   * mostly settle that, and cost a third as much.
   */
  int groupsLeft(long key, int part, int users, int k) {
    if (spec.most() == 0) {
      return users / k;
    }
    knots.encrypt(key, part, names);
    int most = Math.max(0, users - spec.at(knots.leastBlend(weights))) / k;
    return most == 0 || users - spec.at(knots.greatestBlend(weights)) >= most * k
        ? most
        : Math.max(0, users - spec.at(knots.blend(weights))) / k;
  }

  /** The standard normal number behind a draw. */
  double deviations(long key, int part) {
    return knots.blend(key, part, names, weights);
  }

  private void set(int knot, long name, double weight) {
    names[knot] = name;
    weights[knot] = weight;
  }
}
