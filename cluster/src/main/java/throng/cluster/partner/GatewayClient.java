package throng.cluster.partner;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManager;
import throng.model.Json;

/** Asks a gateway, as a partner does. */
public final class GatewayClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The largest batch takes minutes. */
  private static final Duration EXPORT_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int OK = 200;
  private static final int TOO_MANY_REQUESTS = 429;

  /** A response with any status. */
  public record Reply(int status, String body) {
    public JsonNode json() throws IOException {
      return Json.MAPPER.readTree(body);
    }
  }

  /** The gateway answered with a problem instead. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String body;

    Refusal(int status, String detail, String body) {
      super(detail + " (HTTP " + status + ")");
      this.status = status;
      this.body = body;
    }

    public int status() {
      return status;
    }

    /** Whether the question or the key is at fault, so that asking again won't help. */
    public boolean mistake() {
      return status / 100 == 4 && status != TOO_MANY_REQUESTS;
    }

    /** The problem details, as JSON. */
    public String body() {
      return body;
    }
  }

  private final HttpClient http;
  private final URI url;
  private final String key;

  /** A partner that trusts this JVM's usual certificate authorities. */
  public GatewayClient(URI url, String key) {
    this(url, key, isPlain(url) ? withoutTrust() : HttpClient.newBuilder());
  }

  public GatewayClient(URI url, String key, SSLContext tls) {
    this(url, key, HttpClient.newBuilder().sslContext(tls));
  }

  private GatewayClient(URI url, String key, HttpClient.Builder http) {
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "'" + url + "' is not a gateway's address, such as https://counts.example.com:7401");
    }
    if (key.isEmpty() || !CharMatcher.inRange('!', '~').matchesAllOf(key)) {
      throw new IllegalArgumentException("a key is one word of ASCII letters, digits and signs");
    }
    this.url = url;
    this.key = key;
    this.http = http.version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT).build();
  }

  static boolean isPlain(URI url) {
    return "http".equals(url.getScheme());
  }

  /** A client would otherwise read all of the JVM's authorities, even if it has no use for them. */
  private static HttpClient.Builder withoutTrust() {
    try {
      SSLContext none = SSLContext.getInstance("TLS");
      none.init(new KeyManager[0], new TrustManager[0], null);
      return HttpClient.newBuilder().sslContext(none);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK has no TLS", e);
    }
  }

  public URI url() {
    return url;
  }

  /** Whether the gateway says, without delay, that it is ready. */
  boolean ready() {
    HttpRequest probe = request("/readyz").timeout(PROBE_TIMEOUT).build();
    return send(probe)
        .handle((response, failure) -> failure == null && response.statusCode() == OK)
        .join();
  }

  /** The answer to {@code POST /v1/count}. */
  public JsonNode count(JsonNode question) throws IOException {
    return answer(posting("/v1/count", question));
  }

  /** The answer to {@code POST /v1/grid}. */
  public JsonNode grid(JsonNode question) throws IOException {
    return answer(posting("/v1/grid", question));
  }

  /** Any route's answer as it comes, in {@code json}, {@code csv} or {@code geojson}. */
  public String export(String path, String format, JsonNode question) throws IOException {
    HttpRequest request = posting(path + "?format=" + format, question);
    return body(
        HttpRequest.newBuilder(request, (name, value) -> true).timeout(EXPORT_TIMEOUT).build(),
        format.equals("csv") ? "csv" : "json");
  }

  /** Opens {@code POST /v1/watch}, after an event's id unless that is empty. */
  public WatchStream watch(JsonNode question, String lastId) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(posting("/v1/watch", question), (name, value) -> true)
            .header("Last-Event-ID", lastId)
            .build();
    HttpResponse<Stream<String>> response =
        await(http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()));
    if (!isAnswer(response, "event-stream")) {
      throw refusal(response, response.body().collect(Collectors.joining("\n")));
    }
    return new WatchStream(this, response.body());
  }

  public CompletableFuture<Reply> post(String path, JsonNode body) {
    return send(posting(path, body))
        .thenApply(response -> new Reply(response.statusCode(), response.body()));
  }

  /** The JDK holds only the headers to a request's timeout, and waits for the body without end. */
  private CompletableFuture<HttpResponse<String>> send(HttpRequest request) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .orTimeout(request.timeout().orElseThrow().toMillis(), TimeUnit.MILLISECONDS);
  }

  private HttpRequest posting(String path, JsonNode body) {
    return request(path)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(body)))
        .build();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(CharMatcher.is('/').trimTrailingFrom(url + "") + path))
        .timeout(TIMEOUT)
        .header("Authorization", "Bearer " + key);
  }

  private IOException explained(Throwable failure) {
    if (failure instanceof SSLHandshakeException) {
      return new IOException(
          "can't verify %s (%s). Give its address as --url, and its authority's ca.pem as --ca"
              .formatted(url, Throwables.getRootCause(failure).getMessage()),
          failure);
    }
    String cause =
        failure instanceof TimeoutException
            ? "request timed out"
            : Objects.requireNonNullElse(failure.getMessage(), "can't connect");
    return new IOException("no answer from the gateway at " + url + ": " + cause, failure);
  }

  private JsonNode answer(HttpRequest request) throws IOException {
    return Json.MAPPER.readTree(body(request, "json"));
  }

  private String body(HttpRequest request, String type) throws IOException {
    HttpResponse<String> response = await(send(request));
    if (!isAnswer(response, type)) {
      throw refusal(response, response.body());
    }
    return response.body();
  }

  private static boolean isAnswer(HttpResponse<?> response, String type) {
    return response.statusCode() == OK && hasType(response, type);
  }

  private static boolean hasType(HttpResponse<?> response, String type) {
    return response.headers().firstValue("Content-Type").orElse("").contains(type);
  }

  private IOException refusal(HttpResponse<?> response, String body) throws IOException {
    return hasType(response, "json")
        ? new Refusal(
            response.statusCode(), Json.MAPPER.readTree(body).path("detail").asText(), body)
        : new IOException(
            "%s did not answer as a gateway does (HTTP %d)".formatted(url, response.statusCode()));
  }

  <T> T await(CompletableFuture<T> call) throws IOException {
    try {
      return call.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking " + url);
    } catch (ExecutionException e) {
      throw explained(Objects.requireNonNull(e.getCause()));
    }
  }
}
