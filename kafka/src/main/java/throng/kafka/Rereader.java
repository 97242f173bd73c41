package throng.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Account.Reread;
import throng.client.wire.Account.Span;

/**
 * Sends the last carry of a member's partitions again, after the proxies have lost their tables. It
 * has a consumer of its own, and takes only the room that live records leave. The member's thread
 * calls {@link #step}.
 */
final class Rereader {
  private static final Logger LOG = LoggerFactory.getLogger(Rereader.class);

  private static final Duration SEARCH = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(5);

  /** Live records wait for so long at most. */
  private static final long TURN_MILLIS = 50;

  /** It waits while the member is further behind. */
  private static final long LIVE_LAG_MILLIS = 2500;

  /** Records come out of order, so it starts with some that are too old. */
  private static final long LEAD_MILLIS = 60_000;

  /** A partition is read at most so often for one loss. */
  private static final int MAX_TRIES = 3;

  /** A reading is whole with one unreadable record in so many. */
  private static final int BAD_ONE_IN = 100;

  /** Where the records go. */
  interface Target {
    /** As {@link throng.client.FeedParts#lostTables}. */
    long lostTables();

    /** Says which partition the next records are of. */
    void turnToPastOf(int partition);

    /**
     * Sends a record unless its report is older than a time, and gives its report's time. One that
     * is no report, or is from the future, gives {@link Sink#NO_TIME}.
     *
     * @param row numbers it, if it is sent
     */
    long resend(LongSupplier row, ConsumerRecord<byte[], byte[]> record, long oldestMillis);

    /** Says that the record last given could never count, so that its phone is missing again. */
    void markLast();

    /** As {@link Sink#expect}. */
    void expect(List<ConsumerRecord<byte[], byte[]>> records);

    void noteReread(int partition, @Nullable Reread whole);
  }

  private enum Stage {
    UNPLACED,
    READING,
    SENT,
    OVER
  }

  /** One try at one partition. */
  private static final class Reading {
    final Partition partition;
    final int tries;
    Stage stage = Stage.UNPLACED;
    long endOffset;
    long firstRow;
    long lastRow;
    long fromMillis = Sink.NO_TIME;
    long newestMillis = Sink.NO_TIME;
    long pauseMillis;
    long rows;
    long bad;

    Reading(Partition partition, int tries) {
      this.partition = partition;
      this.tries = tries;
    }

    void add(long timeMillis, long oldestMillis) {
      if (timeMillis == Sink.NO_TIME) {
        bad++;
        return;
      }
      if (newestMillis == Sink.NO_TIME) {
        fromMillis = timeMillis;
      } else if (timeMillis >= oldestMillis) {
        pauseMillis = Math.max(pauseMillis, timeMillis - Math.max(newestMillis, fromMillis));
      }
      newestMillis = Math.max(newestMillis, timeMillis);
      if (timeMillis >= oldestMillis) {
        rows++;
      } else {
        fromMillis = Math.max(fromMillis, timeMillis);
      }
    }
  }

  private final Consumer<byte[], byte[]> consumer;
  private final Sink sink;
  private final Target target;
  private final Checkpoints checkpoints;
  private final LongSupplier clock;
  private final Map<TopicPartition, Reading> readings = new HashMap<>();
  private long loss;

  /** The clock gives elapsed milliseconds. */
  Rereader(
      Consumer<byte[], byte[]> consumer,
      Sink sink,
      Target target,
      Checkpoints checkpoints,
      LongSupplier clock) {
    this.consumer = consumer;
    this.sink = sink;
    this.target = target;
    this.checkpoints = checkpoints;
    this.clock = clock;
  }

  /** Takes the partitions that the member holds, and says whether there is more to read at once. */
  boolean step(Collection<Partition> held, long lagMillis) {
    follow(Set.copyOf(held));
    in(Stage.SENT).forEach(this::settle);
    OptionalLong useful = sink.oldestUsefulMillis();
    if (useful.isEmpty() || lagMillis > LIVE_LAG_MILLIS) {
      return false;
    }
    // A report that would run out on its way would be late, and so make its phone missing.
    long oldest = useful.getAsLong() + sink.epochMillis();
    try {
      place(oldest);
      long began = clock.getAsLong();
      while (!in(Stage.READING).isEmpty() && hasRoom()) {
        if (!read(oldest) || clock.getAsLong() - began >= TURN_MILLIS) {
          return true;
        }
      }
    } catch (RetriableException e) {
      // The next step asks again.
    } catch (KafkaException e) {
      LOG.warn("the last carry can't be read again: {}", KafkaErrors.describe(e));
      in(Stage.UNPLACED).forEach(each -> each.stage = Stage.OVER);
      in(Stage.READING).forEach(each -> each.stage = Stage.OVER);
      assign();
    }
    return false;
  }

