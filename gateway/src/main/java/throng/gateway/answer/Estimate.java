package throng.gateway.answer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The number to use. Nine times in ten the true one is from {@code low} to {@code high}. A count
 * gives it in whole phones. A heat map keeps the fractions, since its cells are added up. An answer
 * about nothing but version 1's epochs has no such field.
 */
@JsonSerialize(using = Estimate.Writer.class)
public record Estimate(double exactValue, double exactLow, double exactHigh) {
  /** Too little is known to say. Partners get it as null. */
  public static final Estimate UNKNOWN = new Estimate(-1, -1, -1);

  /** Too few were released to say. Partners get it as null too, but CAMARA tells the two apart. */
  public static final Estimate TOO_FEW = new Estimate(-2, -2, -2);

  /** The same value and lower end, with no upper limit. */
  Estimate unlimited() {
    return known() ? new Estimate(exactValue, exactLow, Double.POSITIVE_INFINITY) : this;
  }

  public boolean known() {
    return exactValue >= 0;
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

  /** Null if there is no upper limit, since any number of phones may be missing. */
  public @Nullable Long statedHigh() {
    return Double.isFinite(exactHigh) ? high() : null;
  }

  static final class Writer extends JsonSerializer<Estimate> {
    @Override
    public void serialize(Estimate estimate, JsonGenerator json, SerializerProvider others)
        throws IOException {
      if (estimate.known()) {
        json.writeStartObject();
        json.writeNumberField("value", estimate.value());
        json.writeNumberField("low", estimate.low());
        others.defaultSerializeField("high", estimate.statedHigh(), json);
        json.writeEndObject();
      } else {
        json.writeNull();
      }
    }
  }
}
