package throng.net.node;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import throng.model.Role;
import throng.net.http.Request;
import throng.net.http.Response;

/** What every {@code /metrics} has in common. */
public final class MetricsPage {
  private MetricsPage() {}

  /** Metrics hold exact totals, so beyond loopback only a monitor or an operator sees them. */
  public static boolean isOpenTo(Request request, boolean loopback) {
    return loopback || request.hasRole(Role.MONITOR) || request.hasRole(Role.OPERATOR);
  }

  public static Response refusal() {
    return Response.problem(403, "metrics need a monitor's or an operator's certificate");
  }

  public static void addProcess(PrometheusRegistry registry) {
    ProcessMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
  }

  public static Response of(List<MetricSnapshots> metrics) throws IOException {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (MetricSnapshots some : metrics) {
      writer.write(out, some);
    }
    return Response.of(200, writer.getContentType(), out.toByteArray());
  }
}
