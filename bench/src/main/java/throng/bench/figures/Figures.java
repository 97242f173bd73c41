package throng.bench.figures;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import throng.model.Json;

/** Numbers as the benchmark's last line gives them. What was not measured is null, never zero. */
public final class Figures {
  private Figures() {}

  /** A histogram of any range that is right to a thousandth. */
  public static Histogram histogram() {
    return new Histogram(3);
  }

  public static @Nullable BigDecimal round(double value, int places) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP)
        : null;
  }

  /** The median, 99th percentile and worst, in units a thousand times those recorded. */
  public static ObjectNode spread(Histogram times) {
    double scale = times.getTotalCount() == 0 ? Double.NaN : 1e-3;
    return Json.MAPPER
        .createObjectNode()
        .put("n", times.getTotalCount())
        .put("p50", round(times.getValueAtPercentile(50) * scale, 2))
        .put("p99", round(times.getValueAtPercentile(99) * scale, 2))
        .put("worst", round(times.getMaxValue() * scale, 2));
  }
}
