package throng.bench.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import throng.bench.figures.Figures;
import throng.bench.questions.Shapes;
import throng.city.City;
import throng.city.Landmark;
import throng.cluster.partner.GatewayClient;
import throng.model.Json;
import throng.model.Placement;

/**
 * Times long questions through a gateway, by the hour. Each has an area never asked about before.
 * Every stored hour is the same, so every point must have the count that the gateway gives for the
 * last hour alone.
 */
final class LongQuestions {
  private static final int REPEATS = 15;
  private static final double DISTRICT_METRES = 2800;
  private static final double CITY_METRES = 45_000;

  private final GatewayClient gateway;
  private final long endMillis;
  private final int hours;
  private boolean correct = true;

  LongQuestions(GatewayClient gateway, long endMillis, int hours) {
    this.gateway = gateway;
    this.endMillis = endMillis;
    this.hours = hours;
  }

  ObjectNode ask() throws IOException {
    ObjectNode figures = Json.MAPPER.createObjectNode();
    figures.set("district_week", time(DISTRICT_METRES, 7 * 24));
    figures.set("city_day", time(CITY_METRES, 24));
    figures.set("district_91_days", time(DISTRICT_METRES, 91 * 24));
    return figures.put("correct", correct);
  }

  private ObjectNode time(double metres, int wantedHours) throws IOException {
    int length = Math.min(hours, wantedHours);
    List<Double> millis = new ArrayList<>();
    for (int i = 0; i < REPEATS; i++) {
      double radius = metres + length / 1000.0 + i;
      long began = System.nanoTime();
      JsonNode answer = gateway.count(question(radius, length));
      millis.add((System.nanoTime() - began) / 1e6);
      JsonNode expected = gateway.count(question(radius, 1)).path("mean").path("count");
      correct &= answer.path("series").size() == length && expected.asDouble() > 0;
      answer.path("series").forEach(point -> correct &= point.path("count").equals(expected));
    }
    return Json.MAPPER
        .createObjectNode()
        .put("hours", length)
        .put("first_ms", Figures.round(millis.get(0), 0))
        .put("median_ms", Figures.round(millis.stream().sorted().toList().get(REPEATS / 2), 0));
  }

  private ObjectNode question(double metres, int length) {
    Landmark centre = City.HALVERN.station();
    return Json.MAPPER
        .createObjectNode()
        .put("from", Instant.ofEpochMilli(endMillis - length * Placement.SPAN_MILLIS).toString())
        .put("to", Instant.ofEpochMilli(endMillis).toString())
        .put("step", "1h")
        .set("area", Shapes.circle(centre.longitude(), centre.latitude(), metres));
  }
}
