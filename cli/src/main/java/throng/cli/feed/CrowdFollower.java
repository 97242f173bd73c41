package throng.cli.feed;

import com.google.common.math.Quantiles;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Judges how far a recording bears the feed clock out. A closed epoch never reopens, so time goes
 * only to an epoch that a crowd has reached:
 *
 * <ul>
 *   <li>At least k phones are in the service area in it, or in the five minutes after. Only a
 *       recording's {@linkplain #ending last epochs} can do with fewer.
 *   <li>It has over half as many phones as the last minute or the first had in an epoch, and a
 *       tenth as many as the last five, since many phones may share a wrong time zone. Or its k
 *       phones were there when the recording began, as fast clocks are not. Or the recording has
 *       gone on so thinly for a third of its rows.
 *   <li>More phones have come since the last such epoch than are {@linkplain LastReports#overdue
 *       overdue}. Or it follows on, with k phones that were there when the recording began.
 *   <li>It is at most a day on, unless the user names the end. A longer hole inside a recording is
 *       crossed to over a tenth of the rows, if that expires nothing.
 *   <li>If the cluster has no time yet, it is at most five years past the machine's.
 * </ul>
 */
final class CrowdFollower {
  private static final long NEAR_MILLIS = 300_000;
  private static final long FAR_MILLIS = 86_400_000;
  private static final long MINUTE_MILLIS = 60_000;

  /** No true recording is from the future, but a simulated one may well be dated ahead. */
  private static final long MAX_AHEAD_MILLIS = 5 * 365 * FAR_MILLIS;

  private static final int MINORITY = 10;

  /** An ending may be this many times thinner than what came just before it. */
  private static final int MAX_THINNING = 4;

  private final int k;
  private final int capacity;
  private final boolean endKnown;
  private final long latestStart;
  private final long minute;
  private final long near;
  private final long far;
  private final long retention;

  /** The phones of the last epochs that were borne out, up to the one that time is at. */
  private NavigableMap<Long, Integer> passed = new TreeMap<>();

  /** As {@link #passed}, but going on to what {@link #reach} last found. */
  private NavigableMap<Long, Integer> borneOut = new TreeMap<>();

  /** The phones of the recording's first epoch, or of as many epochs as it took to have k. */
  private LongSet firstPhones = new LongOpenHashSet();

  /** The recording's first epoch, and the most phones in an epoch of the minute from it. */
  private long firstEpoch;

  private int phonesAtStart;

  private LongSet phonesAtClock = new LongOpenHashSet();

  private final LastReports lastReports = new LastReports();

  /** Takes the most rows that wait at a time, whether the end is named, and the machine's time. */
  CrowdFollower(Parameters parameters, int k, int capacity, boolean endKnown, long nowMillis) {
    this.k = k;
    this.capacity = capacity;
    this.endKnown = endKnown;
    latestStart = parameters.epochs().at(nowMillis + MAX_AHEAD_MILLIS);
    minute = MINUTE_MILLIS / parameters.epochMillis();
    near = NEAR_MILLIS / parameters.epochMillis();
    far = FAR_MILLIS / parameters.epochMillis();
    retention = parameters.retentionMillis() / parameters.epochMillis();
  }

