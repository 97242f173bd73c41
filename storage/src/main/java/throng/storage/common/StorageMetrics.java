package throng.storage.common;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What a storage server shows at {@code /metrics}. */
public record StorageMetrics(
    Gauge newest,
    Gauge blocksShort,
    Gauge hoursPending,
    Gauge absent,
    Gauge diskFailed,
    Gauge quarantined,
    Counter damagedFiles,
    Counter repairedBlocks,
    Counter contradictions) {
  private static final String PREFIX = "throng_storage_";

  public static StorageMetrics register(PrometheusRegistry registry, Path data) {
    GaugeWithCallback.builder()
        .name(PREFIX + "disk_free_bytes")
        .help("Usable space on the disk of the data folder")
        .callback(gauge -> gauge.call(usableSpace(data)))
        .register(registry);
    return new StorageMetrics(
        gauge(registry, "newest_epoch_seconds", "Unix time at which the newest epoch began"),
        gauge(registry, "blocks_short", "Blocks that this server should hold and could not get"),
        gauge(registry, "hours_pending", "Hours of its share that it has yet to check or refill"),
        gauge(registry, "absent_servers", "Servers whose share is being kept by others"),
        gauge(registry, "disk_failed", "1 while the disk can't be written"),
        gauge(registry, "quarantined_files", "Files of another history or cluster that are kept"),
        counter(registry, "damaged_files_total", "Times that a file was found damaged"),
        counter(registry, "repaired_blocks_total", "Blocks copied from other servers"),
        counter(registry, "contradictions_total", "Calls that contradicted what was published"));
  }

  private static double usableSpace(Path data) {
    try {
      return Files.getFileStore(data).getUsableSpace();
    } catch (IOException e) {
      return Double.NaN;
    }
  }

  private static Gauge gauge(PrometheusRegistry registry, String name, String help) {
    return Gauge.builder().name(PREFIX + name).help(help).withoutExemplars().register(registry);
  }

  private static Counter counter(PrometheusRegistry registry, String name, String help) {
    return Counter.builder().name(PREFIX + name).help(help).withoutExemplars().register(registry);
  }
}
