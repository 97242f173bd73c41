package throng.net.http;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import throng.net.tls.Identity;

/** How a route's requests are charged to the server's memory, before their bodies are read. */
public interface Admission {
  /** It has failed already, since cancelling a future fills in two stack traces. */
  CompletableFuture<String> NEVER_OVERDUE =
      CompletableFuture.failedFuture(new CompletionException("the route has no deadline", null));

  /** Charges a body's length to the holder of the client's certificate. */
  Admission BY_CERTIFICATE = new Admission() {};

  /**
   * Who is asking, or null for a stranger. All strangers have one share between them.
   *
   * @param head the request without its body
   */
  default @Nullable String client(Request head) {
    Identity caller = head.caller();
    return caller == null ? null : caller.toString();
  }

  /** The most that a request with so long a body holds until it is answered. */
  default long bytesFor(int bodyBytes) {
    return bodyBytes;
  }

  /**
   * Completes, on the server's loop, with the detail of a 503 if the rest of a body is not to be
   * waited for. The server cancels it once the body has come, and waits on if its link is quick.
   */
  default CompletableFuture<String> whenOverdue(Request head) {
    return NEVER_OVERDUE;
  }

  /** The route's form of a 413, 415, 429 or 503. The server adds any headers that go with it. */
  default Response refuse(Request head, int status, String detail) {
    return Response.problem(status, detail);
  }
}
