package throng.rivals.privacy;

import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import throng.city.City;
import throng.city.Scenario;
import throng.rivals.privacy.PatchObserver.View;

/**
 * Prints how often {@link PatchObserver} is rightly sure of a stay, and the mean of its log odds.
 * The argument is the number of trials, 400 by default.
 */
public final class PatchStudy {
  private static final List<Integer> STEPS = List.of(30, 360, 2880);

  private static final int OWN_PHONES = 600;

  private PatchStudy() {}

  public static void main(String[] arguments) {
    int trials = arguments.length == 0 ? 400 : Integer.parseInt(arguments[0]);
    System.out.println(
        "| Read from | Holdback | 5 minutes | An hour | 8 hours |\n|---|---|---|---|---|");
    for (View view : View.values()) {
      for (double holdback : List.of(0.1, 1.0)) {
        StringBuilder row = new StringBuilder("| %s | %s |".formatted(view, holdback));
        for (int steps : STEPS) {
          double[] odds = logOdds(view, holdback, steps, trials);
          row.append(
              " %.1f%% (%.2f) |"
                  .formatted(
                      100.0
                          * Arrays.stream(odds).filter(each -> each > Claim.SURE).count()
                          / odds.length,
                      Arrays.stream(odds).average().orElseThrow()));
        }
        System.out.println(row);
      }
    }
  }

  /** Of stays that were made. */
  static double[] logOdds(View view, double holdback, int steps, int trials) {
    return logOdds(view, holdback, steps, LongStream.range(0, trials));
  }

  /** One for each secret. Those that are k apart give the observer as many phones of its own. */
  static double[] logOdds(View view, double holdback, int steps, LongStream secrets) {
    Phones phones =
        new Phones(
            City.HALVERN,
            City.HALVERN.bounds(),
            Scenario.NIGHT,
            LocalTime.MIDNIGHT,
            PrivacyStudy.FIRST_SEED,
            100_000);
    // How much a count in groups shows depends on how near it is to a multiple of k.
    int k = phones.parameters.k();
    return secrets
        .parallel()
        .mapToDouble(
            secret ->
                new PatchObserver(phones, view, holdback, OWN_PHONES + (int) (secret % k))
                    .observe(steps, true, secret))
        .toArray();
  }
}
