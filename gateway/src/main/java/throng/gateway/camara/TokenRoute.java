package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Splitter;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import throng.gateway.RequestPipeline;
import throng.gateway.partner.Caller;
import throng.gateway.question.Problem;
import throng.model.PartnerKey;
import throng.net.http.Request;
import throng.net.http.Response;

/**
 * {@code POST /oauth2/token}: the client credentials grant of RFC 6749. The client's id is the name
 * of an API key, and its secret is the key.
 */
final class TokenRoute implements RequestPipeline.Handler {
  /** The form is read before the caller is known, so it must be cheap. */
  private static final int MAX_FORM_BYTES = 4096;

  private static final String BASIC = "Basic ";

  record Grant(
      @JsonProperty("access_token") String accessToken,
      @JsonProperty("token_type") String tokenType,
      @JsonProperty("expires_in") long expiresIn,
      String scope) {}

  record Denial(String error, @JsonProperty("error_description") String description) {}

  private record Client(String id, String secret) {}

  private final Tokens tokens;
  private final List<String> scopes;

  TokenRoute(Tokens tokens, List<String> scopes) {
    this.tokens = tokens;
    this.scopes = scopes;
  }

  PartnerKey authenticate(Request request) {
    Client client = client(request, form(request));
    PartnerKey key = tokens.keyOf(client.secret());
    if (!key.name().equals(client.id())) {
      throw Problem.of(
          Problem.Kind.UNAUTHORIZED,
          "client_id",
          "must be the name of this API key, " + URLEncoder.encode(key.name(), UTF_8));
    }
    return key;
  }

  @Override
  public CompletableFuture<Response> handle(Caller caller, Request request) {
    Map<String, List<String>> form = form(request);
    String grantType = field(form, "grant_type");
    if (grantType == null) {
      throw Problem.invalid("grant_type", "is needed, in a form-encoded body");
    }
    if (!grantType.equals("client_credentials")) {
      return completedFuture(
          denial(400, "unsupported_grant_type", "grant_type: must be client_credentials"));
    }
    String asked = field(form, "scope");
    List<String> granted =
        asked == null ? scopes : Splitter.on(' ').splitToStream(asked).distinct().toList();
    if (!scopes.containsAll(granted)) {
      return completedFuture(
          denial(400, "invalid_scope", "scope: the scopes are " + String.join(" and ", scopes)));
    }
    String token = tokens.issue(caller.key(), granted);
    Grant grant = new Grant(token, "Bearer", Tokens.LIFETIME_SECONDS, String.join(" ", granted));
    return completedFuture(
        Response.json(200, grant)
            .withHeader("Cache-Control", "no-store")
            .withHeader("Pragma", "no-cache"));
  }

  /** OAuth has a server ignore parameters that it does not know. */
  @Override
  public void check(Request request) {}

  /** The form may hold the API key. */
  @Override
  public byte[] audited(Request request) {
    return new byte[0];
  }

  static Response refuse(Request request, Problem problem) {
    int status = problem.kind().status();
    String cause = String.valueOf(problem.getMessage());
    return switch (problem.kind()) {
      case UNAUTHORIZED ->
          denial(status, "invalid_client", cause)
              .withHeader("WWW-Authenticate", "Basic realm=\"throng\"");
      case OVER_LIMIT, UNAVAILABLE ->
          RequestPipeline.withRetryAfter(denial(status, "temporarily_unavailable", cause), problem);
      case FORBIDDEN -> denial(status, "unauthorized_client", cause);
      case INTERNAL -> denial(status, "server_error", cause);
      default -> denial(status, "invalid_request", cause);
    };
  }

  private static Response denial(int status, String error, String description) {
    return Response.json(status, new Denial(error, description));
  }

  private static Client client(Request request, Map<String, List<String>> form) {
    String header = request.header("Authorization");
    if (header != null && header.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
      return basic(header.substring(BASIC.length()).strip());
    }
    String id = field(form, "client_id");
    String secret = field(form, "client_secret");
    if (id == null || secret == null) {
      throw noClient();
    }
    return new Client(id, secret);
  }

  /** OAuth form-encodes the id and the secret before it joins them. */
  private static Client basic(String encoded) {
    try {
      String pair = new String(Base64.getDecoder().decode(encoded), UTF_8);
      int colon = pair.lastIndexOf(':');
      if (colon < 0) {
        throw noClient();
      }
      return new Client(
          QueryStringDecoder.decodeComponent(pair.substring(0, colon)),
          QueryStringDecoder.decodeComponent(pair.substring(colon + 1)));
    } catch (IllegalArgumentException e) {
      throw noClient();
    }
  }

  private static Problem noClient() {
    return Problem.of(
        Problem.Kind.UNAUTHORIZED,
        "send the name of an API key and the key, by HTTP Basic or as client_id and client_secret");
  }

  private static Map<String, List<String>> form(Request request) {
    if (request.body().length > MAX_FORM_BYTES) {
      throw Problem.invalid("body", "can be at most " + MAX_FORM_BYTES + " bytes");
    }
    try {
      return new QueryStringDecoder(new String(request.body(), UTF_8), false).parameters();
    } catch (IllegalArgumentException e) {
      throw Problem.invalid("body", "is not form-encoded");
    }
  }

  /** In OAuth, an empty field is absent, and none may be repeated. */
  private static @Nullable String field(Map<String, List<String>> form, String name) {
    List<String> values = form.getOrDefault(name, List.of(""));
    if (values.size() > 1) {
      throw Problem.invalid(name, "is given more than once");
    }
    return values.get(0).isEmpty() ? null : values.get(0);
  }
}
