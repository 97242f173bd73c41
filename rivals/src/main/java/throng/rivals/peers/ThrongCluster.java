package throng.rivals.peers;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import throng.bench.history.ClusterWaiter;
import throng.bench.history.Disks;
import throng.bench.history.Loader;
import throng.bench.servers.ScratchCluster;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.partner.GatewayClient;
import throng.model.Json;
import throng.model.Partitions;
import throng.model.Placement;
import throng.model.Role;
import throng.net.node.ClientEndpoint;

/**
 * Storage servers and a gateway that hold the workload's hours compacted, and one more as the
 * newest.
 */
final class ThrongCluster implements Closeable {
  private static final int PROXIES = 3;

  private final Workload workload;
  private final ScratchCluster scratch;
  private final LocalCluster cluster;
  private final ClusterWaiter waiter;

  ThrongCluster(Workload workload, int storage, Consumer<String> progress) throws IOException {
    this.workload = workload;
    scratch =
        new ScratchCluster(
            ClusterSpec.of(workload.parameters).withNodes(PROXIES, storage, 1), progress);
    cluster = scratch.cluster();
    waiter = new ClusterWaiter(cluster, progress);
  }

  void load() throws IOException, InterruptedException {
    Disks disks = new Disks(cluster.nodes(Role.STORAGE));
    waiter.start(cluster.nodes(Role.STORAGE));
    try (ClientEndpoint proxy = ClientEndpoint.open(cluster.nodes(Role.PROXY).get(0).folder())) {
      Loader loader = new Loader(proxy, workload.hour);
      for (int hour = 0; hour <= workload.hours; hour++) {
        loader.publish(start(hour), start(hour + 1));
        waiter.awaitRoom(disks);
      }
    }
    long segments = (long) workload.hours * Partitions.COUNT * Placement.COPIES;
    waiter.await("compaction", () -> disks.count(".segment") >= segments);
    waiter.start(cluster.nodes(Role.GATEWAY));
  }

  /** Takes whether its answers have estimates too, which no other database gives. */
  Contender newest(boolean estimates) throws IOException {
    return new AboutHours(
        estimates ? "Throng, newest hour, with estimates" : "Throng, newest hour",
        cluster.partner(),
        workload.hours,
        estimates);
  }

  Contender compacted() throws IOException {
    return new AboutHours("Throng, compacted", cluster.partner(), 0, false);
  }

  private long start(int hour) {
    return workload.firstEpoch + (long) hour * workload.epochs;
  }

  @Override
  public void close() throws IOException {
    scratch.close();
  }

  private final class AboutHours implements Contender {
    private final String name;
    private final GatewayClient gateway;
    private final int firstHour;
    private final boolean estimates;

    AboutHours(String name, GatewayClient gateway, int firstHour, boolean estimates) {
      this.estimates = estimates;
      this.name = name;
      this.gateway = gateway;
      this.firstHour = firstHour;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public boolean answers(QuestionKind kind) {
      return !kind.predicted() || firstHour > 0;
    }

    @Override
    public List<ProcessHandle> servers() {
      return cluster.nodes().stream().map(NodeProcess::handle).flatMap(Optional::stream).toList();
    }

    /** A JVM spends more on compiling than on counting for its first thousands of counts. */
    @Override
    public Duration warmUp() {
      return Duration.ofSeconds(25);
    }

    @Override
    public boolean countsRest() {
      return true;
    }

    @Override
    public double[] ask(PeerQuestion question) throws IOException {
      ObjectNode body =
          Json.MAPPER.createObjectNode().set("area", workload.geoJson(question.box()));
      body.put("estimate", estimates);
      if (question.kind().predicted()) {
        body.put("from", "now").put("to", "+15m");
        return new double[] {gateway.count(body).at("/people/max").asDouble(Double.NaN)};
      }
      body.put("from", time(question, question.first()))
          .put("to", time(question, question.end()))
          .put("step", "10s")
          .put("columns", true);
      return gateway
          .count(body)
          .at("/columns/count")
          .valueStream()
          .mapToDouble(count -> count.asDouble(Double.NaN))
          .toArray();
    }

    private String time(PeerQuestion question, int epoch) {
      return Instant.ofEpochMilli(
              workload.frame.epochs().startMillis(start(firstHour + question.hour()) + epoch))
          .toString();
    }
  }
}
