package throng.cloak.flows;

import throng.model.flows.FlowPairs;
import throng.model.flows.LegKind;

/**
 * A trip, a part of one, or a visit.
 *
 * @param pair of zones or places; see {@link FlowPairs}
 * @param hour which of its day's hours it belongs to
 * @param seconds how long it took
 */
public record Leg(long pair, int hour, int seconds) {
  public LegKind kind() {
    return LegKind.of(pair);
  }
}
