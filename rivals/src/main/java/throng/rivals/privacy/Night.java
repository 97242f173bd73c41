package throng.rivals.privacy;

import java.util.List;
import java.util.stream.IntStream;
import throng.city.City;
import throng.city.Scenario;
import throng.city.Simulation;
import throng.model.Bounds;

/**
 * Halvern's northern outskirts from 03:00, recorded once for several observers. The service area is
 * cut down to the band that the lone driver crosses, which only helps them: there is less to
 * search.
 */
final class Night {
  /** 35 minutes: the driver's way from the far country to the suburbs. */
  static final int STEPS = 210;

  /** 42 by 19 km. */
  private static final Bounds OUTSKIRTS = new Bounds(9.68, 45.035, 10.21, 45.205);

  final Phones phones;

  /** Those who are here at the start, without the driver, and their keys then. */
  final int[] residents;

  final long[] homes;

  /** The residents' reports, by step. */
  final List<Crowd> crowds;

  Night(long seed, int cityPhones) {
    Scenario night = Scenario.NIGHT;
    phones = new Phones(City.HALVERN, OUTSKIRTS, night, night.opening(), seed, cityPhones);
    long[] opening = phones.keys(phones.all(), 0);
    residents =
        IntStream.range(0, cityPhones)
            .filter(i -> i != Simulation.LONE_DRIVER && opening[i] >= 0)
            .toArray();
    homes = phones.keys(residents, 0);
    crowds =
        IntStream.range(0, STEPS)
            .parallel()
            .mapToObj(step -> Crowd.of(phones.grid, phones.keys(residents, step)))
            .toList();
  }

  Proxies proxies(Scores scores) {
    return new Proxies(phones, scores.holdback, phones.seed);
  }
}
