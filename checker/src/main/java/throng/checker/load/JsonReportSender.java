package throng.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import throng.checker.evidence.FeedSpec;
import throng.checker.evidence.ReportSheet;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Json;
import throng.model.Node;
import throng.net.tls.Credentials;

/**
 * Sends reports by {@code POST /v1/reports}, about twice an epoch, to the proxies in turn. It never
 * resends, and does not say how many rows it received.
 */
public final class JsonReportSender implements ReportSender {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int OK = 200;

  private final HttpClient http;
  private final List<Node> proxies;
  private final Epochs epochs;
  private final Listener listener;
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private final ArrayNode rows = Json.MAPPER.createArrayNode();
  private final List<Long> tags = new ArrayList<>();
  private long postedMillis;

  public JsonReportSender(Path feedFolder, List<Node> proxies, Epochs epochs, Listener listener)
      throws IOException {
    this.proxies = proxies;
    this.epochs = epochs;
    this.listener = listener;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(Credentials.load(feedFolder).sslContext())
            .build();
  }

  @Override
  public void send(long tag, ReportSheet sheet, int phone) {
    tags.add(tag);
    rows.addObject()
        .put("phone", FeedSpec.PHONE_PREFIX + phone)
        .put("time", Instant.ofEpochMilli(sheet.timeMillis(phone)).toString())
        .put("lat", sheet.latitude(phone))
        .put("lon", sheet.longitude(phone))
        .put("speed", sheet.speed(phone))
        .put("heading", sheet.heading(phone))
        .put("accuracy", sheet.accuracy(phone));
    if (sheet.sentMillis(phone) >= postedMillis + epochs.lengthMillis() / 2) {
      postedMillis = sheet.sentMillis(phone);
      post();
    }
  }

  private void post() {
    List<Long> sent = List.copyOf(tags);
    long epoch = epochs.at(postedMillis);
    Node proxy = proxies.get(requests.size() % proxies.size());
    URI url = URI.create("https://%s:%d/v1/reports".formatted(proxy.host(), proxy.httpPort()));
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(TIMEOUT)
            .POST(
                HttpRequest.BodyPublishers.ofByteArray(
                    Json.write(Map.of("source", FeedSpec.JSON, "reports", rows))))
            .build();
    requests.add(
        http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .handle(
                (response, failure) -> {
                  if (response != null && response.statusCode() == OK) {
                    hearEach(sent, response.body());
                  } else {
                    // A request that was turned away must have added nothing.
                    Verdict verdict = response == null ? Verdict.UNKNOWN : Verdict.UNAVAILABLE;
                    sent.forEach(tag -> listener.hear(tag, epoch, verdict));
                  }
                  return null;
                }));
    rows.removeAll();
    tags.clear();
  }

  private void hearEach(List<Long> sent, String body) {
    try {
      JsonNode verdicts = Json.MAPPER.readTree(body).required("verdicts");
      for (int row = 0; row < sent.size(); row++) {
        JsonNode said = verdicts.required(row);
        String reason = said.path("reason").asText();
        String word = reason.isEmpty() ? said.path("verdict").asText() : reason;
        listener.hear(
            sent.get(row),
            epochs.at(Instant.parse(said.path("epoch").asText()).toEpochMilli()),
            Verdict.valueOf(word.toUpperCase(Locale.ROOT)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (!tags.isEmpty()) {
      post();
    }
    requests.forEach(CompletableFuture::join);
  }
}
