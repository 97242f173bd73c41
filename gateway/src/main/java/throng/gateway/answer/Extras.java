package throng.gateway.answer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Additions;
import throng.gateway.question.Unit;
import throng.gateway.scale.Factor;

/**
 * The fields of an answer, or of a point, that release 0.6.0 did not have. Its closed answers keep
 * their bytes, so these are there only if the question has {@link Additions}, or in the whole of an
 * answer with an epoch that it can't have stored.
 *
 * @param unit of the estimates; a point has its answer's
 * @param scale the people for each phone, if that is the unit
 * @param completeShare the share of the epochs that are known to be complete
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Extras(
    @Nullable Unit unit,
    @Nullable Factor scale,
    @JsonProperty("complete_share") BigDecimal completeShare,
    @Nullable Arrivals arrivals) {
  /** It comes with cluster version 7, when no older gateway is left. */
  public static final int FIRST_ESTIMATOR = 3;

  /** The visits to a named place that began in the window. */
  public record Arrivals(Estimate estimate) {}

  static boolean areStated(Additions asked, PartialSum epochs) {
    return asked.any() || epochs.estimates().grounds().estimator() >= FIRST_ESTIMATOR;
  }

  /** A bound on phones, as one in the unit of the estimates that go with some extras. */
  static @Nullable BigDecimal inUnit(@Nullable BigDecimal phones, @Nullable Extras extras) {
    return phones == null || extras == null || extras.scale == null
        ? phones
        : Decimals.of(phones.doubleValue() * extras.scale.most());
  }

  Extras withArrivals(Estimate estimate) {
    return arrivals == null ? this : new Extras(unit, scale, completeShare, new Arrivals(estimate));
  }
}
