package throng.net.rpc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Optional;
import throng.model.FormatException;
import throng.model.Json;
import throng.net.tls.Identity;

/**
 * What a node says as each link opens: a JSON object with its parameters, its versions and any
 * phone key's fingerprint. A caller skips the fields that it does not know, and hangs up if the
 * others don't suit it.
 */
public record Greeting(ParameterCheck parameters, VersionCheck versions, PhoneKeyCheck phoneKey) {
  byte[] encode() {
    return Json.write(
        phoneKey.stateIn(versions.stateIn(Json.read(parameters.json(), ObjectNode.class))));
  }

  /** Takes a node's greeting, on the loop, and says why the link can't be used. */
  Optional<String> refusal(Identity node, byte[] greeting) {
    JsonNode fields;
    try {
      fields = Json.read(greeting, JsonNode.class);
    } catch (FormatException e) {
      return Optional.of("its greeting can't be read");
    }
    return versions
        .refusal(node, fields)
        .or(() -> parameters.refusal(node, greeting))
        .or(() -> phoneKey.refusal(node, fields));
  }
}
