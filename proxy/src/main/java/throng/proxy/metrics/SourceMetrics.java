package throng.proxy.metrics;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import throng.model.SourceAdvice;
import throng.model.SourceRule;
import throng.model.SourceStatus;

/** How each source stood in the newest decided epoch. A source that is retired leaves no series. */
public final class SourceMetrics {
  private final PrometheusRegistry registry;
  private final Supplier<List<SourceStatus>> sources;

  private SourceMetrics(PrometheusRegistry registry, Supplier<List<SourceStatus>> sources) {
    this.registry = registry;
    this.sources = sources;
  }

  public static void register(PrometheusRegistry registry, Supplier<List<SourceStatus>> sources) {
    SourceMetrics metrics = new SourceMetrics(registry, sources);
    metrics.gauge(
        "throng_source_complete",
        "1 if the source is complete, 0 if not, NaN if that is not known",
        (source, gauge) -> gauge.call(number(source), source.name()),
        "source");
    metrics.gauge(
        "throng_source_phones",
        "The source's phones, as held back",
        (source, gauge) -> gauge.call((double) source.phones(), source.name()),
        "source");
    metrics.gauge(
        "throng_source_failing",
        "1 for each rule that keeps the source from being complete",
        (source, gauge) -> {
          for (SourceRule rule : source.brokenRules()) {
            gauge.call(1, source.name(), rule.word(), SourceAdvice.remedy(source.name(), rule));
          }
        },
        "source",
        "rule",
        "remedy");
  }

  private static double number(SourceStatus source) {
    Boolean complete = source.complete();
    return complete == null ? Double.NaN : complete ? 1 : 0;
  }

  private void gauge(
      String name,
      String help,
      BiConsumer<SourceStatus, GaugeWithCallback.Callback> values,
      String... labels) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labels)
        .callback(gauge -> sources.get().forEach(source -> values.accept(source, gauge)))
        .register(registry);
  }
}
