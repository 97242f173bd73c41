package throng.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.gateway.answer.Decimals;
import throng.gateway.partner.AuditLog;
import throng.gateway.partner.Caller;
import throng.gateway.partner.Extent;
import throng.gateway.partner.Partners;
import throng.gateway.partner.RefusalLimit;
import throng.gateway.question.AnswerFormat;
import throng.gateway.question.Fields;
import throng.gateway.question.Problem;
import throng.gateway.read.ManifestFollower;
import throng.model.Json;
import throng.model.PartnerKey;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.loop.Loop;
import throng.net.node.NodeContext;

/** What every partner's request passes through: its key, its limits, the audit log and metrics. */
public final class RequestPipeline {
  private static final Logger LOG = LoggerFactory.getLogger(RequestPipeline.class);

  /** Answers a known partner's request. It may throw, or fail with, a {@link Problem}. */
  public interface Handler {
    CompletableFuture<Response> handle(Caller caller, Request request);

    /** The forms that it can answer in, its default first. */
    default List<AnswerFormat> formats() {
      return List.of(AnswerFormat.JSON);
    }

    /** Refuses what {@link #handle} would ignore in the address. */
    default void check(Request request) {
      AnswerFormat.of(request, formats());
    }

    /** What the audit log may keep of a request's body. */
    default byte[] audited(Request request) {
      return request.body();
    }
  }

  /** RFC 9457 problem details, with the field at fault if there is one. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Details(String type, String title, int status, String detail, @Nullable String field) {}

  private final Loop loop;
  private final Routes routes;
  private final ManifestFollower follower;
  private final Partners partners;
  private final AuditLog audit;
  private final RefusalLimit refusals = new RefusalLimit();
  private final CrossOrigin crossOrigin;
  private final Counter requests;
  private final Counter cost;
  private final Histogram latency;

  public RequestPipeline(
      NodeContext context,
      Routes routes,
      ManifestFollower follower,
      Partners partners,
      AuditLog audit) {
    this.follower = follower;
    this.routes = routes;
    this.partners = partners;
    this.audit = audit;
    crossOrigin = new CrossOrigin(partners);
    loop = context.loop();
    requests =
        Counter.builder()
            .name("throng_gateway_requests_total")
            .help("Partners' requests, by path and HTTP status.")
            .labelNames("path", "status")
            .withoutExemplars()
            .register(context.metrics());
    cost =
        Counter.builder()
            .name("throng_gateway_cost_total")
            .help("Units of cost charged, by the name of the key.")
            .labelNames("key")
            .withoutExemplars()
            .register(context.metrics());
    latency =
        Histogram.builder()
            .name("throng_gateway_request_seconds")
            .help("The time from reading a request to having its response.")
            .labelNames("path")
            .classicOnly()
            .classicUpperBounds(0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5)
            .withoutExemplars()
            .register(context.metrics());
    // A wrong path may hold a key, so the log and the metrics do not repeat it.
    routes.onUnrouted(
        (request, response) -> new Visit("other", request, any -> new byte[0]).record(response));
  }

  /** Adds a route that needs an API key, and whose errors are problem details. */
  public void on(String method, String path, Handler handler) {
    on(
        method,
        path,
        request -> partners.authenticate(request.header("Authorization")),
        handler,
        (request, problem) -> details(problem));
    routes.on("OPTIONS", path, request -> completedFuture(crossOrigin.preflight(request)));
  }

  /** Adds a question that may come in the body of a POST, or in the address of a GET. */
  public void onQuestion(String path, Handler handler) {
    onAddress(path, handler);
    on(
        "POST",
        path,
        request -> partners.authenticate(request.header("Authorization")),
        handler,
        (request, problem) -> details(problem));
  }

  /** Adds a question that comes in the address of a GET. */
  public void onAddress(String path, Handler handler) {
    on(
        "GET",
        path,
        request -> partners.authenticate(request.header("Authorization")),
        new GetRoute(handler),
        RequestPipeline::detailsOrChallenge);
    routes.on("OPTIONS", path, request -> completedFuture(crossOrigin.preflight(request)));
  }

  /** A spreadsheet asks its user for a password only if it is challenged to. A page must not. */
  private static Response detailsOrChallenge(Request request, Problem problem) {
    return problem.kind() == Problem.Kind.UNAUTHORIZED
            && Partners.bearer(request.header("Authorization")).isEmpty()
        ? details(problem).withHeader("WWW-Authenticate", "Basic realm=\"throng\", Bearer")
        : details(problem);
  }

  /** Adds a route that has its own way of finding the key, and its own form of errors. */
  public void on(
      String method,
      String path,
      Function<Request, PartnerKey> authenticate,
      Handler handler,
      BiFunction<Request, Problem, Response> refuse) {
    routes.admit(
        path,
        new KeyAdmission(
            authenticate,
            (head, problem) ->
                new Visit(path, head, handler::audited).record(refuse.apply(head, problem))));
    routes.on(
        method,
        path,
        request -> {
          Visit visit = new Visit(path, request, handler::audited);
          return completedFuture(request)
              .thenApply(authenticate)
              .thenCompose(key -> visit.serve(key, handler))
              .exceptionally(failure -> refuse.apply(request, problem(failure)))
              .thenApply(visit::record);
        });
  }

