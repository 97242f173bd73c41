package throng.cloak;

import com.google.common.base.Preconditions;
import com.google.common.hash.Hashing;
import javax.crypto.spec.SecretKeySpec;
import throng.model.HoldbackSpec;

/**
 * The secret noise behind every released count. It is a pure function of the secret, so each proxy
 * draws the same, and cloaking an epoch again shows nothing new. Threads may share it, but not what
 * it gives out.
 */
public final class Holdback {
  /** Counts of different streams have independent noise. The order is fixed, and 16 fit. */
  public enum Stream {
    CELLS,
    PLACE_PRESENT,
    PLACE_VISITS,
    PLACE_LADDER,
    SOURCE_PATCHES,
    SOURCE_COUNTS,
    COVERAGE_INNER,
    PLACE_NOTES,
    VAGUE_PHONES,
    BLANK_TILES,
    WITNESSES,
    DOUBT_SUMS,
    FLOWS
  }

  /** Holds nobody back. */
  public static final Holdback NONE = new Holdback(new byte[0], 0);

  private final SecretKeySpec key;
  private final double scale;

  /**
   * Derives its key from the secret.
   *
   * @param scale multiplies every mean and deviation; 0 holds nobody back
   */
  public Holdback(byte[] secret, double scale) {
    Preconditions.checkArgument(scale >= 0, "the holdback can't be negative");
    key = new SecretKeySpec(Hashing.sha256().hashBytes(secret).asBytes(), "AES");
    this.scale = scale;
  }

  public double scale() {
    return scale;
  }

  /** One epoch's draws for counts that people stay in. The spec is scaled here. */
  public SmoothNoise noise(Stream stream, HoldbackSpec spec, long epoch) {
    return noise(stream, spec, Spectrum.STAYING, epoch);
  }

  /** One epoch's draws. Making them takes microseconds, so keep them for all the epoch's keys. */
  public SmoothNoise noise(Stream stream, HoldbackSpec spec, Spectrum spectrum, long epoch) {
    return new SmoothNoise(knots(stream), spec.scaled(scale), spectrum, epoch);
  }

  /** The standard normal numbers under a stream, for noise of another shape. */
  @SuppressWarnings("EnumOrdinal") // The order of the streams is fixed.
  public Knots knots(Stream stream) {
    return new Knots(key, stream.ordinal());
  }
}
