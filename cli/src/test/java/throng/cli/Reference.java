package throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import throng.model.Json;

/**
 * The gateway's own answers about {@link PartnerIT}'s crowd. Each cluster holds back by a secret of
 * its own, so a page or an example is held to these, and these to the truth.
 */
final class Reference {
  private final HttpClient client = HttpClient.newHttpClient();
  private final URI count;
  private final String key;

  Reference(String url, String key) {
    this.count = URI.create(url + "/v1/count");
    this.key = key;
  }

  /** The place over the epochs {@code [from, to)}, by {@code step} unless that is empty. */
  JsonNode place(int from, int to, String step) throws Exception {
    return ask(Json.MAPPER.createObjectNode().put("place", PartnerIT.PLACE), from, to, step);
  }

  /** The same for the 500 m around the point that the examples ask about. */
  JsonNode circle(int from, int to, String step) throws Exception {
    ObjectNode question = Json.MAPPER.createObjectNode();
    ObjectNode circle = question.putObject("area").put("type", "Circle").put("radius", 500);
    circle.putArray("center").add(10.2004).add(45.1);
    return ask(question, from, to, step);
  }

  private JsonNode ask(ObjectNode question, int from, int to, String step) throws Exception {
    question.put("from", Crowd.epoch(from).toString()).put("to", Crowd.epoch(to).toString());
    if (!step.isEmpty()) {
      question.put("step", step);
    }
    HttpRequest request =
        HttpRequest.newBuilder(count)
            .header("Authorization", "Bearer " + key)
            .POST(HttpRequest.BodyPublishers.ofString(question.toString()))
            .build();
    String newest = Crowd.epoch(PartnerIT.now - 1).toString();
    AtomicReference<JsonNode> answer = new AtomicReference<>();
    Installed.await(
        "the gateway has the newest epoch, and an estimate for " + question,
        () -> {
          HttpResponse<String> response = client.send(request, BodyHandlers.ofString());
          answer.set(Json.MAPPER.readTree(response.body()));
          return answer.get().at("/peak/estimate").isObject()
              && answer.get().path("as_of").asText(newest).equals(newest);
        });
    assertHoldsTheCrowd(answer.get().get("mean"));
    return answer.get();
  }

  /** The bounds of a figure hold the truth, and its estimate is off by no more than a holdback. */
  static void assertHoldsTheCrowd(JsonNode figure) {
    assertThat((double) Crowd.LARGE)
        .as("%s", figure)
        .isBetween(figure.get("min").asDouble(), figure.get("max").asDouble());
    assertThat(figure.at("/estimate/value").asInt())
        .as("%s", figure)
        .isBetween(Crowd.LARGE - Crowd.MOST_HELD, Crowd.LARGE + Crowd.MOST_HELD);
  }

  /** A number as the page and the examples write it. */
  static String whole(JsonNode number) {
    assertThat(number.isNumber()).as("%s is a number", number).isTrue();
    return String.format(Locale.ROOT, "%,d", Math.round(number.asDouble()));
  }

  static String value(JsonNode figure) {
    return whole(figure.at("/estimate/value"));
  }

  static String range(JsonNode figure) {
    return whole(figure.at("/estimate/low")) + " to " + whole(figure.at("/estimate/high"));
  }
}
