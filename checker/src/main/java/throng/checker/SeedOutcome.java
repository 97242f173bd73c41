package throng.checker;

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
  static SeedOutcome of(LoadPlan plan, Path folder, Findings findings) {
    return new SeedOutcome(
        plan, folder, findings.broken(), findings.examples(), findings.figures());
  }

  public boolean passed() {
    return broken.isEmpty();
  }
}
