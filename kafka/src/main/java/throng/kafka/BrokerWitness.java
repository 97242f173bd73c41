package throng.kafka;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks whether a topic is compacted, and which of its partitions have had transactions. */
final class BrokerWitness implements Gaps.Witness {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerWitness.class);

  private final Admin admin;
  private final ConfigResource topic;

  BrokerWitness(Admin admin, String topic) {
    this.admin = admin;
    this.topic = new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  @Override
  public CompletableFuture<Map<TopicPartition, Long>> gaplessFrom(Set<TopicPartition> partitions) {
    return keepsEveryRecord()
        .thenCompose(keeps -> withoutTransactions(keeps ? partitions : Set.of()))
        .thenCompose(this::firstOffsets)
        .exceptionally(
            refusal -> {
              LOG.debug("the gaps in {} could not be checked", partitions, refusal);
              return Map.of();
            })
        .toCompletableFuture();
  }

  private CompletionStage<Boolean> keepsEveryRecord() {
    return admin
        .describeConfigs(List.of(topic))
        .all()
        .toCompletionStage()
        .thenApply(
            all ->
                all.values().stream()
                    .flatMap(config -> config.entries().stream())
                    .filter(entry -> entry.name().equals(TopicConfig.CLEANUP_POLICY_CONFIG))
                    .map(ConfigEntry::value)
                    .anyMatch(TopicConfig.CLEANUP_POLICY_DELETE::equals));
  }

  private CompletionStage<Set<TopicPartition>> withoutTransactions(Set<TopicPartition> partitions) {
    return admin
        .describeProducers(partitions)
        .all()
        .toCompletionStage()
        .thenApply(all -> Maps.filterValues(all, state -> !hasTransactions(state)).keySet());
  }

  /** A broker learns a producer's coordinator from the marker that ends a transaction. */
  private static boolean hasTransactions(PartitionProducerState state) {
    return state.activeProducers().stream()
        .anyMatch(
            producer ->
                producer.coordinatorEpoch().isPresent()
                    || producer.currentTransactionStartOffset().isPresent());
  }

  private CompletionStage<Map<TopicPartition, Long>> firstOffsets(Set<TopicPartition> partitions) {
    return admin
        .listOffsets(Maps.toMap(partitions, each -> OffsetSpec.earliest()))
        .all()
        .toCompletionStage()
        .thenApply(all -> Maps.transformValues(all, ListOffsetsResultInfo::offset));
  }
}