  private boolean hasRoom() {
    return sink.hasRoom() && !sink.isTooFast() && checkpoints.hasRoom();
  }

  private void follow(Set<Partition> held) {
    long now = target.lostTables();
    boolean changed = readings.values().removeIf(each -> !held.contains(each.partition));
    if (now != loss) {
      readings.keySet().forEach(id -> target.noteReread(id.partition(), null));
      readings.clear();
      loss = now;
      changed = true;
    }
    for (Partition partition : loss == 0 ? Set.<Partition>of() : held) {
      if (partition.position != Partition.UNKNOWN) {
        readings.computeIfAbsent(partition.id, id -> new Reading(partition, 1));
      }
    }
    if (changed) {
      assign();
    }
  }

  /** Finds where the new readings begin. They end where the member has got to. */
  private void place(long oldestMillis) {
    List<Reading> unplaced = in(Stage.UNPLACED);
    if (unplaced.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> times = new HashMap<>();
    unplaced.forEach(each -> times.put(each.partition.id, Math.max(0, oldestMillis - LEAD_MILLIS)));
    Map<TopicPartition, OffsetAndTimestamp> found = consumer.offsetsForTimes(times, SEARCH);
    Map<TopicPartition, Long> starts = new HashMap<>();
    for (Reading reading : unplaced) {
      OffsetAndTimestamp first = found.get(reading.partition.id);
      reading.endOffset = reading.partition.position;
      reading.firstRow = checkpoints.rows() + 1;
      reading.stage = Stage.OVER;
      if (first != null && first.offset() < reading.endOffset) {
        reading.stage = Stage.READING;
        starts.put(reading.partition.id, first.offset());
      }
    }
    assign();
    starts.forEach(consumer::seek);
  }

  /** Says whether any record came. */
  private boolean read(long oldestMillis) {
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
    for (TopicPartition id : records.partitions()) {
      Reading reading = Objects.requireNonNull(readings.get(id));
      target.turnToPastOf(id.partition());
      target.expect(records.records(id));
      for (ConsumerRecord<byte[], byte[]> record : records.records(id)) {
        if (record.offset() < reading.endOffset && !GroupMember.isTombstone(record)) {
          resend(reading, record, oldestMillis);
        }
      }
    }
    boolean ended = false;
    for (Reading reading : in(Stage.READING)) {
      if (consumer.position(reading.partition.id, SEARCH) >= reading.endOffset) {
        reading.stage = Stage.SENT;
        reading.lastRow = checkpoints.rows();
        ended = true;
      }
    }
    if (ended) {
      assign();
    }
    return !records.isEmpty();
  }

  /** The lost tables also had the marks of the last carry's late, future and invalid rows. */
  private void resend(Reading reading, ConsumerRecord<byte[], byte[]> record, long oldestMillis) {
    long time = target.resend(checkpoints::nextRow, record, oldestMillis);
    // A producer may stamp a record with its report's time, but those before it say when it came.
    long written = Math.max(record.timestamp(), reading.newestMillis);
    long useful = Math.min(oldestMillis, written - sink.usefulForMillis());
    if (written >= oldestMillis - sink.epochMillis() && (time == Sink.NO_TIME || time < useful)) {
      target.markLast();
    }
    reading.add(time, oldestMillis);
  }

  /** Once its rows have their verdicts, declares a reading, or tries again if any was lost. */
  private void settle(Reading reading) {
    if (!checkpoints.areAnswered(reading.lastRow)) {
      return;
    }
    reading.stage = Stage.OVER;
    TopicPartition id = reading.partition.id;
    if (checkpoints.lastLost() >= reading.firstRow) {
      if (reading.tries < MAX_TRIES) {
        readings.put(id, new Reading(reading.partition, reading.tries + 1));
      }
    } else if (reading.rows > BAD_ONE_IN * reading.bad) {
      Span times = new Span(reading.fromMillis, reading.newestMillis);
      target.noteReread(id.partition(), new Reread(loss, times, reading.rows, reading.pauseMillis));
    }
  }

  private void assign() {
    consumer.assign(in(Stage.READING).stream().map(each -> each.partition.id).toList());
  }

  private List<Reading> in(Stage stage) {
    return readings.values().stream().filter(each -> each.stage == stage).toList();
  }
}
