package throng.gateway.answer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Writes a point of a series. Points are most of an answer, and reflection is slow for so many. */
final class PointWriter extends JsonSerializer<Answer.Point> {
  private static final SerializableString TIME = new SerializedString("time");
  private static final SerializableString COUNT = new SerializedString("count");
  private static final SerializableString MIN = new SerializedString("min");
  private static final SerializableString MAX = new SerializedString("max");
  private static final SerializableString PEAK = new SerializedString("peak");
  private static final SerializableString PREDICTED = new SerializedString("predicted");
  private static final SerializableString FORECAST = new SerializedString("forecast");
  private static final SerializableString COMPLETE = new SerializedString("complete");
  private static final SerializableString COVERAGE = new SerializedString("coverage");
  private static final SerializableString WITHHELD = new SerializedString("withheld_at_most");
  private static final SerializableString DATA_SHARE = new SerializedString("data_share");
  private static final SerializableString EXCLUDED = new SerializedString("excluded");
  private static final SerializableString ESTIMATE = new SerializedString("estimate");

  @Override
  public void serialize(Answer.Point point, JsonGenerator json, SerializerProvider others)
      throws IOException {
    json.writeStartObject();
    json.writeFieldName(TIME);
    json.writeString(TimeWriter.text(point.time(), TimeWriter.zone(others)));
    write(json, COUNT, point.count());
    write(json, MIN, point.min());
    write(json, MAX, point.max());
    write(json, PEAK, point.peak());
    json.writeFieldName(PREDICTED);
    json.writeBoolean(point.predicted());
    if (point.forecast() != null) {
      write(json, FORECAST, point.forecast());
    }
    json.writeFieldName(COMPLETE);
    others.defaultSerializeValue(point.complete(), json);
    json.writeFieldName(COVERAGE);
    others.defaultSerializeValue(point.coverage(), json);
    json.writeFieldName(WITHHELD);
    others.defaultSerializeValue(point.withheldAtMost(), json);
    write(json, DATA_SHARE, point.dataShare());
    if (point.excluded() != null) {
      write(json, EXCLUDED, point.excluded());
    }
    if (point.estimate() != null) {
      json.writeFieldName(ESTIMATE);
      others.defaultSerializeValue(point.estimate(), json);
    }
    if (point.usual() != null) {
      others.defaultSerializeField("usual", point.usual().level(), json);
      if (point.usual().withheld()) {
        json.writeBooleanField("usual_withheld", true);
      }
    }
    if (point.people() != null) {
      others.defaultSerializeField("people", point.people(), json);
    }
    Extras extras = point.extras();
    if (extras != null) {
      if (extras.scale() != null) {
        json.writeNumberField("scale", extras.scale().stated());
      }
      json.writeNumberField("complete_share", extras.completeShare());
      if (extras.arrivals() != null) {
        others.defaultSerializeField("arrivals", extras.arrivals(), json);
      }
    }
    json.writeEndObject();
  }

  private static void write(JsonGenerator json, SerializableString name, @Nullable BigDecimal value)
      throws IOException {
    json.writeFieldName(name);
    write(json, value);
  }

  /** Most numbers are whole, and need no text in between. */
  static void write(JsonGenerator json, @Nullable BigDecimal value) throws IOException {
    if (value != null && value.scale() == 0) {
      json.writeNumber(value.longValue());
    } else {
      json.writeNumber(value);
    }
  }
}
