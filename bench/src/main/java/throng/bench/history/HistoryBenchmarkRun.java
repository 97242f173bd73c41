package throng.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import throng.bench.figures.Figures;
import throng.bench.servers.Meter;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.model.Epochs;
import throng.model.Placement;
import throng.model.Role;
import throng.net.node.ClientEndpoint;

/** The steps of {@code bench-history}, on storage servers and a gateway. No proxy runs. */
final class HistoryBenchmarkRun {
  private static final long IDLE_MILLIS = 20_000;

  private final LocalCluster cluster;
  private final SimulatedHour hour;
  private final long first;
  private final int hours;
  private final Consumer<String> progress;
  private final List<NodeProcess> servers;
  private final Disks disks;
  private final ClusterWaiter waiter;
  private int partitions;

  HistoryBenchmarkRun(
      LocalCluster cluster, SimulatedHour hour, long first, int hours, Consumer<String> progress) {
    this.cluster = cluster;
    this.hour = hour;
    this.first = first;
    this.hours = hours;
    this.progress = progress;
    servers = cluster.nodes(Role.STORAGE);
    disks = new Disks(servers);
    waiter = new ClusterWaiter(cluster, progress);
  }

  void run(int phones, ObjectNode result) throws IOException, InterruptedException {
    Epochs epochs = cluster.parameters().epochs();
    result.put("start_all_s", start(servers));
    result.put("restart_empty_s", restart(servers.get(0)));
    Meter meter = Meter.started(servers);
    result.put("load_s", load(meter));
    result.set("while_loading", meter.byRole().get("storage"));
    weigh(phones, result);

    start(cluster.nodes(Role.GATEWAY));
    long end = epochs.startMillis(first) + hours * Placement.SPAN_MILLIS;
    result.set("questions", new LongQuestions(cluster.partner(), end, hours).ask());
    Meter idle = Meter.started(servers);
    Thread.sleep(IDLE_MILLIS);
    idle.sample();
    result.set("idle", idle.byRole().get("storage"));

    NodeProcess fullest =
        servers.stream()
            .max(Comparator.comparingLong(server -> new Disks(List.of(server)).bytes("")))
            .orElseThrow();
    result.put("restart_s", restart(fullest));
    double lost = (double) new Disks(List.of(fullest)).bytes(".segment");
    result.put("lost_mb", Figures.round(lost / 1e6, 0));
    result.put(
        "fullest_to_mean", Figures.round(lost * servers.size() / disks.bytes(".segment"), 2));
    result.put("three_copies_s", lose(fullest));
  }

  private @Nullable BigDecimal load(Meter meter) throws IOException, InterruptedException {
    long began = System.nanoTime();
    int length = hour.releases().size();
    try (ClientEndpoint proxy = ClientEndpoint.open(cluster.nodes(Role.PROXY).get(0).folder())) {
      Loader loader = new Loader(proxy, hour);
      partitions = loader.partitions();
      long epoch = first;
      for (int done = 1; done <= hours; done++, epoch += length) {
        loader.publish(epoch, epoch + length);
        progress.accept("Published hour %d of %d".formatted(done, hours));
        meter.sample();
        waiter.awaitRoom(disks);
      }
      // The first epoch of another hour finishes the last.
      loader.publish(epoch, epoch + 1);
    }
    waiter.await("compaction", () -> hasThreeCopies(disks));
    meter.sample();
    return secondsSince(began);
  }

  private void weigh(int phones, ObjectNode result) {
    double segments = (double) disks.bytes(".segment");
    double manifests = (double) disks.bytes(".manifests");
    long epochs = (long) hours * hour.releases().size();
    result
        .put("objects_an_epoch", hour.objects() / hour.releases().size())
        .put(
            "bytes_an_object_a_copy",
            Figures.round(segments / Placement.COPIES / hour.objects() / hours, 3))
        .put("bytes_a_manifest_a_server", Figures.round(manifests / epochs / servers.size(), 0))
        .put("bytes_a_phone_day", Figures.round((segments + manifests) / phones / hours * 24, 0));
  }

  private @Nullable BigDecimal lose(NodeProcess server) throws IOException, InterruptedException {
    server.kill();
    long began = System.nanoTime();
    Disks others =
        new Disks(servers.stream().filter(each -> !each.name().equals(server.name())).toList());
    waiter.await("repair", () -> hasThreeCopies(others));
    return secondsSince(began);
  }

  private boolean hasThreeCopies(Disks live) {
    return live.count(".segment") >= (long) hours * partitions * Placement.COPIES
        && live.count(".manifests") == (long) hours * live.servers().size();
  }

  private @Nullable BigDecimal restart(NodeProcess server)
      throws IOException, InterruptedException {
    server.kill();
    return start(List.of(server));
  }

  private @Nullable BigDecimal start(List<NodeProcess> nodes)
      throws IOException, InterruptedException {
    long began = System.nanoTime();
    waiter.start(nodes);
    return secondsSince(began);
  }

  private static @Nullable BigDecimal secondsSince(long nanos) {
    return Figures.round((System.nanoTime() - nanos) / 1e9, 1);
  }
}
