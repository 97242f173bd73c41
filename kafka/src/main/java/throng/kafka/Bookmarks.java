package throng.kafka;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Tells whether a partition is still the log that its committed offset is of. A broker may have
 * lost its tail, and given the same offsets to new records. So each commit names the last record
 * that was read, and the next reader starts with that one.
 */
final class Bookmarks {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Consumer<byte[], byte[]> consumer;

  Bookmarks(Consumer<byte[], byte[]> consumer) {
    this.consumer = consumer;
  }

  static String of(ConsumerRecord<?, ?> record) {
    return record.timestamp() + "@" + record.offset();
  }

  /** Moves partitions whose positions have just been found back to their bookmarks. */
  void open(Map<TopicPartition, Partition> found) {
    try {
      Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(found.keySet(), TIMEOUT);
      Map<TopicPartition, Long> marked = new HashMap<>();
      for (Partition partition : found.values()) {
        OffsetAndMetadata commit = commits.get(partition.id);
        if (commit != null && commit.offset() == partition.position) {
          partition.bookmark = commit.metadata();
        }
        Long offset = Longs.tryParse(partition.bookmark.replaceFirst("^[^@]*@?", ""));
        if (offset != null) {
          marked.put(partition.id, offset);
        }
      }
      Map<TopicPartition, Long> firsts = consumer.beginningOffsets(marked.keySet(), TIMEOUT);
      for (Partition partition : found.values()) {
        long offset = marked.getOrDefault(partition.id, -1L);
        if (offset >= firsts.getOrDefault(partition.id, 0L)) {
          consumer.seek(partition.id, offset);
          partition.atBookmark = true;
        }
      }
    } catch (RetriableException e) {
      // Nearly every log is sound, so a slow broker is given the benefit of the doubt.
    }
  }

  /** Takes a poll's records, and says whether they show that the log has changed. */
  static boolean isAnotherLog(Partition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    return partition.atBookmark
        && !records.isEmpty()
        && records.get(0).offset() < partition.position
        && !of(records.get(0)).equals(partition.bookmark);
  }

  /** Gives a poll's records, but for the bookmark's own. */
  static List<ConsumerRecord<byte[], byte[]>> passOver(
      Partition partition, List<ConsumerRecord<byte[], byte[]>> records) {
    if (!partition.atBookmark) {
      return records;
    }
    partition.atBookmark = false;
    return records.stream().filter(each -> each.offset() >= partition.position).toList();
  }

  /** Gives up the bookmarks that are yet to be read, and says whether there were any. */
  boolean close(Iterable<Partition> held) {
    boolean any = false;
    for (Partition partition : held) {
      any |= partition.atBookmark;
      partition.atBookmark = false;
    }
    if (any) {
      held.forEach(each -> consumer.seek(each.id, each.position));
    }
    return any;
  }
}
