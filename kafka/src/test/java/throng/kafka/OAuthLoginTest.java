package throng.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
    System.setProperty(ALLOWED, "file:" + token);
    try (ServerSocket broker = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String text =
          """
          topic=t
          bootstrap.servers=127.0.0.1:%d
          security.protocol=SASL_PLAINTEXT
          sasl.mechanism=OAUTHBEARER
          sasl.oauthbearer.token.endpoint.url=file:%s
          sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
          sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
          """
              .formatted(broker.getLocalPort(), token);
      TopicSettings settings =
          new TopicSettings(
              home.resolve("k.properties"), new ByteArrayInputStream(text.getBytes(UTF_8)));

      // A consumer logs in as it is made.
      assertThatNoException().isThrownBy(() -> settings.open(settings.consumer("t")).close());
    }
  }

  private static String part(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(text.getBytes(UTF_8));
  }
}