  /**
   * The last waiting epoch that time may go to, or {@link Epochs#NONE}.
   *
   * @param clock the cluster's epoch, or {@link Epochs#NONE}
   * @param sent how many of the recording's rows time has passed
   * @param full whether no more rows can wait, so that doubting a thinner crowd would refuse it
   * @param ended whether the input has no more rows
   */
  long reach(
      NavigableMap<Long, EpochBuffer> waiting, long clock, long sent, boolean full, boolean ended) {
    passed.computeIfPresent(clock, (epoch, phones) -> Math.max(phones, phonesAtClock.size()));
    if (clock <= firstEpoch + minute) {
      phonesAtStart = Math.max(phonesAtStart, passed.getOrDefault(clock, 0));
    }
    borneOut = new TreeMap<>(passed);
    boolean beginning = passed.isEmpty();
    if (beginning) {
      firstPhones = new LongOpenHashSet();
    }
    long ahead = waiting.values().stream().mapToLong(EpochBuffer::size).sum();
    long manyFar = Math.min(sent + ahead, capacity) / MINORITY;
    long manyThin = Math.min((sent + ahead) / 3, full ? capacity - capacity / 4 : Long.MAX_VALUE);
    long end = Epochs.NONE;
    NavigableMap<Long, Integer> doubted = new TreeMap<>();
    long doubtedRows = 0;
    NavigableMap<Long, Long> overdue =
        lastReports.overdue(epoch -> epoch == clock || waiting.containsKey(epoch), !full && !ended);
    LongSet came = new LongOpenHashSet();
    for (EpochBuffer buffer : waiting.values()) {
      long from = end == Epochs.NONE ? clock : end;
      if (from == Epochs.NONE && buffer.epoch > latestStart && !endKnown) {
        break;
      }
      if (from != Epochs.NONE && buffer.epoch - from > far && !endKnown) {
        if (borneOut.isEmpty() || buffer.epoch - from > retention || ahead <= manyFar) {
          break;
        }
      }
      ahead -= buffer.size();
      came.addAll(buffer.phones());
      if (!isCrowded(waiting, buffer)
          || (!borneOut.isEmpty() && !outnumbers(waiting, buffer, from, came.size(), overdue))) {
        continue;
      }
      if (beginning && firstPhones.size() < k) {
        firstPhones.addAll(buffer.phones());
      }
      if (borneOut.isEmpty()) {
        firstEpoch = buffer.epoch;
        phonesAtStart = 0;
      }
      if (buffer.epoch <= firstEpoch + minute) {
        phonesAtStart = Math.max(phonesAtStart, buffer.phoneCount());
      }
      if (!isThin(buffer) || isCrowded(waiting, buffer, firstPhones::contains)) {
        borneOut.put(buffer.epoch, buffer.phoneCount());
      } else {
        doubted.put(buffer.epoch, buffer.phoneCount());
        doubtedRows += buffer.size();
        if (doubtedRows <= manyThin) {
          continue;
        }
        // These are the crowd now.
        borneOut = doubted;
      }
      doubted = new TreeMap<>();
      doubtedRows = 0;
      end = buffer.epoch;
      came = new LongOpenHashSet();
    }
    return end;
  }

  /** Fast clocks look like phones that go on after the others have stopped. */
  private boolean outnumbers(
      NavigableMap<Long, EpochBuffer> waiting,
      EpochBuffer buffer,
      long from,
      long came,
      NavigableMap<Long, Long> overdue) {
    // A crowd that stops within an epoch is overdue partly in it, and partly in the next.
    long missing =
        overdue.subMap(from, true, buffer.epoch, true).values().stream().mapToLong(n -> n).sum();
    return came > missing
        || (buffer.epoch - from <= near && isCrowded(waiting, buffer, firstPhones::contains));
  }

  /** Notes each row of the recording, with its epoch. */
  void add(Row row, long epoch) {
    lastReports.add(row.phone(), epoch);
  }

  /**
   * Whether a recording that is borne out up to {@code end} stops early in the next epoch. Phones
   * whose clocks are fast would go on after that.
   */
  boolean endsJustAfter(NavigableMap<Long, EpochBuffer> waiting, long end) {
    return hasCrowd(waiting, end + 1) && !hasCrowd(waiting, end + 2);
  }