  /** The key of an open stream, as it now stands. Throws a {@link Problem} unless it is valid. */
  public PartnerKey keyOf(Request request) {
    PartnerKey key = partners.authenticate(request.header("Authorization"));
    partners.requireUnexpired(key);
    return key;
  }

  /** Works out a later event of a stream, at its key's cost and with a line in the audit log. */
  public <T> CompletableFuture<T> onStream(
      Request request, Handler handler, Function<Caller, CompletableFuture<T>> work) {
    return partners.admitEvent(
        keyOf(request),
        caller -> {
          Visit visit = new Visit(request.path(), request, handler::audited);
          return follower
              .inOneHistory(() -> completedFuture(caller).thenCompose(work))
              .whenComplete(
                  (event, failure) ->
                      visit.recordEvent(
                          caller, failure == null ? 200 : Problem.of(failure).kind().status()));
        });
  }

  /** Enters an event in the audit log that a stream got from an equal one, at no cost. */
  public void onSharedEvent(PartnerKey key, Request request, Handler handler, Extent extent) {
    new Visit(request.path(), request, handler::audited).log(Optional.of(key.name()), 200, extent);
  }

  /** Adds a JSON document that needs no key. */
  public void onPublic(String path, Response document) {
    routes.on(
        "GET",
        path,
        request ->
            completedFuture(request)
                .thenApply(asked -> AnswerFormat.of(asked, List.of(AnswerFormat.JSON)))
                .handle(
                    (format, failure) -> failure == null ? document : details(problem(failure))));
  }

  /** What to tell the partner of a failure, which is logged if it is our own. */
  public static Problem problem(Throwable failure) {
    Problem problem = Problem.of(failure);
    if (problem.kind() == Problem.Kind.INTERNAL) {
      LOG.error("a partner's request failed", failure);
    }
    return problem;
  }

  /** A problem as the partner gets it. */
  public static Response details(Problem problem) {
    Problem.Kind kind = problem.kind();
    Details details =
        new Details(
            "about:blank",
            kind.title(),
            kind.status(),
            String.valueOf(problem.getMessage()),
            problem.field());
    Response response = Response.of(kind.status(), "application/problem+json", Json.write(details));
    if (kind == Problem.Kind.UNAUTHORIZED) {
      return response.withHeader("WWW-Authenticate", "Bearer");
    }
    return withRetryAfter(response, problem);
  }

  /** Adds when to try again, if waiting can help. */
  public static Response withRetryAfter(Response response, Problem problem) {
    return problem.retryAfterSeconds() == 0
        ? response
        : response.withHeader("Retry-After", Long.toString(problem.retryAfterSeconds()));
  }

  /** One request, from its arrival to its line in the log. */
  private final class Visit {
    private final long startMillis = loop.elapsedMillis();
    private final String path;
    private final Request request;
    private final Function<Request, byte[]> audited;
    private @Nullable PartnerKey known;
    private @Nullable Caller caller;

    Visit(String path, Request request, Function<Request, byte[]> audited) {
      this.path = path;
      this.request = request;
      this.audited = audited;
    }

    CompletableFuture<Response> serve(PartnerKey key, Handler handler) {
      known = key;
      Partners.requireOrigin(key, request.header("Origin"));
      return partners.admit(
          key,
          admitted -> {
            caller = admitted;
            handler.check(request);
            return refuseUnusedBody(admitted)
                .thenCompose(
                    none -> follower.inOneHistory(() -> handler.handle(admitted, request)));
          });
    }

    private CompletableFuture<?> refuseUnusedBody(Caller admitted) {
      return request.method().equals("POST") || request.body().length == 0
          ? completedFuture(null)
          : admitted.read(request.body(), body -> Fields.read(body, List.of()));
    }

    Response record(Response response) {
      long millis = loop.elapsedMillis() - startMillis;
      requests.labelValues(path, Integer.toString(response.status())).inc();
      latency.labelValues(path).observe(millis / 1000.0);
      Optional<PartnerKey> key =
          Optional.ofNullable(known).or(() -> partners.shownIn(request.header("Authorization")));
      Optional<String> name = key.map(PartnerKey::name);
      if (caller != null) {
        cost.labelValues(caller.key().name()).inc(caller.cost());
        log(name, response.status(), caller.extent());
      } else if (refusals.take(name, loop.elapsedMillis())) {
        log(name, response.status(), new Extent());
      } else {
        audit.count(entry(name, response.status(), new Extent(), ""));
      }
      return crossOrigin.share(request, key, response);
    }

    void recordEvent(Caller admitted, int status) {
      caller = admitted;
      cost.labelValues(admitted.key().name()).inc(admitted.cost());
      log(Optional.of(admitted.key().name()), status, admitted.extent());
    }

    void log(Optional<String> key, int status, Extent extent) {
      // A stranger may have put a key in the body.
      String question = key.isEmpty() ? "" : AuditLog.Entry.excerpt(audited.apply(request));
      audit.add(entry(key, status, extent, question));
    }

    private AuditLog.Entry entry(Optional<String> key, int status, Extent extent, String question) {
      long millis = loop.elapsedMillis() - startMillis;
      return new AuditLog.Entry(
          Instant.ofEpochMilli(loop.wallMillis() - millis),
          request.address(),
          key.orElse(null),
          path,
          status,
          Decimals.of(caller == null ? 0 : caller.cost()),
          millis,
          extent.from(),
          extent.to(),
          extent.bounds(),
          0,
          question);
    }
  }
}
