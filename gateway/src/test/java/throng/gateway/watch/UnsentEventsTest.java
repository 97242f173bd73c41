package throng.gateway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import throng.net.http.BodySink;

class UnsentEventsTest {
  private static final class Stalled implements BodySink {
    final CompletableFuture<Void> taken = new CompletableFuture<>();
    final CompletableFuture<Void> closed = new CompletableFuture<>();

    @Override
    public CompletableFuture<Void> write(byte[] bytes) {
      return taken;
    }

    @Override
    public void end() {}

    @Override
    public void abort() {
      closed.complete(null);
    }

    @Override
    public CompletableFuture<Void> closed() {
      return closed;
    }
  }

  private final UnsentEvents unsent = new UnsentEvents(1000);

  @Test
  void manyWhoWaitForOneEventHoldItOnce() {
    byte[] event = new byte[900];

    assertThat(List.of(stall("a", event), stall("a", event), stall("a", event)))
        .noneMatch(client -> client.closed.isDone());
  }

  @Test
  void theKeyThatHoldsMostLosesItsLongestWait() {
    stall("busy", new byte[800]).taken.complete(null);
    List<Stalled> clients =
        List.of(
            stall("modest", new byte[100]),
            stall("busy", new byte[400]),
            stall("busy", new byte[400]),
            stall("modest", new byte[200]));

    assertThat(clients)
        .map(client -> client.closed.isDone())
        .containsExactly(false, true, false, false);
  }

  private Stalled stall(String key, byte[] event) {
    Stalled client = new Stalled();
    assertThat(unsent.write(key, client, event)).isNotDone();
    return client;
  }
}
