package throng.net.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import throng.net.http.Request;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.rpc.CallServer;
import throng.net.rpc.VersionCheck;
import throng.net.tls.Credentials;
import throng.net.tls.Identity;

/**
 * The {@code /healthz}, {@code /readyz} and {@code /metrics} of every node. A proxy's metrics hold
 * exact totals, so beyond loopback only a monitor or an operator sees more than whether a node is
 * ready.
 */
final class MonitoringRoutes {

  private final NodeContext context;
  private final Credentials credentials;
  private final Service service;
  private final VersionCheck versions;
  private final CallServer calls;
  private final boolean loopback;

  /** Made at the first scrape, since it loads the JVM's management classes. */
  private final Supplier<PrometheusRegistry> process = Suppliers.memoize(this::processMetrics);

  MonitoringRoutes(
      NodeContext context,
      Credentials credentials,
      Service service,
      VersionCheck versions,
      CallServer calls,
      boolean loopback) {
    this.context = context;
    this.credentials = credentials;
    this.service = service;
    this.versions = versions;
    this.calls = calls;
    this.loopback = loopback;
  }

  void addTo(Routes routes) {
    Response alive = Response.of(200, "text/plain; charset=utf-8", "ok\n".getBytes(UTF_8));
    routes.on("GET", "/healthz", request -> completedFuture(alive));
    routes.on("GET", "/readyz", request -> completedFuture(readiness(request)));
    routes.on("GET", "/metrics", this::metrics);
  }

  /** The service's status, the cluster's version, and any certificate that is about to expire. */
  NodeStatus status() {
    NodeStatus own = service.status();
    Instant expiry = Comparators.min(credentials.expiry(), credentials.httpsKeyManager().expiry());

    List<String> problems = new ArrayList<>(own.problems());
    problems.addAll(calls.problems());
    if (expiry.minus(Identity.EXPIRY_NOTICE).toEpochMilli() <= context.loop().wallMillis()) {
      problems.add(NodeStatus.RENEWAL + expiry);
    }
    List<Identity> clients = credentials.clientsToRenew();
    if (!clients.isEmpty()) {
      problems.add(
          NodeStatus.CLIENT_RENEWAL
              + clients.get(0).expiry()
              + ": "
              + Joiner.on(", ").join(clients));
    }
    return new NodeStatus(
        own.ready(),
        own.leader(),
        own.newest(),
        own.catalog(),
        own.drained(),
        problems,
        own.notes(),
        own.release(),
        own.newestVersion(),
        versions.clusterVersion(),
        own.percentFull());
  }

  private Response readiness(Request request) {
    NodeStatus status = status();
    return Response.json(
        status.ready() ? 200 : 503,
        MetricsPage.isOpenTo(request, loopback) ? status : Map.of("ready", status.ready()));
  }

  private CompletableFuture<Response> metrics(Request request) {
    if (!MetricsPage.isOpenTo(request, loopback)) {
      return completedFuture(MetricsPage.refusal());
    }
    // The node's own callbacks read its state, so they run on the loop.
    MetricSnapshots own = context.metrics().scrape();
    NodeStatus status = status();
    return context.loop().offload(() -> render(own, status));
  }

  private Response render(MetricSnapshots own, NodeStatus status) throws IOException {
    PrometheusRegistry readiness = new PrometheusRegistry();
    GaugeWithCallback.builder()
        .name("throng_ready")
        .help("1 if this node does its job now.")
        .callback(gauge -> gauge.call(status.ready() ? 1 : 0))
        .register(readiness);
    GaugeWithCallback.builder()
        .name("throng_problems")
        .help("How many problems this node reports to 'throng status'.")
        .callback(gauge -> gauge.call(status.problems().size()))
        .register(readiness);
    return MetricsPage.of(List.of(own, readiness.scrape(), process.get().scrape()));
  }

  private PrometheusRegistry processMetrics() {
    PrometheusRegistry registry = new PrometheusRegistry();
    MetricsPage.addProcess(registry);
    GaugeWithCallback.builder()
        .name("throng_certificate_expiry_timestamp_seconds")
        .help(
            "When the certificate for calls between nodes, or for HTTPS, expires; and a client's, within its last 30 days.")
        .labelNames("use")
        .callback(
            gauge -> {
              gauge.call((double) credentials.expiry().getEpochSecond(), "calls");
              gauge.call((double) credentials.httpsKeyManager().expiry().getEpochSecond(), "https");
              credentials.clientsToRenew().stream()
                  .findFirst()
                  .ifPresent(
                      client -> gauge.call((double) client.expiry().getEpochSecond(), "client"));
            })
        .register(registry);
    return registry;
  }
}
