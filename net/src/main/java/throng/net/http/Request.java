package throng.net.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import throng.model.Role;
import throng.net.MemoryBudget;
import throng.net.MemoryBudget.Reservation;
import throng.net.tls.Identity;

/**
 * A whole HTTP request.
 *
 * @param path decoded, without the query
 * @param caller who showed a certificate of this cluster, if anyone did
 * @param address the IP address of the connection's other end
 * @param memory what it holds of its client's share; a route may resize it until it answers
 * @param early a route that is sure of its status, but slow with its JSON, completes this with the
 *     head. A client that sent {@code Prefer: heartbeat} then gets that at once, and a space each
 *     second.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Request(
    String method,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    @Nullable Identity caller,
    String address,
    Reservation memory,
    CompletableFuture<Response> early) {
  public static final int MAX_BODY_BYTES = 2 << 20;

  /** What starts a target in the form that is sent to a proxy, which a server must take too. */
  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?#]*/?");

  /** A request that came through no server, and so is charged to nobody. */
  public Request(
      String method,
      String path,
      Map<String, List<String>> query,
      HttpHeaders headers,
      byte[] body,
      @Nullable Identity caller) {
    this(
        method,
        path,
        query,
        headers,
        body,
        caller,
        "",
        new MemoryBudget(Long.MAX_VALUE).open(""),
        new CompletableFuture<>());
  }

  /** A request from someone with no certificate. */
  public static Request of(String method, String uri, Map<String, String> headers, byte[] body) {
    HttpHeaders all = new DefaultHttpHeaders();
    headers.forEach(all::add);
    Request head = head(method, uri, all, null);
    return head.withBody(body, head.memory);
  }

  /** A request with no body yet. Throws {@link IllegalArgumentException} for a malformed URI. */
  static Request head(String method, String uri, HttpHeaders headers, @Nullable Identity caller) {
    QueryStringDecoder parts =
        new QueryStringDecoder(uri.startsWith("/") ? uri : ORIGIN.matcher(uri).replaceFirst("/"));
    return new Request(method, parts.path(), parts.parameters(), headers, new byte[0], caller);
  }

  Request from(String client) {
    return withBody(body, client, memory);
  }

  Request withBody(byte[] whole, Reservation charged) {
    return withBody(whole, address, charged);
  }

  private Request withBody(byte[] whole, String from, Reservation charged) {
    return new Request(method, path, query, headers, whole, caller, from, charged, early);
  }

  /** The first header with a name, in any letter case. */
  public @Nullable String header(String name) {
    return headers.get(name);
  }

  /** The first value of a query parameter. */
  public @Nullable String parameter(String name) {
    List<String> values = query.get(name);
    return values == null ? null : values.get(0);
  }

  public boolean hasRole(Role role) {
    return caller != null && caller.role() == role;
  }
}
