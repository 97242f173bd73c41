package throng.gateway.scale;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.List;

/**
 * The people that one phone stands for. Where several factors hold on some ground or in some time,
 * it is their mean, and the true one may be from {@code least} to {@code most}.
 */
public record Factor(double value, double least, double most) {
  private static final int DECIMALS = 3;

  /** A factor, and how much of a whole it holds for. */
  public record Weighted(Factor factor, double weight) {}

  /** All three are rounded as answers state the value, so that a range always holds it. */
  public Factor {
    value = rounded(value);
    least = Math.min(value, rounded(least));
    most = Math.max(value, rounded(most));
  }

  public static Factor of(double exactly) {
    return new Factor(exactly, exactly, exactly);
  }

  /** The phones may be in any of the parts, so its range holds all of theirs. */
  public static Factor mean(List<Weighted> parts) {
    double sum = 0;
    double weights = 0;
    double least = Double.POSITIVE_INFINITY;
    double most = 0;
    for (Weighted part : parts) {
      sum += part.factor.value * part.weight;
      weights += part.weight;
      least = Math.min(least, part.factor.least);
      most = Math.max(most, part.factor.most);
    }
    return new Factor(sum / weights, least, most);
  }

  @JsonValue
  public BigDecimal stated() {
    BigDecimal number = BigDecimal.valueOf(Math.round(value * 1e3), DECIMALS).stripTrailingZeros();
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  private static double rounded(double factor) {
    return Math.round(factor * 1e3) / 1e3;
  }
}
