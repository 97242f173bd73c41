package throng.rivals.privacy;

import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import throng.city.City;
import throng.city.Scenario;
import throng.rivals.privacy.ExclusionObserver.Drawing;
import throng.rivals.privacy.ExclusionObserver.Rise;

/**
 * Prints what {@link ExclusionObserver} sees in Halvern at night. The arguments are the city's
 * phones and the number of trials, by default 400000 and 200.
 */
public final class ExclusionStudy {
  private ExclusionStudy() {}

  public static void main(String[] arguments) {
    int phones = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 400_000;
    int trials = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 200;
    ExclusionObserver observer =
        new ExclusionObserver(
            new Phones(
                City.HALVERN,
                City.HALVERN.bounds(),
                Scenario.NIGHT,
                LocalTime.of(1, 0),
                PrivacyStudy.FIRST_SEED,
                phones));
    System.out.println(
        "| Ground | Sure of one visitor, with no holdback | With it | A crowd adds to its tile (noticed)"
            + " | To the rest object (noticed) | To its unexplained part | Takes from all regions |"
            + "\n|---|---|---|---|---|---|---|");
    for (Drawing drawing : Drawing.values()) {
      List<Rise> without = rises(observer, drawing, 0, trials);
      List<Rise> with = rises(observer, drawing, ExclusionObserver.CROWD, trials);
      System.out.printf(
          "| %s | %.1f%% | %.1f%% | %s | %s | %s | %s |%n",
          drawing,
          sure(observer, drawing, 0, trials),
          sure(observer, drawing, 1, trials),
          noticed(with, without, Rise::tile),
          noticed(with, without, Rise::rest),
          noticed(with, without, Rise::unexplained),
          noticed(with, without, Rise::lostByRegions));
    }
  }

  private static double sure(
      ExclusionObserver observer, Drawing drawing, double holdback, int trials) {
    return 100.0
        * LongStream.range(0, trials)
            .parallel()
            .filter(secret -> observer.visitor(drawing, holdback, secret) > Claim.SURE)
            .count()
        / trials;
  }

  private static List<Rise> rises(
      ExclusionObserver observer, Drawing drawing, int size, int trials) {
    return LongStream.range(0, trials)
        .parallel()
        .mapToObj(trial -> observer.crowd(drawing, size, (long) size * trials + trial))
        .toList();
  }

  /** A crowd is noticed if the rise is higher than in 19 of 20 nights without one. */
  private static String noticed(List<Rise> with, List<Rise> without, ToDoubleFunction<Rise> part) {
    double usual =
        Quantiles.percentiles().index(95).compute(without.stream().mapToDouble(part).toArray());
    double[] rises = with.stream().mapToDouble(part).toArray();
    Stats stats = Stats.of(rises);
    return "%.0f +- %.0f (%.0f%%)"
        .formatted(
            stats.mean(),
            stats.sampleStandardDeviation(),
            100.0 * Arrays.stream(rises).filter(rise -> rise > usual).count() / rises.length);
  }
}
