package throng.client;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import throng.client.wire.Label;
import throng.client.wire.Parcel;
import throng.client.wire.Rows;
import throng.model.Node;

/**
 * A parcel from its first row to its verdicts. The accumulator fills it, then hands it to the loop.
 */
final class PendingParcel {
  final long epoch;
  final int shard;
  final Label label;
  final long sentMillis;

  /** Set when the parcel leaves the accumulator. */
  int sequence;

  /** When the loop last began to seek a receipt for it. */
  long seekingSince;

  /** Whether it still lacks a receipt, and its epoch may be open. */
  boolean unreceipted = true;

  /** Whether its next send goes two ways, since there is no time for a detour. */
  boolean urgent;

  /** Its rows have missed an earlier epoch. */
  boolean again;

  /** Whether it has been urgent. That happens only once. */
  boolean hurried;

  /** The time of its oldest report, from its epoch's start. */
  int oldestTime = Integer.MAX_VALUE;

  /** Whether it waits for a proxy to be sent to. */
  boolean queued;

  /** Sends after which a proxy may hold it. While there are none, a refusal is final. */
  int exposures;

  /** The proxies that have called it late or future. */
  Set<Node> refusers = Set.of();

  /** Why it would be missing, should the ledger decide its epoch without it. */
  Verdict ifMissing = Verdict.UNAVAILABLE;

  /** Whether it is in the feed's {@link SentCounts}. */
  boolean due;

  boolean answered;

  /** The rows whose phones have opted out since it was packed. */
  final BitSet listed = new BitSet(0);

  private Rows rows;
  private long[] tags;
  private int size;

  /** Every copy must have the same bytes, even if the cluster is upgraded between two sends. */
  private @Nullable Parcel made;

  PendingParcel(long epoch, int shard, Label label, long sentMillis, int capacity) {
    this.epoch = epoch;
    this.shard = shard;
    this.label = label;
    this.sentMillis = sentMillis;
    rows = new Rows(new byte[capacity * Rows.BYTES]);
    tags = new long[capacity];
  }

  void add(long tag, long phone, int latitude, int longitude, int word, int stamp) {
    if (size == tags.length) {
      resize(Math.min(Parcel.MAX_ROWS, 2 * size));
    }
    rows.set(size, phone, latitude, longitude, word >>> Short.SIZE, (char) word, stamp);
    tags[size++] = tag;
    oldestTime = Math.min(oldestTime, Rows.timeOf(stamp));
  }

  int size() {
    return size;
  }

  long tag(int row) {
    return tags[row];
  }

  Rows rows() {
    return rows;
  }

  boolean hasReports() {
    return label.kind().isReports();
  }

  /** From its epoch's start. */
  int time(int row) {
    return Rows.timeOf(rows.time(row));
  }

  /** Its speed in the high half, and its heading in the low. */
  int word(int row) {
    return rows.speed(row) << Short.SIZE | rows.heading(row);
  }

  int part(int row) {
    return Rows.partOf(rows.time(row));
  }

  /** Adds to the {@link #listed} rows, and says whether any passed the test. */
  boolean list(LongPredicate optedOut) {
    boolean found = false;
    for (int row = 0; row < size; row++) {
      if (optedOut.test(rows.phone(row))) {
        listed.set(row);
        found = true;
      }
    }
    return found;
  }

  /** One of the same epoch, with the rows that are not {@link #listed}. */
  PendingParcel unlisted() {
    PendingParcel rest =
        new PendingParcel(epoch, shard, label, sentMillis, size - listed.cardinality());
    rest.again = again;
    for (int row = listed.nextClearBit(0); row < size; row = listed.nextClearBit(row + 1)) {
      rest.add(
          tags[row],
          rows.phone(row),
          rows.latitude(row),
          rows.longitude(row),
          word(row),
          rows.time(row));
    }
    return rest;
  }

  Parcel parcel(long feed, boolean labelled) {
    if (made == null) {
      if (size != tags.length) {
        resize(size);
      }
      made =
          labelled
              ? new Parcel(feed, sequence, shard, label, rows.bytes())
              : new Parcel(feed, sequence, shard, withoutParts());
    }
    return made;
  }

  /** Lets go of its rows, though its epoch's other parcels may wait for long. */
  void release() {
    made = null;
    resize(0);
  }

  private byte[] withoutParts() {
    if (IntStream.range(0, size).allMatch(row -> part(row) == 0)) {
      return rows.bytes();
    }
    Rows plain = new Rows(rows.bytes().clone());
    for (int row = 0; row < size; row++) {
      plain.setTime(row, time(row));
    }
    return plain.bytes();
  }

  private void resize(int capacity) {
    rows = new Rows(Arrays.copyOf(rows.bytes(), capacity * Rows.BYTES));
    tags = Arrays.copyOf(tags, capacity);
  }
}
