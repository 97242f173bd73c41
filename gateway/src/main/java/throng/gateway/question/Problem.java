package throng.gateway.question;

import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import throng.index.area.AreaException;
import throng.net.CallException;

/** Why a request gets no answer. The message is for the partner, and names the cause. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The caller's mistakes, overload, and our own faults. */
  public enum Kind {
    INVALID(400, "Bad Request"),
    UNAUTHORIZED(401, "Unauthorized"),
    FORBIDDEN(403, "Forbidden"),
    EXPIRED(410, "Gone"),
    TOO_LARGE(413, "Request Entity Too Large"),
    COMPRESSED(415, "Unsupported Media Type"),
    OUTSIDE(422, "Unprocessable Content"),
    OVER_LIMIT(429, "Too Many Requests"),
    INTERNAL(500, "Internal Server Error"),
    UNAVAILABLE(503, "Service Unavailable");

    private final int status;
    private final String title;

    Kind(int status, String title) {
      this.status = status;
      this.title = title;
    }

    /** The HTTP status code. */
    public int status() {
      return status;
    }

    public String title() {
      return title;
    }
  }

  private final Kind kind;
  private final @Nullable String field;
  private final long retryAfterSeconds;

  private Problem(Kind kind, @Nullable String field, String detail, long retryAfterSeconds) {
    super(detail, null, false, false);
    this.kind = kind;
    this.field = field;
    this.retryAfterSeconds = retryAfterSeconds;
  }

  public static Problem of(Kind kind, String detail) {
    return new Problem(kind, null, detail, 0);
  }

  /** A problem with one field of the request, whose name then starts the message. */
  public static Problem of(Kind kind, String field, String cause) {
    return new Problem(kind, field, field + ": " + cause, 0);
  }

  public static Problem invalid(String field, String cause) {
    return of(Kind.INVALID, field, cause);
  }

  public static Problem overLimit(String detail, long retryAfterSeconds) {
    return new Problem(Kind.OVER_LIMIT, null, detail, retryAfterSeconds);
  }

  /** The answer can't be exact right now. */
  public static Problem unavailable(String detail) {
    return new Problem(Kind.UNAVAILABLE, null, detail, 1);
  }

  /** The data is older than {@code field} allows. */
  public static Problem stale(String field, String cause) {
    return new Problem(Kind.UNAVAILABLE, field, field + ": " + cause, 1);
  }

  /** What to tell the partner of a failure. Anything unforeseen is {@link Kind#INTERNAL}. */
  public static Problem of(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return of(failure.getCause());
    }
    if (failure instanceof Problem problem) {
      return problem;
    }
    if (failure instanceof AreaException area) {
      Kind kind = area.kind() == AreaException.Kind.OUTSIDE ? Kind.OUTSIDE : Kind.INVALID;
      return new Problem(kind, area.field(), String.valueOf(area.getMessage()), 0);
    }
    if (failure instanceof CallException call) {
      return unavailable("the answer can't be exact right now: " + call.getMessage());
    }
    return of(Kind.INTERNAL, "the gateway failed; its log says why");
  }

  /** The same problem, with one of a batch's items named in place of a question's ground. */
  public Problem ofItem(String path) {
    if (field == null || !(field.equals("place") || field.equals("area"))) {
      return this;
    }
    String cause = String.valueOf(getMessage()).substring(field.length());
    return new Problem(kind, path, path + cause, retryAfterSeconds);
  }

  public Kind kind() {
    return kind;
  }

  public @Nullable String field() {
    return field;
  }

  /** When the same request may succeed, or 0 if waiting won't help. */
  public long retryAfterSeconds() {
    return retryAfterSeconds;
  }
}
