package throng.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import throng.client.Verdict;
import throng.client.input.ReportLayout.Choices;
import throng.client.input.RowParser;
import throng.cluster.LocalCluster;
import throng.cluster.folder.ClusterSpec;
import throng.kafka.KafkaFeed;
import throng.kafka.TopicSettings;
import throng.kafka.format.Format;
import throng.kafka.format.RecordParser;
import throng.model.ClockSource;
import throng.model.IdKind;
import throng.model.Parameters;
import throng.net.tls.Credentials;

/**
 * Readers between a real broker and a real cluster. The carry is so long that no verdict depends on
 * the machine's speed. {@link FaultRun} has the faults that must be timed.
 */
@Timeout(240)
class RealBrokerIT {
  private static final int PHONES = 1000;
  private static final int PARTITIONS = 4;

  @TempDir static Path home;
  private static Broker broker;
  private static LocalCluster cluster;
  private static int nextPhone;

  @BeforeAll
  static void start() throws Exception {
    Parameters parameters =
        Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL).withCarry(300_000);
    cluster =
        LocalCluster.create(
            home.resolve("c"),
            ClusterSpec.of(parameters).withNodes(3, 4, 1).withIds(IdKind.parse("number IT")));
    // Any certificate for 127.0.0.1 will do for the broker.
    broker =
        new Broker(
            home.resolve("broker"),
            0,
            tls(cluster.folder().node("gateway-1"))
                + """
                listener.name.ssl.ssl.client.auth=required
                sasl.enabled.mechanisms=SCRAM-SHA-512
                listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
                group.initial.rebalance.delay.ms=0
                log.retention.ms=-1
                """);
    cluster.tether();
    cluster.start(line -> {});
    ScramCredentialInfo scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    broker
        .admin()
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion("throng", scram, "secret")))
        .all()
        .get();
  }

  @AfterAll
  static void stop() throws IOException {
    broker.close();
    cluster.stop();
    cluster.close();
  }

  @Test
  void everyFormatIsCountedOverTlsOrSaslAndABadRecordCostsOneRow() throws Exception {
    List<Reader> readers = new ArrayList<>();
    for (Format.Kind format : Format.Kind.values()) {
      String topic = format.toString();
      broker.createTopic(topic, PARTITIONS);
      try (KafkaProducer<byte[], byte[]> producer = broker.producer()) {
        producer.send(new ProducerRecord<>(topic, 0, null, new byte[] {-1, -1}));
        producer.send(new ProducerRecord<>(topic, 1, null, null));
      }
      produce(topic, format, PHONES, 0);
      String access =
          format.needsSchema()
              ? sasl("secret")
              : "security.protocol=SSL\nbootstrap.servers="
                  + broker.tlsAddress()
                  + "\n"
                  + tls(cluster.feedFolder());
      readers.add(new Reader(topic, Encoder.properties(format, home) + access));
    }
    for (Reader reader : readers) {
      await(() -> reader.read.get() == PHONES + 2);
      reader.stop();
      assertThat(reader.verdicts.count(Verdict.INVALID)).isEqualTo(2);
      assertThat(reader.taken()).isEqualTo(PHONES);
      assertThat(committed(reader.topic)).isEqualTo(PHONES + 2);
    }
  }

  @Test
  void aWrongPasswordOrTopicIsNamed() throws Exception {
    assertThatThrownBy(new Reader("any", sasl("wrong")).running::get)
        .cause()
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("invalid credentials");
    assertThatThrownBy(new Reader("none", "").running::get)
        .hasMessageContaining("has no topic 'none'");
  }

  @Test
  void aBacklogIsSkippedAndASecondDeliveryIsDuplicate() throws Exception {
    broker.createTopic("old", PARTITIONS);
    produce("old", Format.Kind.JSON, 100_000, 3_600_000);
    produce("old", Format.Kind.JSON, PHONES, 0);

    Reader first = new Reader("old", "");
    await(() -> committed("old") == 100_000 + PHONES);
    Member page = first.page();
    assertThat(page.metrics())
        .containsEntry("throng_feed_lag_records", 0.0)
        .containsEntry("throng_feed_skipped_total", 100_000.0 - first.verdicts.count(Verdict.LATE));
    first.stop();
    assertThat(first.feed.skipped()).isGreaterThan(90_000);
    assertThat(first.taken()).isEqualTo(PHONES);

    Reader again = new Reader("old", "group.id=another");
    await(() -> again.verdicts.size() + again.feed.skipped() == 100_000 + PHONES);
    again.stop();
    assertThat(again.verdicts.count(Verdict.DUPLICATE)).isEqualTo(PHONES);
  }

  /** A bit flips in a batch's records, or in its length. */
  @Test
  void aDamagedBatchCostsNoOtherPartitionAndNothingThatFollows() throws Exception {
    broker.createTopic("damaged", PARTITIONS);
    produce("damaged", Format.Kind.JSON, PHONES, 0);
    produce("damaged", Format.Kind.JSON, 10 * PHONES, 0);
    produce("damaged", Format.Kind.JSON, PHONES, 0);
    flip("damaged", 0, 100, 0x80);
    flip("damaged", 1, 8, 0x80);

    Reader reader = new Reader("damaged", "");
    await(
        () -> reader.running.isDone() || reader.read.get() + reader.feed.skipped() == 12 * PHONES);
    reader.stop();

    assertThat(reader.phones)
        .containsAll(
            IntStream.range(nextPhone - PHONES, nextPhone).mapToObj(Encoder::name).toList());
    assertThat(reader.notes)
        .anyMatch(note -> note.matches("partition 0, offsets 0 to (1?\\d?|2[0-4])\\d .*"));
    assertThat(reader.notes).noneMatch(note -> note.matches("partition [23].*"));
    assertThat(committed("damaged")).isEqualTo(12 * PHONES);
  }

  @Test
  void aSlightlyFalseOffsetIsNamedAndATransactionsGapIsNoLoss() throws Exception {
    broker.createTopic("gaps", PARTITIONS);
    produce("gaps", Format.Kind.JSON, PHONES, 0);
    try (KafkaProducer<byte[], byte[]> producer = inATransaction("gaps")) {
      producer.send(new ProducerRecord<>("gaps", 1, null, new byte[1])).get();
      producer.abortTransaction();
    }
    produce("gaps", Format.Kind.JSON, PHONES, 0);
    flip("gaps", 0, Long.BYTES - 1, 4);

    Reader reader = new Reader("gaps", "");
    await(() -> reader.read.get() >= 2 * PHONES - 4);
    reader.stop();

    assertThat(reader.read).hasValue(2 * PHONES - 4);
    assertThat(reader.feed.skipped()).isZero();
    assertThat(reader.notes).anyMatch(note -> note.startsWith("partition 0, offsets 0 to 3 "));
  }

  @Test
  void tombstonesAreNoRowsAndListedPhonesAreExcluded() throws Exception {
    broker.createTopic("compacted", PARTITIONS);
    Path list =
        Files.write(
            home.resolve("opt-outs.txt"),
            List.of(Encoder.name(nextPhone), Encoder.name(nextPhone + 1), "# end"));
    produce("compacted", Format.Kind.JSON, PHONES, 0);
    try (KafkaProducer<byte[], byte[]> producer = broker.producer()) {
      for (byte key = 0; key < 50; key++) {
        producer.send(new ProducerRecord<>("compacted", new byte[] {key}, null));
      }
    }

    Reader reader = new Reader("compacted", "", list);
    await(() -> reader.verdicts.size() >= PHONES && committed("compacted") == PHONES + 50);
    reader.stop();

    assertThat(reader.verdicts).hasSize(PHONES);
    assertThat(reader.verdicts.count(Verdict.EXCLUDED)).isEqualTo(2);
    assertThat(reader.taken()).isEqualTo(PHONES - 2);
  }

  @Test
  void anOpenTransactionIsNamed() throws Exception {
    broker.createTopic("held", 1);
    try (KafkaProducer<byte[], byte[]> producer = inATransaction("t")) {
      producer.send(new ProducerRecord<>("held", new byte[1])).get();
      Reader reader = new Reader("held", "");
      await(() -> reader.notes.stream().anyMatch(note -> note.contains("open transaction")));
      Member page = reader.page();
      assertThat(page.metrics()).containsEntry("throng_feed_healthy", 0.0);

      producer.abortTransaction();
      await(
          () ->
              page.metric("throng_feed_healthy") == 1
                  && page.metric("throng_feed_lag_records") == 0);
      reader.stop();
      assertThat(reader.verdicts).isEmpty();
    }
  }

  private static void flip(String topic, int partition, int place, int bit) throws IOException {
    Path log = home.resolve("broker/data/%s-%d/%020d.log".formatted(topic, partition, 0));
    try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
      file.seek(place);
      int sound = file.read();
      file.seek(place);
      file.write(sound ^ bit);
    }
  }

  private static KafkaProducer<byte[], byte[]> inATransaction(String id) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "transactional.id",
            id,
            "transaction.timeout.ms",
            "600000");
    KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    producer.initTransactions();
    producer.beginTransaction();
    return producer;
  }

  private static void produce(String topic, Format.Kind format, int phones, long ageMillis)
      throws IOException {
    Encoder encoder = new Encoder(format);
    long time = System.currentTimeMillis() - ageMillis;
    try (KafkaProducer<byte[], byte[]> producer = broker.producer()) {
      for (int i = 0; i < phones; i++) {
        producer.send(
            new ProducerRecord<>(
                topic, i % PARTITIONS, time, null, encoder.encode(nextPhone++, time)));
      }
    }
  }

  private static long committed(String topic) throws Exception {
    return broker
        .admin()
        .listConsumerGroupOffsets(
            "throng-" + topic + "-" + Credentials.load(cluster.feedFolder()).authorityId())
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private static String tls(Path folder) {
    return "ssl.keystore.type=PEM\nssl.keystore.location=%s\nssl.truststore.type=PEM\nssl.truststore.location=%s\n"
        .formatted(folder.resolve("identity.pem"), folder.resolve("ca.pem"));
  }

  private static String sasl(String password) {
    return tls(cluster.feedFolder())
        + """
        bootstrap.servers=%s
        security.protocol=SASL_SSL
        sasl.mechanism=SCRAM-SHA-512
        sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="throng" password="%s";
        """
            .formatted(broker.saslAddress(), password);
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  private static final class Reader implements KafkaFeed.Listener {
    final String topic;
    final AtomicLong read = new AtomicLong();
    final Multiset<Verdict> verdicts = ConcurrentHashMultiset.create();
    final List<String> notes = new CopyOnWriteArrayList<>();
    final Set<String> phones = ConcurrentHashMap.newKeySet();
    final KafkaFeed feed;
    final FutureTask<Void> running;

    Reader(String topic, String properties, Path... optOuts) throws IOException {
      this.topic = topic;
      String text =
          "bootstrap.servers=" + broker.address() + "\ntopic=" + topic + "\n" + properties;
      TopicSettings settings =
          new TopicSettings(
              home.resolve(topic), new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
      RecordParser parser =
          new RecordParser(settings.format(), new Choices(Encoder.COLUMNS, null), null, note -> {});
      feed = new KafkaFeed(cluster.feedFolder(), settings, topic, parser, this, notes::add);
      for (Path list : optOuts) {
        feed.feed().optOut(list, notes::add);
      }
      running =
          new FutureTask<>(
              () -> {
                try (KafkaFeed open = feed) {
                  open.run();
                }
                return null;
              });
      new Thread(running).start();
    }

    Member page() throws IOException {
      return new Member(
          null, URI.create(feed.serve(HostAndPort.fromParts("127.0.0.1", 0))).getPort());
    }

    /** The reports that stand for their phones. */
    int taken() {
      return verdicts.count(Verdict.COUNTED) + verdicts.count(Verdict.SPARSE);
    }

    void stop() throws Exception {
      feed.stop();
      running.get();
    }

    @Override
    public void onRow(RowParser.Parsed row) {
      phones.add(row.phone());
      read.incrementAndGet();
    }

    @Override
    public void onVerdict(long row, long epoch, Verdict verdict, long sent, long answered) {
      verdicts.add(verdict);
    }
  }
}
