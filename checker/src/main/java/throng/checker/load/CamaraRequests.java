package throng.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import throng.model.Json;

/** Puts a count's question about a circle, in absolute times, into the CAMARA APIs' words. */
final class CamaraRequests {
  /** The sides of the triangle whose density is asked for, which then meets a few cells. */
  private static final double DEGREES = 0.005;

  private static final int PRECISION = 6;

  private CamaraRequests() {}

  static boolean canAsk(JsonNode question) {
    return question.at("/area/type").asText().equals("Circle");
  }

  /** The devices in the circle. */
  static JsonNode devices(JsonNode question) {
    Map<String, Object> area =
        Map.of(
            "areaType", "CIRCLE",
            "center", nearCentre(question, 0, 0),
            "radius", question.at("/area/radius"));
    return Json.MAPPER.valueToTree(
        Map.of("area", area, "starttime", question.path("from"), "endtime", question.path("to")));
  }

  /** The density around the circle's centre. */
  static JsonNode density(JsonNode question) {
    List<Map<String, Double>> corners =
        List.of(
            nearCentre(question, 0, 0),
            nearCentre(question, DEGREES, 0),
            nearCentre(question, 0, DEGREES));
    return Json.MAPPER.valueToTree(
        Map.of(
            "area", Map.of("areaType", "POLYGON", "boundary", corners),
            "startTime", question.path("from"),
            "endTime", question.path("to"),
            "precision", PRECISION));
  }

  private static Map<String, Double> nearCentre(JsonNode question, double east, double north) {
    return Map.of(
        "longitude", question.at("/area/center/0").asDouble() + east,
        "latitude", question.at("/area/center/1").asDouble() + north);
  }
}
