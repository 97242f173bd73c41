package throng.cloak.flows;

import java.util.List;
import throng.model.flows.FlowLevel;
import throng.model.flows.FlowRules;
import throng.model.flows.LegKind;
import throng.model.flows.ZoneTree;

/**
 * Bounds what one phone adds to a day's tables. It has 12 tokens for trips, 12 for legs to and
 * between places, and 12 for visits. A leg costs 1, or 3 if it is the phone's second in any number,
 * and there is no third. So in each table, the squares of its parts add up to its tokens at most.
 */
public final class Ration {
  public static final int TOKENS = 12;

  private Ration() {}

  /** Whether one phone may have all of these legs in a day. The bound holds in any order. */
  public static boolean allows(ZoneTree zones, List<Leg> legs) {
    int[] spent = new int[LegKind.values().length];
    for (int i = 0; i < legs.size(); i++) {
      int before = mostInOneNumber(zones, legs.subList(0, i), legs.get(i));
      @SuppressWarnings("EnumOrdinal") // It is an index into this array alone.
      int purse = legs.get(i).kind().rationedAs().ordinal();
      spent[purse] += 2 * before + 1;
      if (before >= FlowRules.MOST_OF_A_PHONE || spent[purse] > TOKENS) {
        return false;
      }
    }
    return true;
  }

  private static int mostInOneNumber(ZoneTree zones, List<Leg> earlier, Leg leg) {
    int most = 0;
    for (FlowLevel level : FlowLevel.values()) {
      if (leg.kind().isCountedAt(level)) {
        long pair = zones.pairAt(level, leg.pair());
        int same = 0;
        for (Leg other : earlier) {
          boolean samePeriod = level.isDaily() || other.hour() == leg.hour();
          same += samePeriod && zones.pairAt(level, other.pair()) == pair ? 1 : 0;
        }
        most = Math.max(most, same);
      }
    }
    return most;
  }
}
