package throng.kafka;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.client.wire.Origin;

/**
 * Reads its share of a topic into a {@link Sink}. It belongs to the group only while it can reach
 * the cluster, so a member that is cut off leaves its partitions to the others. One thread calls
 * {@link #step} again and again.
 */
final class GroupMember implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);

  private static final Duration LAST_COMMIT = Duration.ofSeconds(10);
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final Duration TICK = Duration.ofMillis(100);

  /** After a stall, a feed takes a moment to learn the time again. */
  private static final long LEAVE_MILLIS = 1000;

  /** Kafka's shortest session. After so long a stall, other members may have read ahead. */
  private static final long STALL_MILLIS = 6000;

  private static final long LONE_GAP_MILLIS = 3000;

  private final Consumer<byte[], byte[]> consumer;
  private final String topic;
  private final Sink sink;
  private final Checkpoints checkpoints;
  private final Supplier<TopicWatch.Ends> ends;
  private final LongSupplier clock;
  private final Committer committer;
  private final Quarantine quarantine;
  private final BacklogSkipper backlogs;
  private final Bookmarks bookmarks;
  private final CatchUp catchUp = new CatchUp();
  private final CommitMarkers markers = new CommitMarkers();
  private final Inflow inflow = new Inflow();
  private final Map<TopicPartition, Partition> held = new HashMap<>();

  /** What it held when it left the group. Its lag is then of these. */
  private List<Partition> left = List.of();

  /** It is a transaction's marker if another soon follows, and else may have been a record. */
  private record LoneGap(int partition, long offset, long foundAt) {}

  private @Nullable LoneGap lone;
  private boolean member;

  /** Whether the group has said what this member holds, be that nothing. */
  private boolean assigned;

  private long joiningSince;
  private boolean retired;
  private boolean paused;
  private boolean hurried;
  private int partitionCount;
  private int remade;

  /** Whether the last record of any partition had a key. */
  private boolean keyed;

  private long outOfTouchSince = Long.MAX_VALUE;
  private long polledAt;
  private long tickedAt;
  private long skipped;
  private volatile Status status = new Status(0, 0, 0, false, 0, 0);

  /**
   * How many partitions are held, how far behind they are, and how many records were skipped.
   *
   * @param blocked whether the one that is furthest behind waits for a transaction to end
   * @param joiningMillis for how long it has waited to hear from the group what it holds
   */
  record Status(
      int partitions,
      long lagRecords,
      long lagMillis,
      boolean blocked,
      long skipped,
      long joiningMillis) {}

  /** The clock gives elapsed milliseconds. */
  GroupMember(
      Consumer<byte[], byte[]> consumer,
      LogProbe probe,
      String topic,
      Sink sink,
      Checkpoints checkpoints,
      Supplier<TopicWatch.Ends> ends,
      LongSupplier clock) {
    this.consumer = consumer;
    this.topic = topic;
    this.sink = sink;
    this.checkpoints = checkpoints;
    committer = new Committer(consumer, checkpoints);
    this.ends = ends;
    this.clock = clock;
    backlogs = new BacklogSkipper(consumer, probe, sink, clock, this::skipTo);
    bookmarks = new Bookmarks(consumer);
    quarantine = new Quarantine(consumer, probe, sink, held.values(), clock, this::skipTo);
  }

  /** Any thread may ask. */
  Status status() {
    return status;
  }

  /** Returns false if it could not even poll, so that the caller should wait. */
  boolean step() {
    OptionalLong oldest = sink.oldestUsefulMillis();
    long now = clock.getAsLong();
    outOfTouchSince = oldest.isPresent() ? Long.MAX_VALUE : Math.min(outOfTouchSince, now);
    if (oldest.isPresent() && !member && !retired) {
      join(now);
    } else if (outOfTouchSince < now - LEAVE_MILLIS) {
      leave();
    }
    if (member) {
      boolean waits = catchUp.waits(sink.isTooFast(), status, sink.epochMillis(), now);
      poll(
          oldest.isPresent() && !waits && sink.hasRoom() && checkpoints.hasRoom(),
          oldest.orElse(Long.MIN_VALUE));
    }
    if (clock.getAsLong() - tickedAt >= TICK.toMillis()) {
      tick(now);
      tickedAt = clock.getAsLong();
    }
    return member;
  }

  /** Gives a turn to one that sends the held partitions' past again. */
  void lend(Rereader rereader) {
    hurried = rereader.step(held.values(), status.lagMillis());
  }

  private void join(long now) {
    checkpoints.clear();
    left = List.of();
    consumer.subscribe(List.of(topic), this);
    member = true;
    assigned = false;
    joiningSince = now;
    committer.onJoin();
    polledAt = now;
  }

  /** Hands its partitions over at once, for good. */
  void retire() {
    retired = true;
    leave();
  }

  /**
   * After it has retired, commits what has had its verdict since. Kafka takes that only while the
   * group is empty; otherwise another member has read those records again.
   */
  void commitLast() {
    try {
      consumer.commitSync(checkpoints.safe(), LAST_COMMIT);
    } catch (KafkaException e) {
      LOG.info("the last offsets were not committed: {}", e.getMessage());
    }
  }

  private void leave() {
    if (member) {
      member = false;
      left = List.copyOf(held.values());
      declareLoneGap();
      consumer.unsubscribe();
      held.clear();
      declare();
    }
  }

  private void poll(boolean wanted, long oldestMillis) {
    boolean found = findPositions();
    // Polling must go on while nothing is wanted, or the group would drop this member.
    if (!wanted) {
      consumer.pause(held.keySet());
    } else if (paused || found) {
      consumer.resume(readable().keySet());
    }
    paused = !wanted;
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(hurried ? Duration.ZERO : wanted ? TICK : PAUSE);
    } catch (RuntimeException e) {
      if (!LogProbe.mayBeDamage(e)) {
        throw e;
      }
      long began = clock.getAsLong();
      // The damage may be in a record that an earlier member has read.
      if (!bookmarks.close(readable().values())) {
        quarantine.onFailure(e);
      }
      polledAt += clock.getAsLong() - began;
      return;
    }
    long now = clock.getAsLong();
    if (now - polledAt > STALL_MILLIS) {
      leave();
      return;
    }
    polledAt = now;
    for (TopicPartition id : Sets.union(records.partitions(), records.nextOffsets().keySet())) {
      List<ConsumerRecord<byte[], byte[]>> given = records.records(id);
      // An older interceptor leaves the next offsets out.
      OffsetAndMetadata told = records.nextOffsets().get(id);
      long next = told == null ? Iterables.getLast(given).offset() + 1 : told.offset();
      if (Bookmarks.isAnotherLog(partition(id), given)) {
        LOG.warn("{} has lost records that were read, so it is read again", id);
        startOver(id);
      } else {
        take(partition(id), Bookmarks.passOver(partition(id), given), next, oldestMillis);
      }
    }
  }

  private void take(
      Partition partition,
      List<ConsumerRecord<byte[], byte[]>> given,
      long next,
      long oldestMillis) {
    if (!given.isEmpty()) {
      long end = ends.get().offsets().getOrDefault(partition.id, 0L);
      read(partition, quarantine.screen(partition, given, next, end), oldestMillis);
    }
    if (quarantine.holds(partition)) {
      advance(partition, partition.position);
      return;
    }
    if (next < partition.position) {
      // The fetch ended with a batch whose offset is too low.
      consumer.seek(partition.id, partition.position);
    }
    advance(partition, Math.max(next, partition.position));
  }

  /**
   * Returns whether it found a new one. No partition is read before its position is known, since
   * its first record's offset may be false.
   */
  private boolean findPositions() {
    Map<TopicPartition, Partition> found = new HashMap<>();
    for (Partition partition : held.values()) {
      try {
        if (partition.position == Partition.UNKNOWN) {
          partition.position = consumer.position(partition.id, Duration.ZERO);
          found.put(partition.id, partition);
        }
      } catch (RetriableException e) {
        // The consumer has yet to fetch the group's offsets, and the next step asks again.
      }
    }
    if (!found.isEmpty()) {
      bookmarks.open(found);
    }
    return !found.isEmpty();
  }

  private void read(
      Partition partition, List<ConsumerRecord<byte[], byte[]>> records, long oldestMillis) {
    sink.turnTo(partition.id.partition());
    sink.expect(records);
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long expected = partition.position;
      partition.position = record.offset() + 1;
      if (isTombstone(record)) {
        if (record.timestamp() >= oldestMillis) {
          declareGap(partition, expected, record.offset());
        }
        continue;
      }
      keyed = record.key() != null;
      partition.keyed = keyed;
      long time = sink.send(checkpoints.nextRow(), record);
      time = time == Sink.NO_TIME ? record.timestamp() : time;
      if (time >= oldestMillis) {
        partition.backlog.useful();
        declareGap(partition, expected, record.offset());
      } else {
        partition.backlog.useless(time, record.timestamp());
      }
    }
    if (!records.isEmpty()) {
      partition.bookmark = Bookmarks.of(Iterables.getLast(records));
    }
    if (partition.backlog.isFound() && !partition.backlog.isMixedAt(partition.position)) {
      // The next tick searches all such partitions in one call.
      consumer.pause(List.of(partition.id));
    }
  }

  /** It deletes its key from a compacted topic, and was never a report. */
  static boolean isTombstone(ConsumerRecord<?, ?> record) {
    return record.value() == null && record.key() != null;
  }

  /**
   * Offsets are committed with no leader epoch. One of a topic that was then made again would have
   * every later member ignore the new topic's leaders, whose epochs start from 0.
   */
  private void advance(Partition partition, long offset) {
    partition.position = offset;
    checkpoints.reached(partition.id, new OffsetAndMetadata(offset, partition.bookmark));
  }

  private void tick(long now) {
    TopicWatch.Ends known = ends.get();
    if (known.remade() != remade) {
      remade = known.remade();
      checkpoints.clear();
      List.copyOf(held.keySet()).forEach(this::startOver);
    }
    if (known.offsets().size() != partitionCount) {
      declare();
    }
    if (lone != null && now - lone.foundAt >= LONE_GAP_MILLIS) {
      declareLoneGap();
    }
    inflow.follow(known);
    sink.inflow(inflow.aSecond(held.keySet()), inflow.aSecond());
    sink.oldestUsefulMillis().ifPresent(oldest -> backlogs.skip(readable(), oldest, known));
    if (!paused) {
      quarantine.checkForStuck();
    }
    quarantine.search();
    committer.commit(now, member, held.keySet());
    long lagRecords = 0;
    long lagMillis = 0;
    boolean blocked = false;
    for (Partition partition : member ? held.values() : left) {
      partition.follow(known);
      lagRecords += partition.lagRecords();
      blocked = partition.lagMillis(now) > lagMillis ? partition.blocked : blocked;
      lagMillis = Math.max(lagMillis, partition.lagMillis(now));
    }
    for (Partition partition : held.values()) {
      // Kafka's producers send records with no key to one partition after another, by chance.
      boolean scattered = !Objects.requireNonNullElse(partition.keyed, keyed);
      sink.describe(partition.id.partition(), partition.behind(now), scattered);
      if (partition.readableEnd > 0) {
        sink.noteUsed(partition.id.partition());
      }
    }
    status =
        new Status(
            held.size(),
            lagRecords,
            lagMillis,
            blocked,
            skipped,
            member && !assigned ? now - joiningSince : 0);
  }

  private void startOver(TopicPartition id) {
    consumer.seekToBeginning(List.of(id));
    onPartitionsAssigned(List.of(id));
  }

  private void skipTo(Partition partition, long offset) {
    consumer.seek(partition.id, offset);
    partition.bookmark = "";
    sink.turnTo(partition.id.partition());
    sink.skipped(offset - partition.position);
    skipped += offset - partition.position;
    advance(partition, offset);
  }

  /**
   * Kafka's consumer drops the records that a batch's false offset hides, and leaves a gap of as
   * many offsets. Nothing tells that from an aborted transaction, or from compaction.
   */
  private void declareGap(Partition partition, long from, long to) {
    boolean first = !markers.areComing() && lone == null;
    if (!markers.explain(Math.max(0, to - from))) {
      sink.gap(partition.id.partition(), from, to);
    } else if (to > from) {
      lone = first ? new LoneGap(partition.id.partition(), from, clock.getAsLong()) : null;
    }
  }

  private void declareLoneGap() {
    if (lone != null) {
      sink.gap(lone.partition, lone.offset, lone.offset + 1);
      lone = null;
    }
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    partitions.forEach(id -> held.put(id, new Partition(id)));
    // They are read from the group's offsets now, and may be of a new topic with the same name.
    checkpoints.forget(partitions);
    assigned = true;
    if (!partitions.isEmpty()) {
      catchUp.onAssigned(clock.getAsLong());
    }
    consumer.pause(partitions);
    declare();
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    declareLoneGap();
    partitions.forEach(held::remove);
    if (assigned && held.isEmpty()) {
      assigned = false;
      joiningSince = clock.getAsLong();
    }
    declare();
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    checkpoints.clear();
    onPartitionsRevoked(partitions);
  }

  private void declare() {
    Set<Integer> indexes =
        held.keySet().stream().map(TopicPartition::partition).collect(Collectors.toSet());
    int highest = indexes.stream().max(Integer::compare).orElse(0);
    partitionCount = Math.max(highest + 1, ends.get().offsets().size());
    Preconditions.checkArgument(
        partitionCount <= Origin.MAX_PARTS,
        "the topic has %s partitions, and a source may have %s",
        partitionCount,
        Origin.MAX_PARTS);
    sink.hold(indexes, partitionCount);
  }

  private Map<TopicPartition, Partition> readable() {
    return Maps.filterValues(held, quarantine::mayRead);
  }

  private Partition partition(TopicPartition id) {
    return Objects.requireNonNull(held.get(id));
  }
}
