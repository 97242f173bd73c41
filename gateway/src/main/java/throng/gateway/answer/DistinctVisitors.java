package throng.gateway.answer;

import java.util.List;
import java.util.Optional;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Window;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceCount;
import throng.protocol.EpochSummary;

/**
 * The number of different people in a named place, from the counts that version 1's manifests hold
 * for each slot. Each is rounded down to a multiple of k, so their sum is short by less than k a
 * slot.
 */
public final class DistinctVisitors {
  private DistinctVisitors() {}

  /** Whether a plan is about a named place and whole, past slots in all of which it was counted. */
  public static boolean suits(QuestionPlan plan) {
    Place place = plan.place();
    Window window = plan.window();
    Epochs epochs = plan.epochs();
    return place != null
        && window.closed()
        && Math.floorMod(window.first(), epochs.perSlot()) == 0
        && window.length() % epochs.perSlot() == 0
        && window.length() / epochs.perSlot() <= PlaceCount.SLOTS
        && place.countedIn(epochs.slot(window.first()))
        && place.countedIn(epochs.slot(window.end() - 1));
  }

  /**
   * The count, unless the proxies had lost what it needs. A slot that is all gap adds nobody.
   *
   * @param plan one that {@link #suits}
   * @param summaries those of the window
   * @param counts the place's, for each slot
   */
  public static Optional<Answer.People> count(
      QuestionPlan plan, int k, List<EpochSummary> summaries, List<PlaceCount> counts) {
    Epochs epochs = plan.epochs();
    long firstSlot = epochs.slot(plan.window().first());
    long count = 0;
    int slots = counts.size();
    for (int index = 0; index < slots; index++) {
      long slot = firstSlot + index;
      if (summaries.stream().allMatch(each -> each.gap() || epochs.slot(each.epoch()) != slot)) {
        continue;
      }
      List<Integer> newSince = counts.get(index).newSince();
      if (newSince.size() <= index) {
        return Optional.empty();
      }
      count += newSince.get(index);
    }
    return Optional.of(
        Answer.People.of((double) count, count, count + (k - 1L) * slots, Answer.Method.DISTINCT));
  }
}
