package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Iterables;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Batch;
import throng.gateway.question.QuestionPlan;
import throng.gateway.question.Unit;
import throng.index.area.Area;
import throng.model.Place;

/**
 * The answer about one of a batch's places or areas, field for field as partners get it.
 *
 * @param alert there in a watch that has {@code above}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ItemAnswer(
    @Nullable String id,
    @Nullable String name,
    @Nullable Alert alert,
    @JsonUnwrapped Answer answer,
    @JsonIgnore Supplier<Area> area) {

  /** A place goes by its own id and name, however it was asked for. */
  public static ItemAnswer of(Batch.Item item, QuestionPlan plan, Answer answer) {
    Place place = Iterables.getLast(plan.parts()).place();
    return place == null
        ? new ItemAnswer(item.id(), item.name(), null, answer, plan::area)
        : new ItemAnswer(place.publicId(), place.name(), null, answer, plan::area);
  }

  public ItemAnswer with(@Nullable Alert itsAlert) {
    return new ItemAnswer(id, name, itsAlert, answer, area);
  }

  /** An alert, with only what a pager needs of its answer. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Brief(
      @Nullable String id,
      @Nullable String name,
      @Nullable Alert alert,
      Instant to,
      @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Boolean complete,
      @Nullable Unit unit) {}

  public Brief brief() {
    Extras extras = answer.extras();
    return new Brief(
        id, name, alert, answer.to(), answer.complete(), extras == null ? null : extras.unit());
  }

  /** As the answer to a single question. */
  public ItemAnswer alone() {
    return new ItemAnswer(null, null, alert, answer, area);
  }
}
