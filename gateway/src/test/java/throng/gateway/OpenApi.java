package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import throng.model.Json;
import throng.net.http.Request;
import throng.net.http.Response;

/** Holds responses to the OpenAPI document: their status, headers, media type and body. */
final class OpenApi {
  static final JsonNode DOCUMENT = load();

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

  private OpenApi() {}

  static Response check(Request request, Response response) {
    JsonNode responses =
        DOCUMENT
            .at("/paths")
            .path(request.path())
            .path(request.method().toLowerCase(Locale.ROOT))
            .path("responses");
    if (responses.isMissingNode()
        && (!request.path().startsWith("/v1/") || request.method().equals("OPTIONS"))) {
      return response;
    }
    String what = request.path() + " " + response.status();
    String status = Integer.toString(response.status());
    JsonNode promised = responses.path(responses.has(status) ? status : "default");
    if (promised.has("$ref")) {
      promised = DOCUMENT.at(promised.get("$ref").asText().substring(1));
    }
    for (var header : promised.path("headers").properties()) {
      if (header.getValue().path("required").asBoolean()) {
        assertThat(response.headers()).as(what).containsKey(header.getKey());
      }
    }
    String type = Splitter.on(';').splitToList(response.headers().get("Content-Type")).get(0);
    JsonNode schema = promised.path("content").path(type).path("schema");
    assertThat(schema.isObject()).as("%s as %s is in the document", what, type).isTrue();
    validate(
        schema,
        type.endsWith("json")
            ? Json.read(response.body(), JsonNode.class)
            : TextNode.valueOf(new String(response.body(), UTF_8)));
    return response;
  }

  static void validate(JsonNode schema, JsonNode value) {
    assertThat(SCHEMAS.computeIfAbsent(schema, OpenApi::compile).validate(value)).isEmpty();
  }

  /**
   * Makes a part of the document a schema that stands alone. Clients must take fields that they
   * don't know, but this release must serve none, so its objects are closed.
   */
  private static Schema compile(JsonNode part) {
    ObjectNode schema = part.deepCopy();
    schema.set("$defs", DOCUMENT.at("/components/schemas").deepCopy());
    close(schema);
    return REGISTRY.getSchema(schema.toString().replace("#/components/schemas/", "#/$defs/"));
  }

  private static void close(JsonNode schema) {
    if (schema.has("properties") && schema.path("additionalProperties").asBoolean()) {
      ((ObjectNode) schema).put("additionalProperties", false);
    }
    schema.forEach(OpenApi::close);
  }

  private static JsonNode load() {
    try {
      return Json.read(
          Resources.toByteArray(Resources.getResource(RequestPipeline.class, "openapi.json")),
          JsonNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
