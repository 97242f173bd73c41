package throng.checker.evidence;

import java.util.ArrayList;
import java.util.List;

/**
 * When a run's faults changed what is promised.
 *
 * @param all every round, from its start to the recovery
 * @param beyondBudget when neither speed nor service is
 * @param inForce those of them that harmed servers or links, each up to when its faults were healed
 *     and every node was ready again
 * @param carryAtRisk those of them that were not just a feed's, when the proxies may forget phones
 * @param lossless when not one report may be lost
 * @param ledgerLost when every proxy was dead, and lost its disk
 */
public record FaultTimes(
    List<TimeInterval> all,
    List<TimeInterval> beyondBudget,
    List<TimeInterval> inForce,
    List<TimeInterval> carryAtRisk,
    List<TimeInterval> lossless,
    List<TimeInterval> ledgerLost) {
  /** Lists that are empty, and can be added to. */
  public FaultTimes() {
    this(
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  /** Notes a time in which only safety is promised. */
  public void addBeyondBudget(TimeInterval interval) {
    beyondBudget.add(interval);
    inForce.add(interval);
    carryAtRisk.add(interval);
  }
}
