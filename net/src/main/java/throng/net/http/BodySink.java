package throng.net.http;

import java.util.concurrent.CompletableFuture;

/** Where a route writes a body that has no end in sight. Use it on the loop. */
public interface BodySink {
  /**
   * Sends bytes without a copy. It completes once the client has room for more, and fails if the
   * client has gone. Write nothing else until then.
   */
  CompletableFuture<Void> write(byte[] bytes);

  /** Ends the body, and closes the connection. */
  void end();

  /** Closes the connection at once, with whatever is unsent. */
  void abort();

  /** Completes once the connection has closed, from either side. */
  CompletableFuture<Void> closed();
}
