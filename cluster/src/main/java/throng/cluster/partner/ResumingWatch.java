package throng.cluster.partner;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** Keeps a watch going through broken streams and lost gateways. */
public final class ResumingWatch {
  private static final long RECONNECT_MILLIS = 1000;

  /** Finds a gateway, anew for each stream. */
  public interface Gateways {
    GatewayClient connect() throws IOException;
  }

  /** Any exception from these ends the watch, so none is an {@link IOException}. */
  public interface Listener {
    /** The id to go on after, or nothing for a new watch. */
    String lastId();

    void opened(String after);

    void event(WatchStream.Event event) throws InterruptedException;

    /** Is told of each attempt that fails. */
    default void failed() throws InterruptedException {}

    /** Is told once that the stream has broken. */
    void lost(IOException cause);

    boolean isDone();
  }

  private ResumingWatch() {}

  /**
   * Only a mistake in the question or the key ends it.
   *
   * @param proved whether the gateway's address has worked before; if not, a first failure ends it
   */
  public static void run(Gateways gateways, JsonNode question, boolean proved, Listener listener)
      throws IOException, InterruptedException {
    boolean begun = proved;
    boolean told = false;
    while (!listener.isDone()) {
      String after = listener.lastId();
      try (WatchStream events = gateways.connect().watch(question, after)) {
        begun = true;
        told = false;
        listener.opened(after);
        while (!listener.isDone()) {
          listener.event(events.next());
        }
      } catch (IOException e) {
        if (!begun || (e instanceof GatewayClient.Refusal refusal && refusal.mistake())) {
          throw e;
        }
        if (!told) {
          listener.lost(e);
        }
        told = true;
        listener.failed();
        Thread.sleep(RECONNECT_MILLIS);
      }
    }
  }
}
