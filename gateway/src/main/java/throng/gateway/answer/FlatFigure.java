package throng.gateway.answer;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A count and its estimate as the cells of a table, which get added up and charted without a look
 * at the caveats. A count of 0 only says that nothing was released, so it is left out.
 */
record FlatFigure(
    @Nullable Number estimate,
    @Nullable Number low,
    @Nullable Number high,
    @Nullable BigDecimal count,
    @Nullable BigDecimal min,
    @Nullable BigDecimal max) {

  FlatFigure {
    count = released(count);
    min = count == null || estimate == null ? released(min) : min;
    max = released(max);
  }

  static FlatFigure of(Answer.People people) {
    return of(people.estimate(), people.count(), people.min(), people.max());
  }

  static FlatFigure of(Answer.Point point) {
    return of(point.estimate(), point.count(), point.min(), point.max());
  }

  private static FlatFigure of(
      @Nullable Estimate estimate,
      @Nullable BigDecimal count,
      @Nullable BigDecimal min,
      @Nullable BigDecimal max) {
    return estimate != null && estimate.known()
        ? new FlatFigure(
            estimate.statedValue(), estimate.statedLow(), estimate.statedHigh(), count, min, max)
        : new FlatFigure(null, null, null, count, min, max);
  }

  static @Nullable BigDecimal released(@Nullable BigDecimal number) {
    return number == null || number.signum() == 0 ? null : number;
  }
}
