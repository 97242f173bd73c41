package throng.gateway.answer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import throng.gateway.answer.Answer.People;
import throng.gateway.answer.Answer.Point;
import throng.gateway.answer.Answer.Usual;
import throng.gateway.scale.Factor;

/**
 * Writes a series as one list for each field, named as in CSV. A field that no point has is left
 * out.
 */
final class ColumnsWriter extends JsonSerializer<List<Point>> {
  @Override
  public void serialize(List<Point> points, JsonGenerator json, SerializerProvider others)
      throws IOException {
    ZoneId zone = TimeWriter.zone(others);
    json.writeStartObject();
    Columns<Point> all = new Columns<Point>(new ArrayList<@Nullable Point>(points), json, others);
    all.write("time", point -> TimeWriter.text(point.time(), zone));
    all.write("count", Point::count);
    all.write("min", Point::min);
    all.write("max", Point::max);
    all.write("peak", Point::peak);
    all.write("predicted", Point::predicted);
    all.of(Point::forecast).write("forecast", own -> own);
    all.write("complete", Point::complete);
    all.write("coverage", Point::coverage);
    all.write("withheld_at_most", Point::withheldAtMost);
    all.write("data_share", Point::dataShare);
    all.of(Point::excluded).write("excluded", own -> own);
    write(all.of(Point::estimate), "estimate", "");
    Columns<Usual> usual = all.of(Point::usual);
    usual.write("usual", Usual::level);
    usual.write("usual_withheld", Usual::withheld);
    Columns<People> people = all.of(Point::people);
    people.write("people_count", People::count);
    people.write("people_min", People::min);
    people.write("people_max", People::max);
    people.write("people_method", People::method);
    write(people.of(People::estimate), "people", "people_");
    Columns<Extras> extras = all.of(Point::extras);
    write(extras.of(Extras::arrivals).of(Extras.Arrivals::estimate), "arrivals", "arrivals_");
    extras.write("complete_share", Extras::completeShare);
    extras.of(Extras::scale).write("scale", Factor::stated);
    json.writeEndObject();
  }

  private static void write(Columns<Estimate> estimates, String name, String prefix)
      throws IOException {
    estimates.write(name, Estimate::statedValue);
    estimates.write(prefix + "low", Estimate::statedLow);
    estimates.write(prefix + "high", Estimate::statedHigh);
  }

  private interface Field<T, V> {
    @Nullable V of(T row);
  }

  /** A part of each point. It has no rows if no point has that part. */
  private record Columns<T>(List<@Nullable T> rows, JsonGenerator json, SerializerProvider others) {
    <P> Columns<P> of(Field<T, P> part) {
      List<@Nullable P> parts = new ArrayList<>(rows.size());
      boolean any = false;
      for (T row : rows) {
        P own = row == null ? null : part.of(row);
        any |= own != null;
        parts.add(own);
      }
      if (!any) {
        parts.clear();
      }
      return new Columns<P>(parts, json, others);
    }

    void write(String name, Field<T, ?> field) throws IOException {
      if (rows.isEmpty()) {
        return;
      }
      json.writeArrayFieldStart(name);
      Object last = null;
      String lastText = "";
      for (T row : rows) {
        Object value = row == null ? null : field.of(row);
        if (value instanceof Double share) {
          // It is slow to print, and seldom changes.
          lastText = share.equals(last) ? lastText : share.toString();
          last = share;
          json.writeNumber(lastText);
        } else if (value instanceof Long whole) {
          json.writeNumber(whole);
        } else if (value instanceof String text) {
          json.writeString(text);
        } else if (value instanceof BigDecimal number) {
          PointWriter.write(json, number);
        } else if (value instanceof Boolean flag) {
          json.writeBoolean(flag);
        } else {
          others.defaultSerializeValue(value, json);
        }
      }
      json.writeEndArray();
    }
  }
}
