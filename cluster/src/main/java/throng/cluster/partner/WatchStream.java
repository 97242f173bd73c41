package throng.cluster.partner;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Json;

/** Reads the server-sent events of one {@code /v1/watch}. */
public final class WatchStream implements Closeable {
  /** A gateway sends something every 15 s. */
  private static final long SILENCE_SECONDS = 45;

  /** One epoch's event, which has no answer if nothing crossed the threshold. */
  public record Event(String id, @Nullable JsonNode answer) {}

  private final GatewayClient client;
  private final Stream<String> body;
  private final Iterator<String> lines;

  WatchStream(GatewayClient client, Stream<String> body) {
    this.client = client;
    this.body = body;
    lines = body.iterator();
  }

  /** Waits for an event. A stream has no proper end, so any end is an exception. */
  public Event next() throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = line(); !line.isEmpty() || fields.isEmpty(); line = line()) {
      int colon = line.indexOf(':');
      if (colon > 0) {
        fields.put(line.substring(0, colon), line.substring(colon + 1).strip());
      }
    }
    String data = fields.get("data");
    JsonNode json = data == null ? null : Json.MAPPER.readTree(data);
    if (json != null && "error".equals(fields.get("event"))) {
      throw new GatewayClient.Refusal(
          json.path("status").asInt(), json.path("detail").asText(), json.toString());
    }
    return new Event(fields.getOrDefault("id", ""), json);
  }

  private String line() throws IOException {
    return client
        .await(
            CompletableFuture.supplyAsync(
                    () -> lines.hasNext() ? Optional.of(lines.next()) : Optional.<String>empty())
                .orTimeout(SILENCE_SECONDS, TimeUnit.SECONDS))
        .orElseThrow(() -> new IOException("the gateway at " + client.url() + " ended the stream"));
  }

  @Override
  public void close() {
    body.close();
  }
}
