package throng.cluster.partner;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatewayClientTest {
  @Test
  void aGatewayThatStallsInMidAnswerIsGivenUp() throws Exception {
    try (ServerSocket gateway = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      GatewayClient client =
          new GatewayClient(URI.create("http://127.0.0.1:" + gateway.getLocalPort()), "key");
      CompletableFuture<Boolean> ready = CompletableFuture.supplyAsync(client::ready);
      gateway.setSoTimeout(60_000);
      try (Socket stalled = gateway.accept()) {
        assertThat(stalled.getInputStream().read()).isPositive();
        stalled
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(US_ASCII));

        assertThat(ready).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(false);
      }
    }
  }
}
