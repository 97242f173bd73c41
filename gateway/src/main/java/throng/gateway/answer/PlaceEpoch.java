package throng.gateway.answer;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.QuestionPlan;
import throng.gateway.read.ExcludedShares;
import throng.index.places.PlaceSample;
import throng.model.EpochTotals;

/** The answer about a named place in one stored epoch, which needs no other epoch's counts. */
public final class PlaceEpoch {
  /** What the epoch has of the place. */
  public record Stored(PlaceSample sample, EpochTotals totals) {}

  private PlaceEpoch() {}

  /** Takes null for an epoch that is a gap. */
  public static Answer answer(QuestionPlan plan, @Nullable Stored stored, ExcludedShares shares) {
    AnswerBuilder builder = new AnswerBuilder(plan);
    if (stored != null) {
      builder.add(
          List.of(EpochSums.ofSample(plan.parts().get(0), stored.sample, stored.totals)),
          plan.clipped());
    }
    return ExcludedMarks.add(builder.answer(Optional.empty()), plan, shares);
  }
}
