package throng.proxy.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import throng.client.Verdict;
import throng.client.wire.Batch;
import throng.client.wire.FeedProtocol.Lateness;
import throng.client.wire.Receipt;
import throng.client.wire.Rows;
import throng.proxy.memory.MemoryAccount;
import throng.proxy.memory.MemoryAccount.Use;

/** A proxy's metrics. They are totals, never about a phone or a place. */
public final class ProxyMetrics {
  private final PrometheusRegistry registry;
  private final Counter received;
  private final Counter verdicts;
  private final Counter late;

  public ProxyMetrics(PrometheusRegistry registry) {
    this.registry = registry;
    received =
        Counter.builder()
            .name("throng_reports_received_total")
            .help("Reports that feeds sent to this proxy, resends included, by their receipt")
            .labelNames("receipt")
            .register(registry);
    late =
        Counter.builder()
            .name("throng_late_reports_total")
            .help("Reports that feeds say were late: moved to a later epoch, or refused")
            .labelNames("outcome")
            .register(registry);
    late(new Lateness(0, 0));
    verdicts =
        Counter.builder()
            .name("throng_verdicts_total")
            .help("Reports that this proxy tallied, by their verdict")
            .labelNames("verdict")
            .register(registry);
  }

  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(registry);
  }

  public void memory(MemoryAccount account) {
    gauge(
        "throng_memory_limit_bytes",
        "What rows, tables and scans may take beside the heap",
        account::limit);
    GaugeWithCallback.builder()
        .name("throng_memory_bytes")
        .help("What they take of that")
        .labelNames("use")
        .callback(
            gauge -> {
              for (Use use : Use.values()) {
                gauge.call((double) account.bytes(use), use.name().toLowerCase(Locale.ROOT));
              }
            })
        .register(registry);
  }

  public void received(Batch batch, Receipt receipt) {
    long bytes =
        batch.parcels().stream()
            .filter(parcel -> parcel.label().kind().isReports())
            .mapToLong(parcel -> parcel.rows().length)
            .sum();
    if (bytes > 0) {
      received.labelValues(receipt.name().toLowerCase(Locale.ROOT)).inc(bytes / Rows.BYTES);
    }
  }

  public void late(Lateness lateness) {
    late.labelValues("moved").inc(Math.max(0, lateness.moved()));
    late.labelValues("refused").inc(Math.max(0, lateness.refused()));
  }

  /** Takes numbers of reports by their verdict's code. Any thread may call it. */
  public void ruled(long[] totals) {
    for (Verdict verdict : Verdict.values()) {
      if (totals[verdict.code()] > 0) {
        verdicts.labelValues(verdict.name().toLowerCase(Locale.ROOT)).inc(totals[verdict.code()]);
      }
    }
  }
}
