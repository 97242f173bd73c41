package throng.kafka;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Commits a member's safe offsets, one call at a time. */
final class Committer {
  private static final long COMMIT_MILLIS = 500;

  /** A partition's last member may have committed an older offset since. */
  private static final long RECOMMIT_MILLIS = 5000;

  private final Consumer<?, ?> consumer;
  private final Checkpoints checkpoints;
  private long committedAt;
  private boolean committing;
  private Map<TopicPartition, OffsetAndMetadata> committed = Map.of();

  Committer(Consumer<?, ?> consumer, Checkpoints checkpoints) {
    this.consumer = consumer;
    this.checkpoints = checkpoints;
  }

  void onJoin() {
    committing = false;
  }

  /**
   * A commit that fails, as during a rebalance, is made good by the next. Partitions that were
   * handed over are committed too, as their verdicts come. In a rolling deploy no member keeps a
   * partition for long, and its offset would otherwise fall behind the carry.
   */
  void commit(long now, boolean member, Set<TopicPartition> held) {
    Map<TopicPartition, OffsetAndMetadata> safe = checkpoints.safe();
    long interval = safe.equals(committed) ? RECOMMIT_MILLIS : COMMIT_MILLIS;
    if (member && !committing && !safe.isEmpty() && now - committedAt >= interval) {
      committing = true;
      committedAt = now;
      consumer.commitAsync(
          safe,
          (offsets, failure) -> {
            committing = false;
            committed = failure == null ? safe : Map.of();
            Maps.filterKeys(committed, id -> !held.contains(id)).forEach(checkpoints::drop);
          });
    }
  }
}
