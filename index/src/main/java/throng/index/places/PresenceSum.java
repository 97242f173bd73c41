package throng.index.places;

import throng.index.counts.Approximation;
import throng.model.EpochCoverage;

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
  private long stored;
  private long most;
  private long expected;
  private long admitted;
  private long deviations;
  private long blankDeviations;

  public static PresenceSum of(PlaceSample sample) {
    StoredCount present = sample.present();
    long deviation = Math.round(Math.sqrt(present.variance()) * PARTS);
    PresenceSum one = new PresenceSum();
    one.epochs = 1;
    one.blanks = present.blank() ? 1 : 0;
    one.stored = present.stored();
    one.most = present.most();
    one.expected = Math.round(present.expected() * PARTS);
    one.admitted = Math.round(sample.admitted() * EpochCoverage.WHOLE);
    one.deviations = present.blank() ? 0 : deviation;
    one.blankDeviations = present.blank() ? deviation : 0;
    return one;
  }

  public void add(PresenceSum other) {
    epochs += other.epochs;
    blanks += other.blanks;
    stored += other.stored;
    most += other.most;
    expected += other.expected;
    admitted += other.admitted;
    deviations += other.deviations;
    blankDeviations += other.blankDeviations;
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

  /** The mean number of phones. There must be an epoch. */
  public Approximation estimate() {
    double scales = epochs == 1 ? 0 : StrictMath.log((double) epochs) / StrictMath.log(4);
    double kept = Math.max(NEVER_AVERAGED, 1 - AVERAGED_PER_SCALE * scales);
    double sd = deviations / (PARTS * epochs);
    double blankSd = blankDeviations / (PARTS * epochs);
    return PlaceErrors.present(
        new Approximation(
            expected / (PARTS * epochs), Math.sqrt(kept * sd * sd + blankSd * blankSd)),
        (double) admitted / EpochCoverage.WHOLE / epochs);
  }

  PlaceAnswer mean() {
    if (epochs == 0) {
      return PlaceAnswer.NO_DATA;
    }
    double count = (double) stored / epochs;
    return new PlaceAnswer(count, count, (double) most / epochs, isBlank() ? null : estimate(), 1);
  }
}
