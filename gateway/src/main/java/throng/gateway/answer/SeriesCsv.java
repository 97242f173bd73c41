package throng.gateway.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;

/** Writes a series as CSV. No cell holds text of a user's, so none needs quoting. */
public final class SeriesCsv {
  /** A gap's numbers are empty cells. */
  private static final Joiner ROW = Joiner.on(',').useForNull("");

  private SeriesCsv() {}

  public static byte[] write(Answer answer) {
    StringBuilder csv =
        new StringBuilder(
            "time,count,min,max,peak,predicted,forecast,coverage,withheld_at_most,data_share,"
                + "estimate,low,high,complete\r\n");
    for (Answer.Point point : requireNonNull(answer.series())) {
      Estimate estimate = requireNonNullElse(point.estimate(), Estimate.UNKNOWN);
      ROW.appendTo(
              csv,
              point.time(),
              point.count(),
              point.min(),
              point.max(),
              point.peak(),
              point.predicted(),
              point.forecast(),
              point.coverage(),
              point.withheldAtMost(),
              point.dataShare().toPlainString(),
              estimate.known()
                  ? ROW.join(estimate.value(), estimate.low(), estimate.statedHigh())
                  : ",,",
              point.complete())
          .append("\r\n");
    }
    return csv.toString().getBytes(UTF_8);
  }
}
