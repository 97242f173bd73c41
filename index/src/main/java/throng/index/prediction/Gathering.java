package throng.index.prediction;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * A crowd that was not there some hours ago. Nothing stored shows that a match is about to end, so
 * a forecast's range holds its leaving from any moment on.
 *
 * @param people how many may leave
 */
public record Gathering(double people) {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** The crowd is compared with the starts of the hours so long before the newest epoch's. */
  private static final List<Integer> HOURS_BACK = List.of(1, 4);

  /** It leaves ever faster, and has gone after so long. */
  private static final double LEAVING_MILLIS = (double) Duration.ofMinutes(15).toMillis();

  /** A crowd is more than those who were there before it, and so many. */
  private static final double FEW = 100;

  /** The epochs that tell how many are there without it. */
  public static Stream<Long> earlierEpochs(Epochs epochs, long newest) {
    long hour = Math.floorDiv(epochs.startMillis(newest), HOUR_MILLIS);
    return HOURS_BACK.stream().map(back -> epochs.at((hour - back) * HOUR_MILLIS));
  }

  /**
   * Of those who are present now.
   *
   * @param fewest the least of that and of the earlier numbers
   * @param growing from 0 to 1, how sure it is that more are still coming
   */
  public static Gathering of(double now, double fewest, double growing) {
    double came = now - fewest;
    return new Gathering(
        came * Course.belief(came, (fewest + FEW) * (fewest + FEW)) * (1 - growing));
  }

  /** Widens the range of the same as now, for so long ahead. */
  public Approximation mayLeave(Approximation same, long millisAhead) {
    double time = Math.min(1, millisAhead / LEAVING_MILLIS);
    return same.holding(same.value() - people * time * time);
  }
}
