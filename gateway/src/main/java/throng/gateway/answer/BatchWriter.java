package throng.gateway.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Terms;
import throng.index.area.GeoJson;

/** Writes each of a batch's answers as it comes, on any thread, and then joins them. */
public record BatchWriter(AnswerFormat format, Terms terms) {
  /**
   * A map is coloured by a plain property, so the mean's and the people's estimates are such too.
   */
  record Properties(
      @Nullable Number estimate,
      @Nullable Number low,
      @Nullable Number high,
      @JsonProperty("people_estimate") @Nullable Number peopleEstimate,
      @JsonProperty("people_low") @Nullable Number peopleLow,
      @JsonProperty("people_high") @Nullable Number peopleHigh,
      @JsonUnwrapped ItemAnswer answer) {}

  record Feature(String type, @Nullable String id, Properties properties, JsonNode geometry) {}

  record FlatFeature(String type, Map<String, @Nullable Object> properties, RawValue geometry) {}

  public byte[] write(ItemAnswer item) {
    if (format == AnswerFormat.CSV) {
      return new SeriesCsv(terms).rows(labels(item), item.answer());
    }
    if (terms.additions().flat()) {
      return join(new byte[0], flat(item), ",", "");
    }
    return AnswerJson.write(format == AnswerFormat.GEOJSON ? feature(item) : item, terms);
  }

  /** A map's time slider needs a Feature for each step, with its start and end. */
  private List<byte[]> flat(ItemAnswer item) {
    SeriesCsv table = new SeriesCsv(terms);
    List<String> columns = table.columns(List.of("id", "name"));
    RawValue outline = new RawValue(GeoJson.write(item.area().get().geometry()).toString());
    List<Answer.Point> points = SeriesCsv.points(item.answer());
    List<byte[]> features = new ArrayList<>();
    for (Answer.Point point : points) {
      int next = features.size() + 1;
      List<@Nullable Object> row = table.row(labels(item), point);
      Map<String, @Nullable Object> properties = new LinkedHashMap<>();
      for (int i = 0; i < columns.size(); i++) {
        properties.put(columns.get(i), row.get(i));
      }
      properties.put("to", next < points.size() ? points.get(next).time() : item.answer().to());
      features.add(
          AnswerJson.write(new FlatFeature("Feature", properties, outline), terms.answerZone()));
    }
    return features;
  }

  private static List<String> labels(ItemAnswer item) {
    return List.of(Strings.nullToEmpty(item.id()), Strings.nullToEmpty(item.name()));
  }

  private static Feature feature(ItemAnswer item) {
    FlatFigure mean = FlatFigure.of(item.answer().asPoint());
    FlatFigure people = FlatFigure.of(item.answer().people());
    return new Feature(
        "Feature",
        item.id(),
        new Properties(
            mean.estimate(),
            mean.low(),
            mean.high(),
            people.estimate(),
            people.low(),
            people.high(),
            item),
        GeoJson.write(item.area().get().geometry()));
  }

  /** The whole body. */
  public byte[] join(List<byte[]> items) {
    return switch (format) {
      case CSV -> join(new SeriesCsv(terms).header(List.of("id", "name")), items, "", "");
      case GEOJSON ->
          join("{\"type\":\"FeatureCollection\",\"features\":[".getBytes(UTF_8), items, ",", "]}");
      case JSON, EVENTS -> join("{\"answers\":[".getBytes(UTF_8), items, ",", "]}");
    };
  }

  /** Some texts, between a start and an end. */
  public static byte[] join(byte[] start, List<byte[]> items, String between, String end) {
    List<byte[]> parts = new ArrayList<>(List.of(start));
    for (byte[] item : items) {
      if (parts.size() > 1) {
        parts.add(between.getBytes(UTF_8));
      }
      parts.add(item);
    }
    parts.add(end.getBytes(UTF_8));
    return Bytes.concat(parts.toArray(byte[][]::new));
  }
}
