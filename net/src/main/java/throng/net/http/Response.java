package throng.net.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.model.Json;

/**
 * An HTTP response. Its body is sent without a copy, so one can be kept and sent again.
 *
 * @param stream if it is there, it writes the body once the head has been sent
 */
@SuppressWarnings("ArrayRecordComponent")
public record Response(
    int status, Map<String, String> headers, byte[] body, @Nullable Consumer<BodySink> stream) {
  private record Problem(String type, String title, int status, String detail) {}

  public static Response of(int status, String contentType, byte[] body) {
    return new Response(status, Map.of("Content-Type", contentType), body, null);
  }

  public static Response json(int status, Object value) {
    return of(status, "application/json", Json.write(value));
  }

  /** An error as RFC 9457 problem details. */
  public static Response problem(int status, String detail) {
    String title = HttpResponseStatus.valueOf(status).reasonPhrase();
    return of(
        status,
        "application/problem+json",
        Json.write(new Problem("about:blank", title, status, detail)));
  }

  public Response withHeader(String name, String value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(name, value);
    return new Response(status, more, body, stream);
  }

  /** The same head, with a body that a writer streams. */
  public Response streamedBy(Consumer<BodySink> writer) {
    return new Response(status, headers, new byte[0], writer);
  }
}
