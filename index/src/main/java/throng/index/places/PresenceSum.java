package throng.index.places;

import java.util.OptionalDouble;
import throng.index.counts.Approximation;
import throng.model.Completeness;

/**
 * The phones present at a named place in some epochs. The sums are of integers, so they are the
 * same however the epochs are cut into steps.
 */
public final class PresenceSum {
  /** Each time that a mean takes four times the epochs, so much more of the noise averages away. */
  private static final double AVERAGED_PER_SCALE = 0.155;

  private static final double NEVER_AVERAGED = 0.1;
  private static final double PARTS = 1024;

  private long epochs;
  private long blanks;
  private long most;
  private long expected;
  private long leastKept;
  private long kept;
  private long mostKept;
  private long noise;
  private long blankBelow;
  private long blankAbove;
  private long fewestUncounted;
  private long mostUncounted;
  private long lacking;
  private long noted;
  private long atEdge;

  /** The highest, if the place was redrawn. */
  private double narrowness;

  public static PresenceSum of(PlaceSample sample, PlaceErrors errors) {
    StoredCount present = sample.present();
    Approximation estimate = present.estimate();
    PresenceSum one = new PresenceSum();
    one.epochs = 1;
    one.narrowness = errors.narrowness();
    one.blanks = present.blank() ? 1 : 0;
    one.most = sample.most();
    Uncounted uncounted = sample.uncounted();
    one.fewestUncounted = Math.round(uncounted.low() * PARTS);
    one.mostUncounted = Math.round(uncounted.high() * PARTS);
    one.lacking = sample.mayLackCrowd() ? 1 : 0;
    one.noted = sample.noted() ? 1 : 0;
    one.atEdge = Math.round(sample.atEdge().high() * PARTS);
    one.expected = Math.round(present.expected() * PARTS);
    one.leastKept = Math.round(sample.kept().low() * Completeness.WHOLE);
    one.kept = Math.round(sample.kept().value() * Completeness.WHOLE);
    one.mostKept = Math.round(sample.kept().high() * Completeness.WHOLE);
    if (present.blank()) {
      one.blankBelow = Math.round(estimate.below() * PARTS);
      one.blankAbove = Math.round(estimate.above() * PARTS);
    } else {
      one.noise = Math.round(present.spec().sd() * PARTS);
    }
    return one;
  }

  public void add(PresenceSum other) {
    epochs += other.epochs;
    narrowness = Math.max(narrowness, other.narrowness);
    blanks += other.blanks;
    most += other.most;
    expected += other.expected;
    leastKept += other.leastKept;
    kept += other.kept;
    mostKept += other.mostKept;
    noise += other.noise;
    blankBelow += other.blankBelow;
    blankAbove += other.blankAbove;
    fewestUncounted += other.fewestUncounted;
    mostUncounted += other.mostUncounted;
    lacking += other.lacking;
    noted += other.noted;
    atEdge += other.atEdge;
  }

  public long epochs() {
    return epochs;
  }

  /** The sum of the highest counts that the stored numbers may stand for. */
  public long most() {
    return most;
  }

  /** Whether over half the numbers are blank, so that {@link #estimate} is only a guess. */
  public boolean isBlank() {
    return 2 * blanks > epochs;
  }

  /** Whether the proxies stated that a crowd may be uncounted in any epoch. */
  public boolean mayLackCrowd() {
    return lacking > 0;
  }

  /** The mean number of phones. There must be an epoch. */
  public Approximation estimate() {
    Approximation likely = ifCounted(kept);
    return likely
        .holding(leastKept == kept ? likely : ifCounted(leastKept))
        .holding(mostKept == kept ? likely : ifCounted(mostKept));
  }

  /** Takes the sum of the shares of all phones that the epochs counted. */
  private Approximation ifCounted(long shares) {
    double scales = epochs == 1 ? 0 : StrictMath.log((double) epochs) / StrictMath.log(4);
    double left = Math.max(NEVER_AVERAGED, 1 - AVERAGED_PER_SCALE * scales);
    double parts = PARTS * epochs;
    double share = (double) shares / Completeness.WHOLE / epochs;
    double sd = Math.sqrt(left) * noise / parts;
    Approximation all =
        new Approximation(expected / parts, blankBelow / parts, blankAbove / parts).blurred(sd);
    // The blanks may well all stand for nobody, as between trains, and the others still err.
    Approximation released =
        Approximation.normal(Math.max(0, all.value() - blankBelow / parts), sd);
    OptionalDouble edge =
        noted == epochs ? OptionalDouble.of(atEdge / parts) : OptionalDouble.empty();
    return new Uncounted(fewestUncounted / parts, mostUncounted / parts)
        .times(1 / share)
        .widen(
            PlaceErrors.present(all, edge, narrowness, share)
                .holding(PlaceErrors.present(released, edge, narrowness, share).low()));
  }
}
