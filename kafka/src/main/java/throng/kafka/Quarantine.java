package throng.kafka;

import com.google.common.base.Splitter;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import throng.kafka.LogProbe.Reading;

/**
 * Pauses a partition that seems damaged while its next sound record is sought, so that the others
 * are read meanwhile. Damage shows as a poll that fails, as offsets that leap, or as a partition
 * that gives nothing.
 */
final class Quarantine {
  private static final Splitter WORDS = Splitter.onPattern("\\.? |=");
  private static final long STUCK_MILLIS = 5000;

  /** Transactions' markers and compaction leave such gaps too often for each to be checked. */
  static final int USUAL_GAP = 50;

  private final Consumer<byte[], byte[]> consumer;
  private final LogProbe probe;
  private final Sink sink;
  private final Collection<Partition> held;
  private final LongSupplier clock;
  private final ObjLongConsumer<Partition> skipTo;
  private final Map<Partition, Suspect> suspects = new LinkedHashMap<>();
  private final Map<Partition, Long> checkedPositions = new HashMap<>();
  private long checkedAt;
  private long restsUntil;

  private static final class Suspect {
    /** A record that claims this offset, or a higher one, is of the damaged batch. */
    final long falseOffset;

    final long position;
    final boolean paused;
    @Nullable DamageSearch search;

    Suspect(long position, long falseOffset, boolean paused) {
      this.position = position;
      this.paused = paused;
      this.falseOffset = falseOffset;
    }
  }

  /** It keeps {@code held} as a view of the member's partitions. */
  Quarantine(
      Consumer<byte[], byte[]> consumer,
      LogProbe probe,
      Sink sink,
      Collection<Partition> held,
      LongSupplier clock,
      ObjLongConsumer<Partition> skipTo) {
    this.consumer = consumer;
    this.probe = probe;
    this.sink = sink;
    this.held = held;
    this.clock = clock;
    this.skipTo = skipTo;
  }

  boolean holds(Partition partition) {
    Suspect suspect = suspects.get(partition);
    return suspect != null && suspect.paused;
  }

  boolean mayRead(Partition partition) {
    return partition.position != Partition.UNKNOWN && !holds(partition);
  }

  /**
   * Kafka's consumer fails every poll until it is moved past a damaged batch. Only the failure's
   * text may name the partition, so that just says where to look first. Any other failure is
   * thrown.
   */
  void onFailure(RuntimeException failure) {
    List<String> words = WORDS.splitToList(KafkaErrors.describe(failure));
    List<Partition> read =
        held.stream()
            .filter(this::mayRead)
            .sorted(Comparator.comparing(each -> !words.contains(each.id.toString())))
            .toList();
    // A poll that fails may drop sound records which it had gathered.
    read.forEach(each -> consumer.seek(each.id, each.position));
    if (held.stream().anyMatch(each -> holds(each) && words.contains(each.id.toString()))) {
      // That fetch was under way when its partition was paused.
      return;
    }
    admit(
        read.stream().filter(this::mayBeDamaged).findFirst().orElseThrow(() -> failure),
        Long.MAX_VALUE);
  }

  private boolean mayBeDamaged(Partition partition) {
    try {
      return partition.position < probe.end(partition.id)
          && probe.read(partition.id, partition.position, Long.MAX_VALUE) != Reading.SOUND;
    } catch (RetriableException e) {
      return true;
    }
  }

  /**
   * Gives a poll's records up to a batch whose offset is false, if there is one. No checksum covers
   * that offset, and Kafka's consumer drops all that follows with a lower one.
   *
   * @param next where the consumer would go on
   * @param knownEnd where the partition ended a moment ago
   */
  List<ConsumerRecord<byte[], byte[]>> screen(
      Partition partition, List<ConsumerRecord<byte[], byte[]>> records, long next, long knownEnd) {
    int leap = -1;
    long widest = USUAL_GAP;
    long expected = partition.position;
    for (int i = 0; i < records.size(); i++) {
      long offset = records.get(i).offset();
      if (offset - expected > widest) {
        widest = offset - expected;
        leap = i;
      }
      expected = offset + 1;
    }
    if (leap < 0) {
      return records;
    }
    long claimed = records.get(leap).offset();
    try {
      if (!isFalse(partition, claimed, next, knownEnd)) {
        return records;
      }
    } catch (RetriableException e) {
      // Nearly every gap is sound, so a slow broker is given the benefit of the doubt.
      return records;
    }
    admit(partition, claimed);
    return records.subList(0, leap);
  }

