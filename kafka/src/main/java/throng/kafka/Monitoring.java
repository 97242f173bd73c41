package throng.kafka;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.net.HostAndPort;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import throng.client.Feed;
import throng.client.Verdict;
import throng.model.Json;
import throng.net.http.Response;
import throng.net.http.Routes;
import throng.net.node.ClientEndpoint;
import throng.net.node.MetricsPage;

/** A reader's {@code /healthz} and {@code /metrics}. They are guarded as a node's are. */
final class Monitoring {
  private final Supplier<GroupMember.Status> status;
  private final Supplier<List<String>> problems;
  private final PrometheusRegistry metrics = new PrometheusRegistry();

  Monitoring(
      Supplier<GroupMember.Status> status,
      Supplier<List<String>> problems,
      Feed feed,
      Map<Verdict, LongAdder> verdicts) {
    this.status = status;
    this.problems = problems;
    gauge("healthy", "1 if /healthz answers 200.", () -> problems.get().isEmpty() ? 1 : 0);
    gauge("partitions", "The partitions that this member holds.", () -> status.get().partitions());
    gauge(
        "lag_records",
        "Their records that are not yet read.",
        () -> (double) status.get().lagRecords());
    gauge("lag_seconds", "How long the oldest of those has waited.", this::lagSeconds);
    gauge(
        "source_complete",
        "1 if the source was complete in the newest epoch.",
        () -> Boolean.TRUE.equals(feed.source().complete()) ? 1 : 0);
    CounterWithCallback.builder()
        .name("throng_feed_skipped_total")
        .help("Records that were passed over, as too old to count.")
        .callback(counter -> counter.call((double) status.get().skipped()))
        .register(metrics);
    CounterWithCallback.builder()
        .name("throng_feed_verdicts_total")
        .help("Records by their verdict, or the reason that they were refused.")
        .labelNames("verdict")
        .callback(
            counter ->
                verdicts.forEach(
                    (verdict, count) ->
                        counter.call(count.doubleValue(), Ascii.toLowerCase(verdict.name()))))
        .register(metrics);
    MetricsPage.addProcess(metrics);
  }

  /** Serves the pages on an endpoint's loop, until that closes. Returns their URL. */
  String serve(ClientEndpoint endpoint, HostAndPort address) throws IOException {
    InetAddress host = InetAddress.getByName(address.getHost());
    boolean loopback = host.isLoopbackAddress();
    Routes routes = new Routes();
    routes.on(
        "GET",
        "/healthz",
        request ->
            CompletableFuture.completedFuture(health(MetricsPage.isOpenTo(request, loopback))));
    routes.on(
        "GET",
        "/metrics",
        request ->
            MetricsPage.isOpenTo(request, loopback)
                ? endpoint.loop().offload(() -> MetricsPage.of(List.of(metrics.scrape())))
                : CompletableFuture.completedFuture(MetricsPage.refusal()));
    int port = endpoint.serve(routes, host, address.getPort());
    return (loopback ? "http://" : "https://") + HostAndPort.fromParts(address.getHost(), port);
  }

  private Response health(boolean trusted) {
    List<String> found = problems.get();
    ObjectNode body = Json.MAPPER.createObjectNode().put("healthy", found.isEmpty());
    if (trusted) {
      body.put("partitions", status.get().partitions())
          .put("lag_records", status.get().lagRecords())
          .put("lag_seconds", lagSeconds());
      found.forEach(body.putArray("problems")::add);
    }
    return Response.json(found.isEmpty() ? 200 : 503, body);
  }

  private double lagSeconds() {
    return status.get().lagMillis() / 1000.0;
  }

  private void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name("throng_feed_" + name)
        .help(help)
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(metrics);
  }
}
