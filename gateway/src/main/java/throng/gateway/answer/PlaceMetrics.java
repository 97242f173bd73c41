package throng.gateway.answer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import throng.gateway.question.Unit;
import throng.net.http.Response;

/** One place's newest numbers, as Prometheus's gauges. One that is not known has no sample. */
public record PlaceMetrics(
    String id,
    String name,
    Unit unit,
    Estimate present,
    @Nullable BigDecimal max,
    boolean complete,
    @Nullable Double coverage,
    @Nullable BigDecimal excluded) {

  public static PlaceMetrics of(ItemAnswer item) {
    Answer answer = item.answer();
    return new PlaceMetrics(
        requireNonNull(item.id()),
        requireNonNull(item.name()),
        requireNonNull(requireNonNull(answer.extras()).unit()),
        requireNonNullElse(answer.mean().estimate(), Estimate.UNKNOWN),
        Extras.inUnit(answer.mean().max(), answer.extras()),
        Boolean.TRUE.equals(answer.complete()),
        answer.coverage(),
        answer.excluded());
  }

  /** Takes the end of their epoch. A place that was asked for twice is there once. */
  public static Response response(List<PlaceMetrics> asked, Instant end) {
    List<PlaceMetrics> all = asked.stream().distinct().toList();
    MetricSnapshots gauges =
        MetricSnapshots.of(
            gauge(
                all,
                "present",
                "The estimate of those present.",
                place -> place.present.statedValue()),
            gauge(
                all,
                "present_low",
                "The low end of its 90% range.",
                place -> place.present.statedLow()),
            gauge(
                all,
                "present_high",
                "The high end of its 90% range.",
                place -> place.present.statedHigh()),
            gauge(
                all,
                "present_max",
                "The most that were counted, even if too few for an estimate.",
                PlaceMetrics::max),
            gauge(
                all,
                "complete",
                "1 if the count is known to be complete.",
                place -> place.complete ? 1 : 0),
            gauge(
                all,
                "coverage",
                "About the share of its phones that were counted.",
                PlaceMetrics::coverage),
            gauge(
                all,
                "excluded",
                "The share of its ground where nobody is counted.",
                PlaceMetrics::excluded),
            GaugeSnapshot.builder()
                .name("throng_epoch_end_timestamp_seconds")
                .help("The end of the epoch that the places' numbers are of.")
                .dataPoint(sample(end.toEpochMilli() / 1000.0, Labels.EMPTY))
                .build());
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, gauges);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Response.of(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private static GaugeSnapshot gauge(
      List<PlaceMetrics> places,
      String name,
      String help,
      Function<PlaceMetrics, @Nullable Number> number) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("throng_place_" + name).help(help);
    for (PlaceMetrics place : places) {
      Number value = number.apply(place);
      if (value != null) {
        gauge.dataPoint(
            sample(
                value.doubleValue(),
                Labels.of("name", place.name, "place", place.id, "unit", place.unit.word())));
      }
    }
    return gauge.build();
  }

  private static GaugeSnapshot.GaugeDataPointSnapshot sample(double value, Labels labels) {
    return GaugeSnapshot.GaugeDataPointSnapshot.builder().value(value).labels(labels).build();
  }
}
