package throng.checker;

import com.google.common.collect.ImmutableMap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import throng.checker.promise.Findings;
import throng.checker.promise.Promise;

/**
 * What one seed came to.
 *
 * @param broken how often each promise was found broken
 * @param examples the first findings for each
 * @param figures how much was done and checked
 */
public record SeedOutcome(
    LoadPlan plan,
    Path folder,
    Map<Promise, Long> broken,
    List<String> examples,
    Map<String, Long> figures) {
  /** Each check that a run may give nothing to work on, and a figure that shows it had some. */
  private static final ImmutableMap<String, String> WORK =
      ImmutableMap.of(
          "freshness", "slowest_send_to_count_ms",
          "exact counts", "answers_checked",
          "repeated closed answers", "closed_answers_repeated",
          "the share of reports that is acknowledged", "reports_due_within_budget",
          "the share of phones that is counted", "phones_on_within_budget",
          "a complete count", "complete_checked_true",
          "a short count", "short_counts_checked",
          "coverage under 1", "coverages_checked_under_1",
          "named places' numbers", "place_numbers_checked",
          "reports that are scanned before their epoch closes", "early_scans");

  static SeedOutcome of(LoadPlan plan, Path folder, Findings findings) {
    return new SeedOutcome(
        plan, folder, findings.broken(), findings.examples(), findings.figures());
  }

  public boolean passed() {
    return broken.isEmpty();
  }

  /** The checks that had nothing to check, so that a pass says nothing about them. */
  public List<String> idleChecks() {
    return WORK.keySet().stream()
        .filter(check -> figures.getOrDefault(WORK.get(check), 0L) == 0)
        .toList();
  }
}
