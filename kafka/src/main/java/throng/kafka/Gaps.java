package throng.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the records that a batch's false offset has hidden. Kafka's consumer drops them, and leaves
 * a gap of as many offsets. Only compaction and transactions leave gaps in a sound log, so each gap
 * is damage if the broker then says that its partition has neither.
 */
final class Gaps {
  private static final int MAX_WAITING = 10_000;
  private static final long ASK_MILLIS = 1000;

  /** What the brokers know of their logs. */
  interface Witness {
    /** The first offset of each of these partitions that is known to leave no gaps. */
    CompletableFuture<Map<TopicPartition, Long>> gaplessFrom(Set<TopicPartition> partitions);
  }

  /** One that is not {@code damaged} is where the consumer was reset. */
  record Gap(Partition partition, long from, long to, boolean damaged) {}

  private final Witness witness;
  private List<Gap> waiting = new ArrayList<>();
  private List<Gap> asked = List.of();
  private CompletableFuture<Map<TopicPartition, Long>> answer =
      CompletableFuture.completedFuture(Map.of());
  private long asksAt;

  Gaps(Witness witness) {
    this.witness = witness;
  }

  void add(Partition partition, long from, long to) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(new Gap(partition, from, to, true));
    }
  }

  /** Gives the gaps that have turned out to hold records. It waits for nothing. */
  void judge(long nowMillis, Consumer<Gap> lost) {
    if (!answer.isDone()) {
      return;
    }
    for (Gap gap : asked) {
      // Retention deletes what is before a log's first offset.
      long first = answer.join().getOrDefault(gap.partition.id, Long.MAX_VALUE);
      if (gap.to > first) {
        lost.accept(new Gap(gap.partition, Math.max(first, gap.from), gap.to, gap.from >= first));
      }
    }
    asked = List.of();
    if (!waiting.isEmpty() && nowMillis >= asksAt) {
      asked = waiting;
      waiting = new ArrayList<>();
      asksAt = nowMillis + ASK_MILLIS;
      answer =
          witness.gaplessFrom(
              asked.stream().map(gap -> gap.partition.id).collect(Collectors.toSet()));
    }
  }
}
