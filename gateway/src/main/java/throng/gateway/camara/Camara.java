package throng.gateway.camara;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import throng.gateway.CountExecutor;
import throng.gateway.RequestPipeline;
import throng.gateway.partner.AuditLog;
import throng.gateway.partner.Caller;
import throng.gateway.partner.Partners;
import throng.gateway.question.Problem;
import throng.gateway.read.EpochFrames;
import throng.gateway.read.WindowResolver;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.node.NodeContext;
import throng.net.tls.Credentials;

/** What every CAMARA operation shares: its access token, its correlator and its form of error. */
public final class Camara {
  private static final String CORRELATOR = "x-correlator";
  private static final Pattern VALID_CORRELATOR = Pattern.compile("[\\w:;./<>{}-]{0,256}");

  /**
   * A callback's address and credential may hold secrets, and both names start alike. An escape, or
   * the zero bytes of UTF-16 or UTF-32, could hide those names.
   */
  private static final Pattern SECRET_MAY_FOLLOW =
      Pattern.compile(CallbackValidator.SINK + "|\\\\|\\x00", Pattern.CASE_INSENSITIVE);

  record ErrorInfo(int status, String code, String message) {}

  private final RequestPipeline pipeline;
  private final Routes http;
  private final Tokens tokens;

  public Camara(
      NodeContext context,
      Credentials credentials,
      RequestPipeline pipeline,
      Routes http,
      Partners partners) {
    this.pipeline = pipeline;
    this.http = http;
    tokens = new Tokens(context.loop(), partners, credentials);
  }

  /** Adds both APIs, and the endpoint that gives out their tokens. */
  public void addRoutes(EpochFrames frames, WindowResolver resolver, CountExecutor countExecutor) {
    TokenRoute token = new TokenRoute(tokens, List.of(DensityRoute.SCOPE, DeviceCountRoute.SCOPE));
    pipeline.on("POST", "/oauth2/token", token::authenticate, token, TokenRoute::refuse);
    Map<String, RequestPipeline.Handler> density = new LinkedHashMap<>();
    for (DensityVersion version : DensityVersion.values()) {
      density.put(
          version.path + "/retrieve", new DensityRoute(version, frames, resolver, countExecutor));
    }
    addApi("/population-density-data/", DensityRoute.SCOPE, density);
    addApi(
        "/region-device-count/",
        DeviceCountRoute.SCOPE,
        Map.of("v0.2/count", new DeviceCountRoute(frames, resolver, countExecutor)));
  }

  private void addApi(String root, String scope, Map<String, RequestPipeline.Handler> operations) {
    String paths =
        operations.keySet().stream().map(path -> "POST " + root + path).collect(joining(" or "));
    operations.forEach((path, handler) -> add(root + path, scope, handler));
    always(root + "*", error(404, "NOT_FOUND", "there is only " + paths));
  }

  private void add(String path, String scope, RequestPipeline.Handler handler) {
    pipeline.on(
        "POST",
        path,
        request -> tokens.authorize(request.header("Authorization"), scope),
        new Operation(handler),
        (request, problem) -> correlated(request, error(problem)));
    Response notAllowed =
        error(405, "METHOD_NOT_ALLOWED", "this path takes POST").withHeader("Allow", "POST");
    always(path, notAllowed);
  }

  private void always(String path, Response response) {
    http.on(Routes.OTHER_METHODS, path, request -> completedFuture(correlated(request, response)));
  }

  private record Operation(RequestPipeline.Handler handler) implements RequestPipeline.Handler {
    @Override
    public CompletableFuture<Response> handle(Caller caller, Request request) {
      String correlator = request.header(CORRELATOR);
      if (correlator != null && !VALID_CORRELATOR.matcher(correlator).matches()) {
        throw Problem.invalid(CORRELATOR, "must be at most 256 letters, digits and -_:;./<>{}");
      }
      return CamaraException.answering(
              () -> handler.handle(caller, request),
              refusal -> error(refusal.status(), refusal.code(), refusal.reason()))
          .thenApply(response -> correlated(request, response));
    }

    @Override
    public byte[] audited(Request request) {
      String start = AuditLog.Entry.excerpt(request.body());
      Matcher cut = SECRET_MAY_FOLLOW.matcher(start);
      return cut.find() ? start.substring(0, cut.end()).getBytes(UTF_8) : request.body();
    }
  }

  private static Response correlated(Request request, Response response) {
    String correlator = request.header(CORRELATOR);
    return correlator != null && VALID_CORRELATOR.matcher(correlator).matches()
        ? response.withHeader(CORRELATOR, correlator)
        : response;
  }

  private static Response error(Problem problem) {
    String message = String.valueOf(problem.getMessage());
    Response response =
        switch (problem.kind()) {
          case INVALID, EXPIRED, OUTSIDE -> error(400, "INVALID_ARGUMENT", message);
          case UNAUTHORIZED ->
              error(401, "UNAUTHENTICATED", message).withHeader("WWW-Authenticate", "Bearer");
          case FORBIDDEN -> error(403, "PERMISSION_DENIED", message);
          case TOO_LARGE -> error(413, "PAYLOAD_TOO_LARGE", message);
          case COMPRESSED -> error(415, "UNSUPPORTED_MEDIA_TYPE", message);
          case OVER_LIMIT -> error(429, "TOO_MANY_REQUESTS", message);
          case INTERNAL -> error(500, "INTERNAL", message);
          case UNAVAILABLE -> error(503, "UNAVAILABLE", message);
        };
    return RequestPipeline.withRetryAfter(response, problem);
  }

  private static Response error(int status, String code, String message) {
    return Response.json(status, new ErrorInfo(status, code, message));
  }
}
