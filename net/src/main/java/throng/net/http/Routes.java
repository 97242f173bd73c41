package throng.net.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says which handler answers a request. Use it on the node's loop, where handlers run. */
public final class Routes {
  /** In place of a method: every one for which the path has no handler. */
  public static final String OTHER_METHODS = "*";

  private static final Logger LOG = LoggerFactory.getLogger(Routes.class);

  private final Map<String, Resource> paths = new HashMap<>();

  /** In reverse order, so that the longest that matches comes first. */
  private final Map<String, Resource> prefixes = new TreeMap<>(Comparator.reverseOrder());

  private final Map<String, Admission> admissions = new HashMap<>();

  private BiConsumer<Request, Response> unrouted = (request, response) -> {};

  private record Resource(Map<String, Function<Request, CompletableFuture<Response>>> methods) {}

  /**
   * Adds a route. A path that ends in {@code *} is a prefix, and {@code GET} also answers {@code
   * HEAD}. A handler that throws, or whose future fails, gets its request a 500.
   */
  public void on(
      String method, String path, Function<Request, CompletableFuture<Response>> handler) {
    boolean prefix = path.endsWith("*");
    Resource resource =
        (prefix ? prefixes : paths)
            .computeIfAbsent(
                prefix ? path.substring(0, path.length() - 1) : path,
                key -> new Resource(new TreeMap<>()));
    if (resource.methods.putIfAbsent(method, handler) != null) {
      throw new IllegalStateException(method + " " + path + " already has a handler");
    }
    if (method.equals("GET")) {
      resource.methods.putIfAbsent("HEAD", handler);
    }
  }

  /** Every route, such as {@code GET /healthz}. */
  public List<String> list() {
    return Stream.concat(paths.entrySet().stream(), prefixes.entrySet().stream())
        .flatMap(
            at -> at.getValue().methods.keySet().stream().map(method -> method + " " + at.getKey()))
        .sorted()
        .toList();
  }

  /** Says how requests to a path are charged, if not {@link Admission#BY_CERTIFICATE}. */
  public void admit(String path, Admission admission) {
    admissions.put(path, admission);
  }

  /** Sets who hears of each request with a wrong path or method, and of its answer. */
  public void onUnrouted(BiConsumer<Request, Response> listener) {
    unrouted = listener;
  }

  Admission admission(Request head) {
    return admissions.getOrDefault(head.path(), Admission.BY_CERTIFICATE);
  }

  /** Answers a request. The future does not fail. */
  public CompletableFuture<Response> handle(Request request) {
    Resource resource = paths.get(request.path());
    if (resource == null) {
      resource =
          prefixes.entrySet().stream()
              .filter(prefix -> request.path().startsWith(prefix.getKey()))
              .map(Map.Entry::getValue)
              .findFirst()
              .orElse(null);
    }
    CompletableFuture<Response> answer = answer(resource, request);
    if (resource != null && resource.methods.containsKey(request.method())) {
      return answer;
    }
    return answer
        .whenComplete((response, never) -> unrouted.accept(request, response))
        .exceptionally(Routes::bug);
  }

  private static CompletableFuture<Response> answer(@Nullable Resource resource, Request request) {
    if (resource == null) {
      return completedFuture(Response.problem(404, "there is nothing at this path"));
    }
    Function<Request, CompletableFuture<Response>> handler =
        resource.methods.getOrDefault(request.method(), resource.methods.get(OTHER_METHODS));
    if (handler == null) {
      String allowed = String.join(", ", resource.methods.keySet());
      return completedFuture(
          Response.problem(405, "this path takes " + allowed).withHeader("Allow", allowed));
    }
    try {
      return handler.apply(request).exceptionally(Routes::bug);
    } catch (RuntimeException e) {
      return completedFuture(bug(e));
    }
  }

  static Response bug(Throwable failure) {
    LOG.error("an HTTP request failed", failure);
    return Response.problem(500, "the server failed; its log says why");
  }
}
