package throng.cluster.partner;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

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

    /** Is told every second, from when a stream breaks until another is open. */
    default void failed() throws InterruptedException {}

    /** Is told last of all that a watch which has worked can't go on. */
    default void refused(IOException cause) throws InterruptedException {}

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
      try (WatchStream events = open(gateways, question, after, listener, begun)) {
        begun = true;
        told = false;
        listener.opened(after);
        while (!listener.isDone()) {
          listener.event(events.next());
        }
      } catch (IOException e) {
        if (!begun) {
          throw e;
        }
        if (e instanceof GatewayClient.Refusal refusal && refusal.mistake()) {
          listener.refused(e);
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

  /** A gateway that hangs may take a minute to fail, and the listener must not wait for that. */
  private static WatchStream open(
      Gateways gateways, JsonNode question, String after, Listener listener, boolean begun)
      throws IOException, InterruptedException {
    FutureTask<WatchStream> opening =
        new FutureTask<>(() -> gateways.connect().watch(question, after));
    Thread thread = new Thread(opening, "open-watch");
    thread.setDaemon(true);
    thread.start();
    while (true) {
      try {
        return opening.get(RECONNECT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (begun) {
          listener.failed();
        }
      } catch (ExecutionException e) {
        Throwable cause = Objects.requireNonNull(e.getCause());
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
        throw new IllegalStateException(cause);
      }
    }
  }
}
