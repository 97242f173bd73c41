package throng.checker;

import java.time.Duration;
import throng.city.Scenario;

/**
 * The load of one run, and the freshness that it demands.
 *
 * @param freshWithin the longest from sending a report to counting it
 * @param unruly whether it has the two feeds that misbehave. They are never complete, so neither is
 *     the whole service area.
 * @param exclusions whether some ground is excluded, and some phones have opted out
 * @param network whether the reports are a mobile network's events
 */
public record LoadPlan(
    long seed,
    Scenario scenario,
    int phones,
    Duration duration,
    Duration freshWithin,
    boolean unruly,
    boolean exclusions,
    boolean network) {
  /** A load with every feed. */
  public LoadPlan(
      long seed, Scenario scenario, int phones, Duration duration, Duration freshWithin) {
    this(seed, scenario, phones, duration, freshWithin, true, false, false);
  }

  public LoadPlan withoutUnrulyFeeds() {
    return new LoadPlan(seed, scenario, phones, duration, freshWithin, false, exclusions, network);
  }

  public LoadPlan withExclusions() {
    return new LoadPlan(seed, scenario, phones, duration, freshWithin, unruly, true, network);
  }
}
