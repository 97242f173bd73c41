package throng.checker;

import java.time.Duration;
import throng.city.Scenario;

/**
 * The load of one run, and the freshness that it demands.
 *
 * @param freshWithin the longest from sending a report to counting it
 */
public record LoadPlan(
    long seed, Scenario scenario, int phones, Duration duration, Duration freshWithin) {}
