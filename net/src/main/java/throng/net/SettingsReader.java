package throng.net;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import throng.model.Catalog;
import throng.model.CatalogParts;
import throng.model.FormatException;
import throng.model.Json;
import throng.model.KeyScope;
import throng.model.Node;
import throng.model.Parameters;

/** Reads {@link Settings} a field at a time, so that one attempt names every problem. */
final class SettingsReader {
  private static final int LAST_PORT = 65_535;

  private final ObjectNode unread;
  private final List<String> problems = new ArrayList<>();

  private SettingsReader(ObjectNode fields) {
    unread = fields;
  }

  static Settings read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " does not exist");
    }
    try {
      if (Json.MAPPER.readTree(Files.readAllBytes(file)) instanceof ObjectNode fields) {
        CatalogParts.requireKnownVersion(fields.path("catalog"));
        return new SettingsReader(fields).settings(file);
      }
      throw new IllegalArgumentException(file + " must hold a JSON object");
    } catch (FormatException tooNew) {
      throw new IllegalArgumentException(file + ": " + tooNew.getMessage(), tooNew);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          file + ", line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage(), e);
    }
  }

  private Settings settings(Path file) {
    Optional<String> name = required("name", new TypeReference<String>() {});
    if (unread.get("parameters") instanceof ObjectNode fixed) {
      // Folders that 0.3.0 wrote hold this. It has no effect.
      fixed.remove("revisedFrom");
      // And they lack these.
      fixed.putIfAbsent("carryMillis", fixed.numberNode(Parameters.DEFAULT_CARRY_MILLIS));
      fixed.putIfAbsent("holdback", fixed.numberNode(Parameters.DEFAULT_HOLDBACK));
      // Those of 0.4.0 lack this too.
      fixed.putIfAbsent("country", fixed.textNode(""));
    }
    Optional<Parameters> parameters = required("parameters", new TypeReference<Parameters>() {});
    if (unread.get("catalog") instanceof ObjectNode fields) {
      // These are left out while they are empty.
      fields.putIfAbsent("changes", fields.arrayNode());
      fields.putIfAbsent("gaps", fields.arrayNode());
      fields.putIfAbsent("parts", fields.objectNode());
      for (JsonNode place : fields.path("places")) {
        if (place instanceof ObjectNode named) {
          named.putIfAbsent("minStayMillis", named.numberNode(0));
          named.putIfAbsent("code", named.textNode(""));
        }
      }
      for (JsonNode key : fields.path("keys")) {
        if (key instanceof ObjectNode named) {
          named.putIfAbsent("scope", Json.MAPPER.valueToTree(KeyScope.UNLIMITED));
          if (named.get("scope") instanceof ObjectNode scope) {
            scope.putIfAbsent("flows", scope.booleanNode(false));
          }
        }
      }
    }
    Optional<Catalog> catalog = required("catalog", new TypeReference<Catalog>() {});
    String listen = optional("listen", new TypeReference<String>() {}).orElse("");
    Map<String, String> routes =
        optional("routes", new TypeReference<Map<String, String>>() {}).orElse(Map.of());
    long offset = optional("clockOffsetMillis", new TypeReference<Long>() {}).orElse(0L);
    unread.fieldNames().forEachRemaining(field -> problems.add(field + " is not a setting"));
    catalog.ifPresent(this::checkNodes);
    routes.forEach(
        (from, to) -> {
          if (!isAddress(from) || !isAddress(String.valueOf(to))) {
            problems.add("routes: \"" + from + "\": \"" + to + "\" must both be host:port");
          }
        });
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          problems.stream().map(problem -> file + ": " + problem).collect(joining("\n")));
    }
    return new Settings(
        name.orElseThrow(),
        parameters.orElseThrow(),
        catalog.orElseThrow(),
        listen,
        routes,
        offset);
  }

  private <T> Optional<T> required(String field, TypeReference<T> type) {
    if (!unread.hasNonNull(field)) {
      problems.add(field + " is missing");
    }
    return optional(field, type);
  }

  private <T> Optional<T> optional(String field, TypeReference<T> type) {
    JsonNode value = unread.remove(field);
    if (value == null || value.isNull()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          Json.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .readValue(value));
    } catch (IOException e) {
      Throwable cause = Throwables.getRootCause(e);
      String message =
          cause instanceof JsonProcessingException json
              ? json.getOriginalMessage()
              : cause.getMessage();
      String.valueOf(message).lines().forEach(line -> problems.add(field + ": " + line));
      return Optional.empty();
    }
  }

  private void checkNodes(Catalog catalog) {
    Set<String> names = new HashSet<>();
    for (Node node : catalog.nodes()) {
      if (!names.add(node.name())) {
        problems.add("catalog: two nodes are named " + node.name());
      }
      if (node.port() < 1 || node.port() > LAST_PORT + 1 - Node.PORTS) {
        problems.add("catalog: " + node.name() + " can't have port " + node.port());
      }
    }
  }

  private static boolean isAddress(String text) {
    try {
      return HostAndPort.fromString(text).hasPort();
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }
}
