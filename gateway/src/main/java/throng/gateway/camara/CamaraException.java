package throng.gateway.camara;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import throng.net.http.Response;

/**
 * A request that is refused with one of a specification's own codes. Whatever a generic code covers
 * is a {@link throng.gateway.question.Problem}, as elsewhere in the gateway.
 */
final class CamaraException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** An HTTP status, and the name that a specification gives to one cause of it. */
  record Code(int status, String name) {
    CamaraException because(String message) {
      return new CamaraException(status, name, message);
    }
  }

  private final int status;
  private final String code;

  private CamaraException(int status, String code, String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  /** The response that {@code work} gives or, if it is refused, the refusal in some form. */
  static CompletableFuture<Response> answering(
      Supplier<CompletableFuture<Response>> work, Function<CamaraException, Response> form) {
    return CompletableFuture.completedFuture(work)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof CamaraException refusal
                    ? CompletableFuture.completedFuture(form.apply(refusal))
                    : CompletableFuture.failedFuture(failure));
  }

  int status() {
    return status;
  }

  String code() {
    return code;
  }

  String reason() {
    return String.valueOf(getMessage());
  }
}
