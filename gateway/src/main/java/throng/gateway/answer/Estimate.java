package throng.gateway.answer;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import throng.gateway.scale.Factor;
import throng.gateway.scale.PhoneShares.Share;

/**
 * The number to use. Nine times in ten the true one is from {@code low} to {@code high}. An answer
 * about nothing but version 1's epochs has no such field.
 *
 * @param estimator the newest of its epochs'
 */
@JsonSerialize(using = Estimate.Writer.class)
public record Estimate(double exactValue, double exactLow, double exactHigh, int estimator) {
  /** A smaller value keeps its fractions, or a suburb's small cells would all read 0. */
  private static final double LEAST_WHOLE = 10;

  /** Too little is known to say. Partners get it as null. */
  public static final Estimate UNKNOWN = new Estimate(-1, -1, -1, 0);

  /** Too few were released to say. Partners get it as null too, but CAMARA tells the two apart. */
  public static final Estimate TOO_FEW = new Estimate(-2, -2, -2, 0);

  /** The same value and lower end, with no upper limit. */
  Estimate unlimited() {
    return known() ? new Estimate(exactValue, exactLow, Double.POSITIVE_INFINITY, estimator) : this;
  }

  /** In people. It goes by the numbers that partners get in phones, so that they can check it. */
  public Estimate times(Factor factor) {
    BigDecimal high = statedHigh();
    return known()
        ? new Estimate(
            requireNonNull(statedValue()).doubleValue() * factor.stated().doubleValue(),
            requireNonNull(statedLow()).doubleValue() * factor.least(),
            high == null ? exactHigh : high.doubleValue() * factor.most(),
            estimator)
        : this;
  }

  /**
   * Some phones under a factor: by their estimate or, where there is none, by the exact numbers.
   */
  public static Share share(
      Factor factor,
      double weight,
      @Nullable Estimate estimate,
      @Nullable BigDecimal count,
      @Nullable BigDecimal max) {
    return estimate != null && estimate.known()
        ? new Share(factor, weight, estimate.exactValue, estimate.exactLow, estimate.exactHigh)
        : Share.upTo(factor, weight, count, max);
  }

  /** Of the higher of two numbers, which are both known. */
  Estimate max(Estimate other) {
    return new Estimate(
        Math.max(exactValue, other.exactValue),
        Math.max(exactLow, other.exactLow),
        Math.max(exactHigh, other.exactHigh),
        Math.max(estimator, other.estimator));
  }

  public boolean known() {
    return exactValue >= 0;
  }

  /**
   * Whether the value would mislead without its range, which is over twice as wide as it is large,
   * and reaches under half of it. A village's range is wide only upwards, and its value is good.
   * Closed answers of estimators 0 and 1 must stay as they are, and never say so.
   */
  public boolean isInSeriousDoubt() {
    return isWide() && 2 * low() < value();
  }

  /** Under coarse positions this alone is serious doubt, since a crowd may be counted elsewhere. */
  public boolean isWide() {
    return estimator >= 2 && known() && high() - low() > 2 * value();
  }

  public long value() {
    return Math.round(exactValue);
  }

  public long low() {
    return Math.round(exactLow);
  }

  public long high() {
    return Math.round(exactHigh);
  }

  /** As partners get it, in a count and in a heat map; null if it is not known. */
  public @Nullable BigDecimal statedValue() {
    return stated(exactValue);
  }

  public @Nullable BigDecimal statedLow() {
    return stated(exactLow);
  }

  /** Also null if there is no upper limit, since any number of phones may be missing. */
  public @Nullable BigDecimal statedHigh() {
    return stated(exactHigh);
  }

  private @Nullable BigDecimal stated(double number) {
    if (!known() || !Double.isFinite(number)) {
      return null;
    }
    boolean fractional = estimator > 0 && exactValue < LEAST_WHOLE;
    return fractional ? Decimals.of(number) : BigDecimal.valueOf(Math.round(number));
  }

  static final class Writer extends JsonSerializer<Estimate> {
    @Override
    public void serialize(Estimate estimate, JsonGenerator json, SerializerProvider others)
        throws IOException {
      if (estimate.known()) {
        json.writeStartObject();
        json.writeNumberField("value", estimate.statedValue());
        json.writeNumberField("low", estimate.statedLow());
        json.writeNumberField("high", estimate.statedHigh());
        json.writeEndObject();
      } else {
        json.writeNull();
      }
    }
  }
}
