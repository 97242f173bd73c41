package throng.kafka;

import com.google.common.util.concurrent.RateLimiter;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import throng.client.Feed;
import throng.client.FeedParts;
import throng.client.Remains;
import throng.client.Report;
import throng.client.Verdict;
import throng.client.input.RowParser;
import throng.client.wire.Account.Reread;
import throng.kafka.format.RecordParser;
import throng.model.Epochs;

/** Turns records into a feed's reports, and declares those that are none. */
final class FeedSink implements Sink, Rereader.Target {
  private static final int MAX_NOTES_AT_ONCE = 20;
  static final double LATER_NOTES_A_SECOND = 0.1;

  /** A sound topic with transactions may have gaps all day. */
  private static final double LATER_GAPS_A_SECOND = 1.0 / 600;

  private final Feed feed;
  private final FeedParts parts;
  private final RecordParser parser;
  private final ToLongFunction<String> phoneId;
  private final KafkaFeed.Listener listener;
  private final Consumer<String> notes;
  private final RateLimiter laterNotes = RateLimiter.create(LATER_NOTES_A_SECOND);
  private final RateLimiter laterGaps = RateLimiter.create(LATER_GAPS_A_SECOND);
  private List<ConsumerRecord<byte[], byte[]>> expected = List.of();
  private List<RowParser.Parsed> rows = List.of();
  private int next;
  private long flawed;
  private long gaps;
  private long futureMillis;

  FeedSink(Feed feed, RecordParser parser, KafkaFeed.Listener listener, Consumer<String> notes) {
    this.feed = feed;
    this.parser = parser;
    this.listener = listener;
    this.notes = notes;
    parts = feed.parts();
    phoneId = feed::parsePhone;
  }

  @Override
  public OptionalLong oldestUsefulMillis() {
    return parts.oldestUsefulMillis();
  }

  @Override
  public long usefulForMillis() {
    return Math.max(0, feed.rules().carryMillis() - feed.parameters().epochMillis() / 2);
  }

  @Override
  public boolean hasRoom() {
    return feed.hasRoom();
  }

  @Override
  public boolean isTooFast() {
    return parts.isTooFast();
  }

  @Override
  public void inflow(double held, double all) {
    parts.inflow(held, all);
  }

  @Override
  public long epochMillis() {
    return feed.parameters().epochMillis();
  }

  @Override
  public void hold(Set<Integer> partitions, int count) {
    parts.hold(partitions, count);
  }

  @Override
  public void describe(int partition, boolean behind, boolean scattered) {
    parts.describe(partition, behind, scattered);
  }

  @Override
  public void noteUsed(int partition) {
    parts.noteUsed(partition);
  }

  @Override
  public void turnTo(int partition) {
    parts.turnTo(partition);
  }

  @Override
  public void expect(List<ConsumerRecord<byte[], byte[]>> records) {
    expected = records;
    rows = parser.parse(records, phoneId);
    next = 0;
  }

  @SuppressWarnings("ReferenceEquality") // Even offsets may repeat.
  private RowParser.Parsed parsed(ConsumerRecord<byte[], byte[]> record) {
    while (expected.get(next) != record) {
      next++;
    }
    return rows.get(next++);
  }

  @Override
  public long send(long row, ConsumerRecord<byte[], byte[]> record) {
    RowParser.Parsed parsed = parsed(record);
    listener.onRow(parsed);
    if (!(parsed instanceof RowParser.Valid valid)) {
      RowParser.Invalid invalid = (RowParser.Invalid) parsed;
      feed.noteInvalid(invalid.remains());
      noteFlaw(record, "is invalid: ", invalid.cause());
      long now = System.currentTimeMillis();
      listener.onVerdict(row, Epochs.NONE, Verdict.INVALID, now, now);
      return NO_TIME;
    }
    Report report = valid.report();
    if (!feed.serves(report.lat(), report.lon())) {
      if (feed.serves(report.lon(), report.lat())) {
        noteFlaw(record, "is outside the service area; ", "are lat and lon swapped?");
      } else if ((report.lat() == 0) != (report.lon() == 0)) {
        noteFlaw(record, "is outside the service area; ", "is its coordinate of 0 an unset one?");
      }
    }
    feed.offer(row, valid.phoneId(), report);
    return report.timeMillis();
  }

  @Override
  public long lostTables() {
    return parts.lostTables();
  }

  @Override
  public void turnToPastOf(int partition) {
    parts.turnToPastOf(partition);
    futureMillis = feed.parameters().epochs().endMillis(feed.clockEpoch());
  }

  @Override
  public long resend(LongSupplier row, ConsumerRecord<byte[], byte[]> record, long oldestMillis) {
    RowParser.Parsed parsed = parsed(record);
    if (!(parsed instanceof RowParser.Valid valid) || valid.report().timeMillis() > futureMillis) {
      return NO_TIME;
    }
    if (valid.report().timeMillis() >= oldestMillis) {
      listener.onRow(valid);
      feed.offer(row.getAsLong(), valid.phoneId(), valid.report());
    }
    return valid.report().timeMillis();
  }

  @Override
  public void markLast() {
    RowParser.Parsed last = rows.get(next - 1);
    Remains remains =
        last instanceof RowParser.Valid valid
            ? new Remains(valid.phoneId(), valid.report())
            : ((RowParser.Invalid) last).remains();
    // The proxies take nameless rows for a share of one epoch's, and these are of a whole carry.
    if (remains.phone() != Feed.NO_PHONE) {
      feed.noteInvalid(remains);
    }
  }

  @Override
  public void noteReread(int partition, @Nullable Reread whole) {
    parts.noteReread(partition, whole);
  }

  @Override
  public void skipped(long records) {
    feed.noteSkipped(records);
  }

  @Override
  public void gap(int partition, long from, long to) {
    parts.noteGap(partition, to - from);
    if (++gaps <= MAX_NOTES_AT_ONCE || laterGaps.tryAcquire()) {
      notes.accept(
          "partition %d, offsets %d to %d gave no records; if no transaction, compaction or retention explains that, check the broker's disk%s"
              .formatted(
                  partition,
                  from,
                  to - 1,
                  gaps > MAX_NOTES_AT_ONCE ? " (" + gaps + " gaps so far)" : ""));
    }
  }

  @Override
  public void damaged(int partition, long from, long to) {
    note(
        () ->
            "partition %d, offsets %d to %d are damaged, and were skipped; check the broker's disk"
                .formatted(partition, from, to - 1));
  }

  private void noteFlaw(ConsumerRecord<?, ?> record, String what, String why) {
    note(
        () ->
            "partition %d, offset %d %s%s"
                .formatted(record.partition(), record.offset(), what, why));
  }

  private void note(Supplier<String> flaw) {
    if (++flawed <= MAX_NOTES_AT_ONCE) {
      notes.accept(flaw.get());
    } else if (laterNotes.tryAcquire()) {
      notes.accept(flaw.get() + " (" + flawed + " bad records so far)");
    }
  }
}