  /**
   * The last epoch of a recording that goes on past {@code clock} at its own pace. A small town's
   * last epochs have no k phones after them, but each brings its share of phones for the last time.
   * Fast clocks bring the same ones again and again. The order of the rows plays no part.
   */
  long ending(NavigableMap<Long, EpochBuffer> waiting, long clock) {
    if (!passed.containsKey(clock)) {
      return clock;
    }
    LongSet recurring = recurring(waiting.subMap(clock, false, clock + 2 * near, true).values());
    NavigableMap<Long, Integer> before = new TreeMap<>(passed);
    long end = clock;
    long further = 0;
    for (EpochBuffer buffer : waiting.subMap(clock, false, clock + near, true).values()) {
      long since = end - (buffer.epoch - end);
      // A longer step than the recording so far can't be held to its pace.
      if (buffer.anyPlaced() && since >= before.firstKey() - 1) {
        further += buffer.phones().longStream().filter(phone -> !recurring.contains(phone)).count();
        before.put(buffer.epoch, buffer.phoneCount());
        long usual =
            before.subMap(since, false, end, true).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
        if (further * MAX_THINNING >= usual) {
          end = buffer.epoch;
          further = 0;
        }
      }
    }
    return end;
  }

  /** The phones that are in more than one of these epochs. */
  private static LongSet recurring(Collection<EpochBuffer> buffers) {
    LongSet seen = new LongOpenHashSet();
    LongSet again = new LongOpenHashSet();
    for (EpochBuffer buffer : buffers) {
      buffer.phones().longStream().filter(phone -> !seen.add(phone)).forEach(again::add);
    }
    return again;
  }

  /** Whether k phones are in the service area within so many epochs of this one. */
  boolean hasCrowdAround(NavigableMap<Long, EpochBuffer> waiting, long epoch, long epochs) {
    return EpochBuffer.havePhones(
        waiting.subMap(epoch - epochs, true, epoch + epochs, true).values(), k, phone -> true);
  }

  /** Whether an epoch has k phones in the service area by itself. */
  boolean hasCrowd(NavigableMap<Long, EpochBuffer> waiting, long epoch) {
    EpochBuffer buffer = waiting.get(epoch);
    return buffer != null && EpochBuffer.havePhones(List.of(buffer), k, phone -> true);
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
      weight += (long) buffer.phoneCount() * (isCrowded(waiting, buffer) ? capacity : 1);
      if (weight > most) {
        most = weight;
        best = first;
      }
    }
    return best;
  }

  /** Notes that time is going to an epoch, no further than it could {@link #reach}. */
  void moveTo(EpochBuffer buffer) {
    Long last = borneOut.floorKey(buffer.epoch);
    if (last != null) {
      passed = new TreeMap<>(borneOut.subMap(last - near, true, last, true));
    }
    phonesAtClock = buffer.phones();
  }

  /** Notes a row of the epoch that time is at. */
  void addAtClock(Row row) {
    if (phonesAtClock.size() < capacity) {
      phonesAtClock.add(row.phone());
    }
  }

  private boolean isCrowded(NavigableMap<Long, EpochBuffer> waiting, EpochBuffer buffer) {
    return isCrowded(waiting, buffer, phone -> true);
  }

  private boolean isCrowded(
      NavigableMap<Long, EpochBuffer> waiting, EpochBuffer buffer, LongPredicate counts) {
    return buffer.anyPlaced()
        && EpochBuffer.havePhones(
            waiting.subMap(buffer.epoch, true, buffer.epoch + near, true).values(), k, counts);
  }

  /** A crowd fades, surges, or reports in bursts. Fast clocks are left over all at once. */
  private boolean isThin(EpochBuffer buffer) {
    if (borneOut.isEmpty()) {
      return false;
    }
    double usual = Math.min(phonesAtStart, Quantiles.median().compute(lastPhones(minute)));
    return buffer.phoneCount() * 2 <= usual
        || buffer.phoneCount() * MINORITY < Collections.max(lastPhones(near));
  }

  /** How many phones each of the last epochs that were borne out had. */
  private Collection<Integer> lastPhones(long epochs) {
    return borneOut.tailMap(borneOut.lastKey() - epochs).values();
  }
}
