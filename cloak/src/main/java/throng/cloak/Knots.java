package throng.cloak;

import com.google.common.primitives.Doubles;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.apache.commons.numbers.gamma.InverseErfc;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.ZigguratSampler;

/**
 * Independent standard normal numbers that only the holders of the secret can work out. Each is the
 * normal quantile of one AES block. Not for sharing between threads.
 *
 * <pre>
 * key (64 bits) | stream (4) | part (20) | scale (3) | index (37)
 * </pre>
 */
public final class Knots {
  public static final int PARTS = 1 << 20;

  private static final int EXACT_PARTS = 64;
  private static final int INDEX_BITS = 37;
  private static final int PART_SHIFT = 40;
  private static final int STREAM_SHIFT = 60;
  private static final int SCALES = 1 << (PART_SHIFT - INDEX_BITS);
  private static final int BLOCK = 16;
  private static final int MAX_BLENDED = 16;

  /** Quantiles are interpolated, to within 0.00001, except in the tails. */
  private static final int STEPS = 1 << 12;

  private static final int TAIL = STEPS / 32;
  private static final double[] QUANTILES =
      IntStream.rangeClosed(0, STEPS).mapToDouble(i -> quantile((double) i / STEPS)).toArray();

  private static final int BYTE_VALUES = 1 << Byte.SIZE;

  /** A knot lies between those at its block's first byte and at the next. */
  private static final double[] EDGES =
      IntStream.rangeClosed(0, BYTE_VALUES)
          .mapToDouble(
              i -> Doubles.constrainToRange((double) i / BYTE_VALUES, 0x1p-53, 1 - 0x1p-53))
          .map(Knots::quantile)
          .toArray();

  /** Far more than rounding can move a sum of knots. */
  private static final double SLACK = 1e-6;

  private final Cipher cipher;
  private final long stream;
  private final ByteBuffer plain = ByteBuffer.allocate(MAX_BLENDED * BLOCK);
  private final ByteBuffer random = ByteBuffer.allocate(MAX_BLENDED * BLOCK);

  @SuppressWarnings("InsecureCryptoUsage") // AES is a keyed function of distinct blocks here.
  Knots(SecretKeySpec key, int stream) {
    this.stream = (long) stream << STREAM_SHIFT;
    try {
      cipher = Cipher.getInstance("AES/ECB/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * One knot.
   *
   * @param part under {@link #PARTS}
   * @param scale under 8
   * @param index told apart by its low 37 bits
   */
  public double gaussian(long key, int part, int scale, long index) {
    return blend(key, part, new long[] {name(scale, index)}, new double[] {1});
  }

  /** Each {@link #gaussian} of up to 16 {@linkplain #name names}, by one call of the cipher. */
  public void gaussians(long key, int part, long[] names, double[] into) {
    encrypt(key, part, names);
    for (int i = 0; i < names.length; i++) {
      into[i] = normal(uniform(i));
    }
  }

  /**
   * A draw by Commons RNG's sampler, from the AES blocks that a name begins. A formal guarantee
   * can't rest on interpolated quantiles: an error of 0.00001 changes a rounded number's chance by
   * 0.02%.
   *
   * @param part under 64; the rest of that field counts the blocks
   */
  public double exactGaussian(long key, int part, long index) {
    int[] next = {Objects.checkIndex(part, EXACT_PARTS)};
    UniformRandomProvider bits =
        () -> {
          encrypt(key, next[0], new long[] {name(0, index)});
          next[0] += EXACT_PARTS;
          return random.getLong(0);
        };
    return ZigguratSampler.NormalizedGaussian.of(bits).sample();
  }

  public static long name(int scale, long index) {
    return ((long) Objects.checkIndex(scale, SCALES) << INDEX_BITS)
        | (index & ((1L << INDEX_BITS) - 1));
  }

  /** The weighted sum of the knots with some {@linkplain #name names}. */
  double blend(long key, int part, long[] names, double[] weights) {
    encrypt(key, part, names);
    return blend(weights);
  }

  /** The same, of the knots that were last {@linkplain #encrypt encrypted}. */
  double blend(double[] weights) {
    double sum = 0;
    for (int i = 0; i < weights.length; i++) {
      sum += weights[i] * normal(uniform(i));
    }
    return sum;
  }

  /** No more than {@link #blend(double[])}, if no weight is negative. */
  double leastBlend(double[] weights) {
    return byFirstBytes(weights, 0) - SLACK;
  }

  /** Likewise, no less. */
  double greatestBlend(double[] weights) {
    return byFirstBytes(weights, 1) + SLACK;
  }

  private double byFirstBytes(double[] weights, int edge) {
    byte[] blocks = random.array();
    double sum = 0;
    for (int i = 0; i < weights.length; i++) {
      sum += weights[i] * EDGES[Byte.toUnsignedInt(blocks[i * BLOCK]) + edge];
    }
    return sum;
  }

  private double uniform(int block) {
    return ((random.getLong(block * BLOCK) >>> 12) + 0.5) * 0x1p-52;
  }

  void encrypt(long key, int part, long[] names) {
    long prefix = stream | (long) Objects.checkIndex(part, PARTS) << PART_SHIFT;
    for (int i = 0; i < names.length; i++) {
      plain.putLong(i * BLOCK, key).putLong(i * BLOCK + Long.BYTES, prefix | names[i]);
    }
    try {
      cipher.update(plain.array(), 0, names.length * BLOCK, random.array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static double normal(double uniform) {
    int step = (int) (uniform * STEPS);
    if (step < TAIL || step >= STEPS - TAIL) {
      return quantile(uniform);
    }
    return QUANTILES[step] + (uniform * STEPS - step) * (QUANTILES[step + 1] - QUANTILES[step]);
  }

  private static double quantile(double probability) {
    return -Math.sqrt(2) * InverseErfc.value(2 * probability);
  }
}
