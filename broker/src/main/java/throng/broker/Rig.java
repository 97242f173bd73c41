package throng.broker;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterSpec;
import throng.kafka.format.Format;
import throng.model.ClockSource;
import throng.model.Parameters;
import throng.net.ReservedPorts;

/** A cluster, a broker, and members that are real {@code throng feed --kafka} processes. */
final class Rig implements Closeable {
  static final int PARTITIONS = 64;

  final Path folder = Files.createTempDirectory("throng-kafka");
  final LocalCluster cluster;
  final Broker broker;

  private final Closer resources = Closer.create();
  private int members;

  Rig(int proxies) throws IOException {
    this(proxies, Parameters.DEFAULT_CARRY_MILLIS);
  }

  Rig(int proxies, long carryMillis) throws IOException {
    System.out.println("logs are in " + folder);
    broker = resources.register(new Broker(folder.resolve("broker"), 0, ""));
    Parameters parameters =
        Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL).withCarry(carryMillis);
    cluster =
        resources.register(
            LocalCluster.create(
                folder.resolve("cluster"), ClusterSpec.of(parameters).withNodes(proxies, 4, 1)));
    cluster.tether();
    cluster.start(line -> {});
    resources.register(cluster::stop);
  }

  /** Starts a member, under a command such as {@code taskset} if one is given. */
  Member startMember(String topic, Format.Kind format, String... under) throws IOException {
    String name = "member" + ++members;
    Path file =
        Files.writeString(
            folder.resolve(name + ".properties"),
            "bootstrap.servers=%s\ntopic=%s\n%s"
                .formatted(broker.address(), topic, Encoder.properties(format, folder)));
    int port = port();
    ProcessBuilder feed = command("feed", "--kafka", file.toString(), "--listen", "" + port);
    Encoder.COLUMNS.forEach(
        (field, column) -> feed.command().add("--column=" + field + "=" + column));
    feed.command().addAll(0, List.of(under));
    return resources.register(
        new Member(feed.redirectOutput(folder.resolve(name + ".log").toFile()).start(), port));
  }

  /** A port that is kept free until the rig is closed. */
  int port() throws IOException {
    ReservedPorts reserved = ReservedPorts.reserve(1);
    resources.register(reserved::close);
    return reserved.first();
  }

  ProcessBuilder command(String... args) {
    List<String> words = new ArrayList<>(List.of(System.getProperty("throng.command")));
    words.addAll(List.of(args));
    words.add("--dir=" + cluster.folder().path());
    return new ProcessBuilder(words).redirectErrorStream(true);
  }

  static void run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(command.command() + " failed: " + output);
    }
  }

  /** Stops everything, and keeps the logs. */
  @Override
  public void close() throws IOException {
    resources.close();
    MoreFiles.deleteRecursively(folder.resolve("broker/data"));
  }
}
