package throng.bench.servers;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import throng.bench.figures.Figures;
import throng.cluster.NodeProcess;
import throng.model.Json;
import throng.model.Node;
import throng.model.Role;

/**
 * The CPU time and resident memory of server processes, as the operating system counts them, from
 * {@link #start} to its last sample. A process that ends keeps what it had used.
 */
public final class Meter {
  private static final List<Role> ROLES = List.of(Role.PROXY, Role.STORAGE, Role.GATEWAY);

  private static final class Reading {
    final Gauge gauge;
    double lastCpuSeconds = Double.NaN;
    double cpuSeconds;
    double mb;
    double peakMb;
    boolean failed;
    boolean missedFirst;
    boolean missedLast;

    Reading(Gauge gauge) {
      this.gauge = gauge;
    }

    void sample() {
      Optional<Gauge.Usage> usage = gauge.read();
      mb = usage.map(Gauge.Usage::residentBytes).orElse(0.0) / 1e6;
      usage.ifPresent(this::add);
      missedFirst |= Double.isNaN(lastCpuSeconds);
      missedLast = usage.isEmpty() && !failed && !gauge.ended();
    }

    private void add(Gauge.Usage usage) {
      if (!Double.isNaN(lastCpuSeconds)) {
        boolean restarted = usage.cpuSeconds() < lastCpuSeconds;
        cpuSeconds += usage.cpuSeconds() - (restarted ? 0 : lastCpuSeconds);
      }
      lastCpuSeconds = usage.cpuSeconds();
      peakMb = Math.max(peakMb, mb);
    }
  }

  private final List<Reading> readings;
  private final Map<Role, Double> peakMbAtOnce = new EnumMap<>(Role.class);
  private long startNanos;
  private double seconds;

  public Meter(List<? extends Gauge> gauges) {
    readings = gauges.stream().map(Reading::new).toList();
  }

  /** A meter of nodes that run on this machine, started now. */
  public static Meter started(List<NodeProcess> nodes) throws IOException {
    Meter meter = new Meter(ProcessGauge.of(nodes));
    meter.start();
    return meter;
  }

  /** Takes the first sample. */
  public void start() {
    startNanos = System.nanoTime();
    sample();
  }

  /** How often to sample. */
  public Duration interval() {
    return readings.get(0).gauge.interval();
  }

  public void sample() {
    seconds = (System.nanoTime() - startNanos) / 1e9;
    readings.parallelStream().forEach(Reading::sample);
    for (Role role : ROLES) {
      peakMbAtOnce.merge(role, of(role).mapToDouble(each -> each.mb).sum(), Math::max);
    }
  }

  /**
   * Samples a node that is about to be failed. It is then left out of its role's mean and busiest,
   * but not out of the totals.
   */
  public void markFailed(Node node) {
    for (Reading reading : readings) {
      if (reading.gauge.node().name().equals(node.name())) {
        reading.sample();
        reading.failed = true;
      }
    }
  }

  public Node busiest(Role role) {
    return of(role)
        .max(Comparator.comparingDouble(each -> each.cpuSeconds))
        .orElseThrow()
        .gauge
        .node();
  }

  /** The nodes that have ended though nobody failed them. */
  public List<String> crashed() {
    return names(reading -> !reading.failed && reading.gauge.ended());
  }

  /** The nodes that missed the first sample or the last, and so would seem to have used less. */
  public List<String> unread() {
    return names(reading -> reading.missedFirst || reading.missedLast);
  }

  /** CPU-seconds used each second by all the nodes; NaN unless every one was read. */
  public double cores() {
    return !unread().isEmpty()
        ? Double.NaN
        : readings.stream().mapToDouble(reading -> reading.cpuSeconds).sum() / seconds;
  }

  /** For each role: its cores, its busiest node against its mean, and its memory. */
  public ObjectNode byRole() {
    ObjectNode roles = Json.MAPPER.createObjectNode();
    for (Role role : ROLES) {
      DoubleSummaryStatistics survivors =
          of(role)
              .filter(each -> !each.failed)
              .mapToDouble(each -> each.cpuSeconds)
              .summaryStatistics();
      DoubleSummaryStatistics memory =
          of(role).mapToDouble(each -> each.peakMb).summaryStatistics();
      if (memory.getCount() > 0) {
        double cpuSeconds = of(role).mapToDouble(each -> each.cpuSeconds).sum();
        roles
            .putObject(role.toString())
            .put("cores", Figures.round(cpuSeconds / seconds, 3))
            .put("busiest_to_mean", Figures.round(survivors.getMax() / survivors.getAverage(), 2))
            .put("largest_mb", Figures.round(memory.getMax(), 0))
            .put("total_mb", Figures.round(memory.getSum(), 0))
            .put("at_once_mb", Figures.round(peakMbAtOnce.getOrDefault(role, Double.NaN), 0));
      }
    }
    return roles;
  }

  private Stream<Reading> of(Role role) {
    return readings.stream().filter(reading -> reading.gauge.node().role() == role);
  }

  private List<String> names(Predicate<Reading> which) {
    return readings.stream().filter(which).map(reading -> reading.gauge.node().name()).toList();
  }
}
