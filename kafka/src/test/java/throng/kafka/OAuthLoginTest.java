package throng.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ClearSystemProperty;

class OAuthLoginTest {
  private static final String ALLOWED = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

  @Test
  @ClearSystemProperty(key = ALLOWED)
  void kafkasOwnHandlerLogsIn(@TempDir Path home) throws IOException {
    String claims =
        "{\"sub\":\"throng\",\"exp\":%d}".formatted(Instant.now().getEpochSecond() + 3600);
    Path token =
        Files.writeString(
            home.resolve("token"),
            String.join(".", part("{\"alg\":\"HS256\"}"), part(claims), part("unsigned")));

    assertThatNoException().isThrownBy(() -> logIn("file:" + token));
  }

  /** Only an {@link IllegalArgumentException} keeps systemd from restarting the feed. */
  @ParameterizedTest
  @CsvSource({"503,false", "500,false", "429,false", "400,true", "401,true"})
  @ClearSystemProperty(key = ALLOWED)
  void onlyARefusalByTheTokenEndpointIsAMistake(int status, boolean mistake) throws IOException {
    HttpServer endpoint =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(status, 2);
          exchange.getResponseBody().write("{}".getBytes(UTF_8));
          exchange.close();
        });
    endpoint.start();
    String url = "http://127.0.0.1:" + endpoint.getAddress().getPort() + "/token";
    try {
      assertThatThrownBy(() -> logIn(url))
          .isInstanceOf(mistake ? IllegalArgumentException.class : IOException.class)
          .hasMessageContaining("code " + status)
          .hasMessageNotContaining("\n");
    } finally {
      endpoint.stop(0);
    }
  }

  @Test
  @ClearSystemProperty(key = ALLOWED)
  void aSilentTokenEndpointIsNoMistake() throws IOException {
    try (ServerSocket endpoint = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> logIn("http://127.0.0.1:" + endpoint.getLocalPort()))
          .isInstanceOf(IOException.class);
    }
  }

  private static void logIn(String url) throws IOException {
    System.setProperty(ALLOWED, url);
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String text =
          """
          topic=t
          bootstrap.servers=127.0.0.1:%d
          security.protocol=SASL_PLAINTEXT
          sasl.mechanism=OAUTHBEARER
          sasl.oauthbearer.token.endpoint.url=%s
          sasl.login.retry.backoff.max.ms=100
          sasl.login.read.timeout.ms=2000
          sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
          sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required clientId="a" clientSecret="b";
          """
              .formatted(broker.getLocalPort(), url);
      TopicSettings settings =
          new TopicSettings(
              Path.of("k.properties"), new ByteArrayInputStream(text.getBytes(UTF_8)));

      // A consumer logs in as it is made.
      settings.open(settings.consumer("t")).close();
    }
  }

  private static String part(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }
}
