package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.function.LongPredicate;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * How far a recording's time is beyond doubt. A closed epoch never reopens, and phones whose clocks
 * are fast look like a crowd that goes on after the others have stopped. So time goes to an epoch
 * if k phones are in it or the five minutes after, and more phones have come since the watermark
 * than are {@linkplain LastReports#overdue overdue}.
 *
 * <p>Two kinds of epoch leave no doubt either. One follows on without a hole, and has k of the
 * recording's first phones, which fast clocks are not among. The other is at the recording's end,
 * with nobody overdue.
 */
final class Watermark {
  private static final long NEAR_MILLIS = 300_000;

  private final int k;
  private final int capacity;
  private final long latestStart;
  private final long near;
  private final long retention;
  private final LastReports lastReports = new LastReports();

  /** The phones of the recording's first epoch, or of as many epochs as it took to have k. */
  private final LongSet firstPhones = new LongOpenHashSet();

  private long mark = Epochs.NONE;

  /** Takes the last epoch at which the recording may start, and the most rows that wait at once. */
  Watermark(Parameters parameters, int k, long latestStart, int capacity) {
    this.k = k;
    this.latestStart = latestStart;
    this.capacity = capacity;
    near = NEAR_MILLIS / parameters.epochMillis();
    retention = parameters.retentionMillis() / parameters.epochMillis();
  }

  /** Notes each row of the recording, with its epoch. */
  void add(Row row, long epoch) {
    lastReports.add(row.phone(), epoch);
  }

  /**
   * Moves on through the epochs that wait, and returns the last that time may go to, or {@link
   * Epochs#NONE}.
   *
   * @param reached the epoch that the recording has moved time to, or {@link Epochs#NONE}
   * @param ended whether the input has no more rows
   */
  long advance(NavigableMap<Long, EpochBuffer> waiting, long reached, boolean ended) {
    mark = Math.max(mark, reached);
    // Before the end, there is a moment when fast clocks start just where the others have got to.
    NavigableMap<Long, Long> overdue =
        lastReports.overdue(epoch -> epoch == mark || waiting.containsKey(epoch), ended);
    LongSet came = new LongOpenHashSet();
    // A crowd that stops within an epoch is overdue partly in it, and partly in the next.
    long missing = overdue.getOrDefault(mark, 0L);
    long previous = mark;
    for (EpochBuffer buffer : waiting.values()) {
      if (buffer.epoch <= mark) {
        continue;
      }
      if (buffer.epoch > (mark == Epochs.NONE ? latestStart : mark + retention)) {
        break;
      }
      if (mark != Epochs.NONE) {
        for (long phones : overdue.subMap(previous, false, buffer.epoch, true).values()) {
          missing += phones;
        }
      }
      previous = buffer.epoch;
      came.addAll(buffer.phones());
      if (buffer.anyPlaced() && isBeyondDoubt(waiting, buffer, came.size(), missing, ended)) {
        if (firstPhones.size() < k) {
          firstPhones.addAll(came);
        }
        mark = buffer.epoch;
        came = new LongOpenHashSet();
        missing = overdue.getOrDefault(mark, 0L);
      }
    }
    // A recording may be cut off within its last epoch. Fast clocks would go on after that.
    if (ended
        && mark != Epochs.NONE
        && hasCrowd(waiting, mark + 1)
        && !hasCrowd(waiting, mark + 2)) {
      mark++;
    }
    return mark;
  }

  private boolean isBeyondDoubt(
      NavigableMap<Long, EpochBuffer> waiting,
      EpochBuffer buffer,
      long came,
      long missing,
      boolean ended) {
    boolean followsOn = mark != Epochs.NONE && buffer.epoch - mark <= near;
    return isCrowded(waiting, buffer, phone -> true)
        ? came > missing || (followsOn && isCrowded(waiting, buffer, firstPhones::contains))
        : ended && followsOn && missing == 0;
  }

  /** Whether k phones are in the service area within so many epochs of this one. */
  boolean hasCrowdAround(NavigableMap<Long, EpochBuffer> waiting, long epoch, long epochs) {
    return EpochBuffer.havePhones(
        waiting.subMap(epoch - epochs, true, epoch + epochs, true).values(), k, phone -> true);
  }

  /** Whether an epoch has k phones in the service area by itself. */
  boolean hasCrowd(NavigableMap<Long, EpochBuffer> waiting, long epoch) {
    return hasCrowdAround(waiting, epoch, 0);
  }

  /**
   * Where a new cluster's history begins: with the largest part of the recording, and whatever lies
   * less than the retention before it. Many phones may say 1970.
   */
  long start(NavigableMap<Long, EpochBuffer> waiting) {
    long best = Epochs.NONE;
    long most = 0;
    long first = Epochs.NONE;
    long last = Epochs.NONE;
    long weight = 0;
    for (EpochBuffer buffer : waiting.values()) {
      if (!buffer.anyPlaced()) {
        continue;
      }
      if (last == Epochs.NONE || buffer.epoch - last > retention) {
        first = buffer.epoch;
        weight = 0;
      }
      last = buffer.epoch;
      // Any crowd outweighs all the rows of a few phones.
      weight += (long) buffer.size() * (isCrowded(waiting, buffer, phone -> true) ? capacity : 1);
      if (weight > most) {
        most = weight;
        best = first;
      }
    }
    return best;
  }

  private boolean isCrowded(
      NavigableMap<Long, EpochBuffer> waiting, EpochBuffer buffer, LongPredicate counts) {
    return EpochBuffer.havePhones(
        waiting.subMap(buffer.epoch, true, buffer.epoch + near, true).values(), k, counts);
  }
}
