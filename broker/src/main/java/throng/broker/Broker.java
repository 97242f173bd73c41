package throng.broker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import throng.cluster.JvmLauncher;
import throng.net.ReservedPorts;

/** A real Kafka broker on loopback, in a process that ends with this one. */
public final class Broker implements Closeable {
  private static final int PORTS = 4;

  private final Path folder;
  private final ReservedPorts ports = ReservedPorts.reserve(PORTS);
  private final int port;
  private final Admin admin;
  private Process process;

  /** What runs in the broker's process. */
  public static final class Main {
    private Main() {}

    public static void main(String[] args) {
      ProcessHandle.current()
          .parent()
          .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
      kafka.tools.StorageTool.execute(
          new String[] {
            "format", "--ignore-formatted", "-t", "dGhyb25nLXRlc3QtMDAwMQ", "-c", args[0]
          },
          System.out);
      kafka.Kafka.main(args);
    }
  }

  /**
   * Starts a broker.
   *
   * @param plainPort 0 for any
   * @param secure properties for TLS and SASL. If there are any, two more listeners use them.
   */
  public Broker(Path folder, int plainPort, String secure) throws IOException {
    this.folder = Files.createDirectories(folder);
    port = plainPort == 0 ? ports.first() : plainPort;
    String listeners =
        "PLAINTEXT://"
            + address()
            + (secure.isEmpty() ? "" : ",SSL://" + tlsAddress() + ",SASL_SSL://" + saslAddress());
    String controller = address(ports.first() + 1);
    Files.writeString(
        folder.resolve("server.properties"),
        """
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@%s
            controller.listener.names=CONTROLLER
            listeners=%s,CONTROLLER://%s
            listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SSL:SSL,SASL_SSL:SASL_SSL
            log.dirs=%s
            log.segment.bytes=4194304
            log.retention.ms=120000
            log.retention.check.interval.ms=5000
            log.segment.delete.delay.ms=1000
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            %s
            """
            .formatted(controller, listeners, controller, folder.resolve("data"), secure));
    process = launch();
    admin =
        Admin.create(Map.of("bootstrap.servers", address(), "default.api.timeout.ms", "180000"));
  }

  public ProcessHandle process() {
    return process.toHandle();
  }

  public String address() {
    return address(port);
  }

  private static String address(int port) {
    return "127.0.0.1:" + port;
  }

  String tlsAddress() {
    return address(ports.first() + 2);
  }

  String saslAddress() {
    return address(ports.first() + 3);
  }

  public Admin admin() {
    return admin;
  }

  void createTopic(String name, int partitions) {
    createTopic(name, partitions, Map.of());
  }

  void createTopic(String name, int partitions, Map<String, String> settings) {
    admin
        .createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(settings)))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  void growTopic(String name, int partitions) {
    admin
        .createPartitions(Map.of(name, NewPartitions.increaseTo(partitions)))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
  }

  KafkaProducer<byte[], byte[]> producer() {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            address(),
            // With more, a new partition's first batch can fall out of sequence, and block it.
            "max.in.flight.requests.per.connection",
            "1",
            // A broker that is killed for 50 s may take over the default minute to come back.
            "max.block.ms",
            "300000",
            "compression.type",
            "lz4",
            "linger.ms",
            "100",
            "batch.size",
            "65536",
            "metadata.max.age.ms",
            "500"),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  /** Kills it, and starts it again after some time. */
  void restart(Duration down) throws IOException, InterruptedException {
    process.destroyForcibly().waitFor();
    Thread.sleep(down.toMillis());
    process = launch();
  }

  private Process launch() throws IOException {
    return JvmLauncher.command(
            List.of(
                "-Xmx768m", "-XX:+UseParallelGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn"),
            Main.class,
            List.of(folder.resolve("server.properties").toString()))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
        .start();
  }

  @Override
  public void close() throws IOException {
    admin.close(Duration.ZERO);
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
