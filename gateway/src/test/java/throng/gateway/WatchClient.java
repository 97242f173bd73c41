package throng.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import throng.gateway.question.Limits;
import throng.model.Json;
import throng.net.http.BodySink;
import throng.net.http.Request;

/** The client's end of a watch in a {@link GatewayCluster}. Its events are held to the document. */
final class WatchClient implements BodySink {
  /** An event that has data. An error has no id. */
  record Event(String id, JsonNode data) {}

  final List<Event> events = new ArrayList<>();
  final GatewayCluster.Reply reply;
  String lastId;

  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private CompletableFuture<Void> reading = completedFuture(null);

  WatchClient(GatewayCluster cluster, int gateway, String key, String body, String lastId) {
    this(cluster, gateway, GatewayCluster.request(key, "POST", "/v1/watch", body), lastId);
  }

  WatchClient(GatewayCluster cluster, int gateway, Request request, String lastId) {
    this.lastId = lastId;
    request.headers().add("Last-Event-ID", lastId);
    reply =
        cluster.world.await(
            cluster
                .send(gateway, request)
                .thenApply(
                    head -> {
                      if (head.status() == 200) {
                        head.response().stream().accept(this);
                      }
                      return head;
                    }));
  }

  /** Takes nothing until the result is completed. */
  CompletableFuture<Void> stall() {
    reading = new CompletableFuture<>();
    return reading;
  }

  @Override
  public CompletableFuture<Void> write(byte[] bytes) {
    return reading.thenRun(() -> read(new String(bytes, UTF_8)));
  }

  private void read(String text) {
    assertThat(text).endsWith("\n\n");
    List<String> lines = text.lines().toList();
    boolean hasId = text.startsWith("id: ");
    lastId = hasId ? lines.get(0).substring("id: ".length()) : lastId;
    if (lines.get(1).startsWith("data: ")) {
      JsonNode data =
          Json.read(lines.get(1).substring("data: ".length()).getBytes(UTF_8), JsonNode.class);
      String schema = hasId ? "Answer" + (data.has("answers") ? "s" : "") : "Problem";
      boolean brief = data.path("answers").size() > Limits.MAX_ALERTS_WITH_COUNTS;
      OpenApi.validate(
          OpenApi.DOCUMENT.at("/components/schemas/" + (brief ? "BriefAlerts" : schema)), data);
      events.add(new Event(hasId ? lastId : null, data));
    }
  }

  @Override
  public void end() {
    closed.complete(null);
  }

  @Override
  public void abort() {
    end();
  }

  @Override
  public CompletableFuture<Void> closed() {
    return closed;
  }
}