  private boolean isFalse(Partition partition, long claimed, long next, long knownEnd) {
    // Once retention has passed its position, the consumer goes where auto.offset.reset says.
    return isBeyondTheLog(partition, claimed, next, knownEnd)
        || (probe.firstRecord(partition.id, claimed - USUAL_GAP / 5).orElse(claimed) < claimed
            && partition.position >= probe.beginning(partition.id));
  }

  private boolean isBeyondTheLog(Partition partition, long claimed, long next, long knownEnd) {
    return claimed >= next || (claimed >= knownEnd && claimed >= probe.end(partition.id));
  }

  /**
   * A broker answers some damage with nothing, or with an error that the consumer only retries.
   * Whatever the cause, a partition that gives nothing is moved past what is too old to count.
   */
  void checkForStuck() {
    long now = clock.getAsLong();
    if (now - checkedAt < STUCK_MILLIS) {
      return;
    }
    checkedAt = now;
    checkedPositions.keySet().retainAll(held);
    for (Partition partition : held) {
      Long before = checkedPositions.put(partition, partition.position);
      if (before == null
          || before != partition.position
          || partition.blocked
          || partition.lagMillis(now) <= STUCK_MILLIS) {
        continue;
      }
      long expired = partition.expiredUpTo(now, sink);
      if (expired > partition.position) {
        skipTo.accept(partition, expired);
        release(partition);
      } else {
        // It is not paused, since its broker may only be down, and back at any moment.
        suspects.putIfAbsent(partition, new Suspect(partition.position, Long.MAX_VALUE, false));
      }
    }
  }

  /** Goes on with the searches for a moment. */
  void search() {
    suspects.keySet().retainAll(held);
    suspects
        .entrySet()
        .removeIf(
            each -> !each.getValue().paused && each.getValue().position != each.getKey().position);
    long began = clock.getAsLong();
    while (!suspects.isEmpty()
        && began >= restsUntil
        && clock.getAsLong() - began < LogProbe.TURN_MILLIS) {
      Map.Entry<Partition, Suspect> first = suspects.entrySet().iterator().next();
      Partition partition = first.getKey();
      Suspect suspect = first.getValue();
      try {
        step(partition, suspect).ifPresent(sound -> conclude(partition, suspect, sound));
      } catch (RetriableException e) {
        // Nothing is read while the probe waits, and the next suspect may have another broker.
        restsUntil = began + STUCK_MILLIS;
        suspects.remove(partition);
        suspects.put(partition, suspect);
      }
    }
  }

  private OptionalLong step(Partition partition, Suspect suspect) {
    if (suspect.search == null) {
      // A poll may have met damage in records that are newer than the known end.
      long end =
          suspect.paused
              ? Math.min(suspect.falseOffset, probe.end(partition.id))
              : partition.readableEnd;
      if (end <= partition.position) {
        return OptionalLong.of(partition.position);
      }
      suspect.search = new DamageSearch(partition.position, end);
    }
    return suspect.search.take(
        probe.read(partition.id, suspect.search.next(), suspect.falseOffset));
  }

  private void conclude(Partition partition, Suspect suspect, long sound) {
    suspect.search = null;
    if (sound > partition.position) {
      // A broker may pass over the rest of a damaged batch as if it were a gap.
      long next = probe.firstRecord(partition.id, sound).orElse(sound);
      next = next < probe.end(partition.id) ? next : sound;
      sink.damaged(partition.id.partition(), partition.position, next);
      skipTo.accept(partition, next);
    }
    release(partition);
  }

  private void admit(Partition partition, long falseOffset) {
    suspects.put(partition, new Suspect(partition.position, falseOffset, true));
    consumer.pause(List.of(partition.id));
    // Only a new position makes the consumer drop a fetch that it can't parse.
    consumer.seek(partition.id, partition.position + 1);
  }

  private void release(Partition partition) {
    suspects.remove(partition);
    consumer.seek(partition.id, partition.position);
    consumer.resume(List.of(partition.id));
  }
}
