package throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import throng.model.ClockSource;
import throng.net.http.Request;
import throng.net.http.Response;

/** The other tests' responses are all held to the document too, by {@link GatewayCluster#send}. */
class OpenApiTest {
  @Test
  void theDocumentIsServedWithoutAKeyAndItsExamplesWork() {
    GatewayCluster cluster = new GatewayCluster(1, ClockSource.FEED);
    FlowCity.turnOn(cluster);
    cluster.publisher.publish(GatewayCluster.START);
    cluster.world.runFor(100);

    JsonNode served =
        cluster.call(Request.of("GET", "/openapi.json", Map.of(), new byte[0])).json();

    assertThat(served).isEqualTo(OpenApi.DOCUMENT);
    for (var path : served.get("paths").properties()) {
      if (path.getKey().equals("/oauth2/token")) {
        continue; // It takes a form, and has its own test.
      }
      for (var operation : path.getValue().properties()) {
        JsonNode body = operation.getValue().at("/requestBody/content/application~1json");
        if (body.isObject()) {
          OpenApi.validate(body.get("schema"), body.get("example"));
        }
        String method = operation.getKey().toUpperCase(Locale.ROOT);
        Request request =
            GatewayCluster.request(
                FlowCity.KEY,
                method,
                path.getKey() + examples(operation.getValue()),
                body.path("example").toString());
        assertThat(cluster.call(request).status()).as(path.getKey()).isEqualTo(200);
      }
    }
  }

  /** The query of an operation's parameters that have an example. */
  private static String examples(JsonNode operation) {
    QueryStringEncoder query = new QueryStringEncoder("");
    for (JsonNode each : operation.path("parameters")) {
      JsonNode parameter = OpenApi.DOCUMENT.at(each.path("$ref").asText("#").substring(1));
      JsonNode example = parameter.path("example");
      if (!example.isMissingNode()) {
        query.addParam(
            parameter.get("name").asText(),
            (example.isArray() ? example.get(0) : example).asText());
      }
    }
    return query.toString();
  }

  @Test
  void aResponseThatStraysFromTheDocumentIsCaught() {
    Request request = GatewayCluster.request(GatewayCluster.KEY, "GET", "/v1/places", "");
    Map<String, Object> places = Map.of("type", "FeatureCollection", "features", new int[] {1});

    assertThatThrownBy(() -> OpenApi.check(request, Response.json(200, places)))
        .hasMessageContaining("/features/0");
    Map<String, Object> more =
        Map.of("type", "FeatureCollection", "features", new int[0], "undocumented", 1);
    assertThatThrownBy(() -> OpenApi.check(request, Response.json(200, more)))
        .hasMessageContaining("undocumented");
    Request devices =
        GatewayCluster.request(GatewayCluster.KEY, "POST", "/region-device-count/v0.2/count", "");
    assertThatThrownBy(() -> OpenApi.check(devices, Response.json(200, Map.of("count", 1))))
        .hasMessageContaining("status");
    assertThatThrownBy(() -> OpenApi.check(request, Response.problem(418, "a teapot")))
        .hasMessageContaining("is in the document");
  }
}
