package throng.checker;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSetMultimap;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import throng.checker.fault.FaultKind;
import throng.checker.fault.Schedule;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;

/**
 * What one seed came to.
 *
 * @param broken how often each promise was found broken
 * @param examples the first findings for each
 * @param figures how much was done and checked
 * @param needed the figures of the checks that this run was meant to give work
 */
public record SeedOutcome(
    LoadPlan plan,
    Path folder,
    Map<Promise, Long> broken,
    List<String> examples,
    Map<String, Long> figures,
    Set<String> needed) {
  /** Each check that a run may give nothing to work on, and a figure that shows it had some. */
  private static final ImmutableMap<String, String> WORK =
      ImmutableMap.<String, String>builder()
          .put("freshness", "slowest_send_to_count_ms")
          .put("exact counts", "answers_checked")
          .put("repeated closed answers", "closed_answers_repeated")
          .put("the share of reports that is acknowledged", "reports_due_within_budget")
          .put("the share of phones that is counted", "phones_on_within_budget")
          .put("a complete count", "complete_checked_true")
          .put("a short count", "short_counts_checked")
          .put("coverage under 1", "coverages_checked_under_1")
          .put("a coverage that must be known", "coverages_demanded")
          .put("lapsed phones", "lapses_checked")
          .put("named places' numbers", "place_numbers_checked")
          .put("reports that are scanned before their epoch closes", "early_scans")
          .buildOrThrow();

  /** Likewise for a {@link FlowReplay}, which has no other checks, and must give work to all. */
  private static final ImmutableMap<String, String> FLOW_WORK =
      ImmutableMap.of(
          "the numbers of flows", "flow_numbers_checked",
          "their blanks", "flow_blanks_checked",
          "their answers", "flow_answers_checked");

  static final ImmutableSet<String> FLOWS = ImmutableSet.copyOf(FLOW_WORK.values());

  /** What every run must check. */
  static final ImmutableSet<String> SAFETY =
      ImmutableSet.of("answers_checked", "closed_answers_repeated");

  /** What one must that spends any time within the fault budget. */
  static final ImmutableSet<String> SERVICE =
      ImmutableSet.<String>builder()
          .addAll(SAFETY)
          .add("slowest_send_to_count_ms", "reports_due_within_budget")
          .build();

  /** What some faults are for. */
  private static final ImmutableSetMultimap<FaultKind, String> PURPOSES =
      ImmutableSetMultimap.<FaultKind, String>builder()
          .putAll(
              FaultKind.DEAD_FEED,
              "short_counts_checked",
              "coverages_checked_under_1",
              "coverages_demanded")
          .put(FaultKind.OVERLOAD, "coverages_demanded")
          .put(FaultKind.TAKEOVER, "coverages_checked_under_1")
          .put(FaultKind.CLOSED_FEED, "short_counts_checked")
          .put(FaultKind.DEAD_PRODUCER, "short_counts_checked")
          .put(FaultKind.NO_FIX, "short_counts_checked")
          .put(FaultKind.LAPSE, "lapses_checked")
          .put(FaultKind.DEPLOY, "complete_checked_true")
          .put(FaultKind.SWITCH_OFF, "complete_checked_true")
          .build();

  /**
   * A fault that strikes only once must serve its purpose. One drawn at random may be too brief.
   */
  static Set<String> neededBy(Schedule schedule) {
    Set<String> needed = new HashSet<>(SERVICE);
    PURPOSES.forEach(
        (kind, figure) -> {
          if (schedule.isOnceEach() && schedule.uses(kind)) {
            needed.add(figure);
          }
        });
    return needed;
  }

  static SeedOutcome of(LoadPlan plan, Path folder, Findings findings, Set<String> needed) {
    return new SeedOutcome(
        plan, folder, findings.broken(), findings.examples(), findings.figures(), needed);
  }

  public boolean passed() {
    return broken.isEmpty() && missedChecks().isEmpty();
  }

  /** The idle checks that fail the run. */
  public List<String> missedChecks() {
    return idleChecks().stream().filter(check -> needed.contains(work().get(check))).toList();
  }

  /** The checks that had nothing to check, so that a pass says nothing about them. */
  public List<String> idleChecks() {
    return work().keySet().stream()
        .filter(check -> figures.getOrDefault(work().get(check), 0L) == 0)
        .toList();
  }

  private Map<String, String> work() {
    return needed.equals(FLOWS) ? FLOW_WORK : WORK;
  }
}
