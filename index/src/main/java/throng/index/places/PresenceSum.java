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
  static final int PARTS_OF_ONE = 1024;
  private static final double PARTS = PARTS_OF_ONE;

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
    PresenceSum one = new PresenceSum();
    one.add(sample.presence());
    return one.under(sample.kept(), errors);
  }

  /** Adds an epoch. {@link #under} must follow the last. */
  void add(Presence one) {
    StoredCount present = one.count();
    epochs++;
    most += one.most();
    expected += parts(present.expected());
    if (present.blank()) {
      blanks++;
      blankBelow += parts(present.below());
      blankAbove += parts(present.above());
    } else {
      noise += parts(present.spec().sd());
    }
    if (one.noted()) {
      Uncounted uncounted = one.uncounted();
      noted++;
      fewestUncounted += parts(uncounted.low());
      mostUncounted += parts(uncounted.high());
      lacking += one.mayLackCrowd() ? 1 : 0;
      atEdge += parts(one.mostAtEdge());
    }
  }

  /** Takes the share of the phones that each of its epochs kept. */
  PresenceSum under(Approximation share, PlaceErrors errors) {
    narrowness = errors.narrowness();
    leastKept = epochs * Math.round(share.low() * Completeness.WHOLE);
    kept = epochs * Math.round(share.value() * Completeness.WHOLE);
    mostKept = epochs * Math.round(share.high() * Completeness.WHOLE);
    return this;
  }

  private static long parts(double phones) {
    return Math.round(phones * PARTS);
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

  /** In {@link #PARTS_OF_ONE}. */
  long atEdge() {
    return atEdge;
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
    Approximation present = PlaceErrors.present(all, edge, narrowness, share);
    Approximation least =
        blanks == 0 ? present : PlaceErrors.present(released, edge, narrowness, share);
    return new Uncounted(fewestUncounted / parts, mostUncounted / parts)
        .times(1 / share)
        .widen(present.holding(least.low()));
  }
}
