package throng.checker.fault;

import java.util.List;
import java.util.Set;

/**
 * Faults that strike together, last a while, and are healed before the next round.
 *
 * @param seed settles the details, such as which bit flips
 */
record Round(EpochStep step, long holdMillis, List<Blow> blows, long seed) {
  private static final Set<FaultKind> LOSSLESS =
      Set.of(FaultKind.SITE, FaultKind.SLOW_FOLLOWER, FaultKind.THIN_FOLLOWER, FaultKind.DEPLOY);

  private static final Set<FaultKind> UPSTREAM =
      Set.of(FaultKind.CLOSED_FEED, FaultKind.DEAD_PRODUCER, FaultKind.NO_FIX, FaultKind.LAPSE);

  /** One fault of a round. */
  record Blow(FaultKind kind, Victim victim) {}

  /**
   * Whether it harms no more than one proxy and one storage server, or one site, so that all is
   * promised.
   */
  boolean withinBudget() {
    return !risksCarry()
        && count(Victim.MAIN_FEED, Victim.MAIN_PART, Victim.WESTERN_FEED, Victim.INTAKE) == 0;
  }

  /** Whether it goes beyond the budget with its faults of servers. */
  boolean risksCarry() {
    return count(Victim.LEADER, Victim.FOLLOWER) > 1
        || count(Victim.STORAGE, Victim.OTHER_STORAGE) > 1
        || count(Victim.GATEWAY, Victim.MOST_PROXIES, Victim.SERVERS) > 0
        || count(Victim.TWO_PROXIES, Victim.PROXIES, Victim.EVERYONE) > 0;
  }

  /** Whether it keeps reports from a feed, and harms no server or link. */
  boolean upstream() {
    return blows.stream().allMatch(blow -> UPSTREAM.contains(blow.kind));
  }

  /** Whether it changes feeds that must stay complete, and so must be complete before it. */
  boolean needsCompleteSources() {
    return count(Victim.HEALTHY_FEEDS) > 0;
  }

  /** Whether not one report may be lost. */
  boolean lossless() {
    return blows.stream().anyMatch(blow -> blow.kind.inTurn() || LOSSLESS.contains(blow.kind))
        || (withinBudget() && blows.stream().allMatch(blow -> blow.kind == FaultKind.SLOW_LINK));
  }

  boolean losesLedger() {
    return count(Victim.PROXIES) > 0;
  }

  private long count(Victim... victims) {
    return blows.stream().filter(blow -> List.of(victims).contains(blow.victim)).count();
  }
}
