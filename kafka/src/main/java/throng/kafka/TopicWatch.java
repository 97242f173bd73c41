package throng.kafka;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Asks Kafka each second where the topic's partitions end. A group's member learns that only from
 * its own fetches, so it can't tell a quiet topic from a dead broker, or its lag while it waits.
 */
final class TopicWatch implements Closeable {
  private static final String NOT_YET = "waiting for Kafka's first answer";

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final KafkaConsumer<byte[], byte[]> consumer;

  /** It also sees the records that an open transaction holds back. */
  private final KafkaConsumer<byte[], byte[]> uncommitted;

  private final Admin admin;
  private final String topic;
  private final Set<Uuid> ids = ConcurrentHashMap.newKeySet();
  private final String servers;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("watch-topic").build());
  private volatile Ends ends = new Ends(Map.of(), Map.of(), 0, 0);
  private volatile @Nullable String problem;
  private volatile @Nullable String refusal;
  private volatile @Nullable String clusterId;

  /** A consumer tells the cluster's id only to its plug-ins. */
  private final class ClusterListener extends ByteArrayDeserializer
      implements ClusterResourceListener {
    @Override
    public void onUpdate(ClusterResource cluster) {
      clusterId = cluster.clusterId();
    }
  }

  /**
   * The offsets after each partition's last readable record and its last of all, and when they were
   * asked.
   *
   * @param remade how often the topic has been seen to be deleted and made again
   */
  record Ends(
      Map<TopicPartition, Long> offsets,
      Map<TopicPartition, Long> written,
      long askedMillis,
      int remade) {}

  TopicWatch(TopicSettings settings, Admin admin, LongSupplier clock) throws IOException {
    this.admin = admin;
    topic = settings.topic();
    Map<String, Object> properties = settings.withoutGroup();
    properties.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-watch");
    servers = String.valueOf(properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG));
    problem = NOT_YET;
    consumer = settings.open(properties);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
    properties.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-all");
    uncommitted = settings.open(properties, new ClusterListener());
    thread.scheduleWithFixedDelay(() -> ask(clock.getAsLong()), 0, 1, TimeUnit.SECONDS);
  }

  /** It has no offsets until the topic is found. */
  Ends ends() {
    return ends;
  }

  /** Names the topic among those of all Kafka clusters, once it is {@link #found}. */
  String logName() {
    return clusterId + "/" + topic;
  }

  /** Why the last question failed, if it did. */
  Optional<String> problem() {
    return Optional.ofNullable(problem);
  }

  /**
   * Whether the topic has been found. Before that, a refusal is a mistake in the settings.
   *
   * @throws IllegalArgumentException if Kafka has no such topic, or refuses this client
   */
  boolean found() {
    boolean found = !ends.offsets.isEmpty();
    Preconditions.checkArgument(found || refusal == null, "%s", refusal);
    return found;
  }

  /** A consumer never tells a topic's id, and reads a new topic from the old one's position. */
  private void askForId() {
    admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .toCompletionStage()
        .thenAccept(
            all ->
                all.values().stream()
                    .map(TopicDescription::topicId)
                    .filter(id -> !Uuid.ZERO_UUID.equals(id))
                    .forEach(ids::add));
  }

  private void ask(long nowMillis) {
    askForId();
    try {
      // A consumer answers from its cache, which only its own calls to Kafka refresh.
      List<PartitionInfo> all = uncommitted.partitionsFor(topic, TIMEOUT);
      if (all.isEmpty()) {
        refuse("has no topic '" + topic + "'");
        return;
      }
      // A partition with no leader must not hide the others.
      Map<TopicPartition, Long> offsets = new HashMap<>();
      List<TopicPartition> led = new ArrayList<>();
      for (PartitionInfo info : all) {
        TopicPartition partition = new TopicPartition(topic, info.partition());
        offsets.put(partition, ends.offsets.getOrDefault(partition, 0L));
        if (info.leader() != null && !info.leader().isEmpty()) {
          led.add(partition);
        }
      }
      // In this order, only a transaction can put the first beyond the second.
      Map<TopicPartition, Long> written = uncommitted.endOffsets(led, TIMEOUT);
      offsets.putAll(consumer.endOffsets(led, TIMEOUT));
      ends =
          new Ends(
              Map.copyOf(offsets), Map.copyOf(written), nowMillis, Math.max(0, ids.size() - 1));
      problem = led.size() == all.size() ? null : "some of the topic's partitions have no leader";
    } catch (RetriableException | WakeupException e) {
      problem = silence();
    } catch (KafkaException e) {
      refuse("can't be used: " + KafkaErrors.describe(e));
    }
  }

  private String silence() {
    return "Kafka does not answer at %s; check the brokers, 'bootstrap.servers' and 'security.protocol'"
        .formatted(servers);
  }

  private void refuse(String why) {
    refusal = "Kafka at " + servers + " " + why;
    problem = refusal;
  }

  @Override
  public void close() {
    consumer.wakeup();
    uncommitted.wakeup();
    thread.execute(uncommitted::close);
    thread.execute(consumer::close);
    thread.shutdown();
  }
}
