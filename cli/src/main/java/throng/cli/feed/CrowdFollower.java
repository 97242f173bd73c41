package throng.cli.feed;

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
 *   <li>It has a tenth as many phones as the recording had of late, since a large city has k phones
 *       in a wrong time zone. Or its k phones were there when the recording began, as fast clocks
 *       are not. Or the recording has gone on so thinly for a tenth of its rows.
 *   <li>It is at most a day on, unless the user names the end. A longer hole inside a recording is
 *       crossed to over a tenth of the rows, if that expires nothing.
 * </ul>
 */
final class CrowdFollower {
  private static final long NEAR_MILLIS = 300_000;
  private static final long FAR_MILLIS = 86_400_000;
  private static final int MINORITY = 10;

  /** An ending may be this many times thinner than what came just before it. */
  private static final int MAX_THINNING = 4;

  private final int k;
  private final int capacity;
  private final boolean endKnown;
  private final long near;
  private final long far;
  private final long retention;

  /** The phones of the last epochs that were borne out, up to the one that time is at. */
  private final NavigableMap<Long, Integer> passed = new TreeMap<>();

  /** As {@link #passed}, but going on to what {@link #reach} last found. */
  private NavigableMap<Long, Integer> borneOut = new TreeMap<>();

  /** The phones of the recording's first epoch, or of as many epochs as it took to have k. */
  private LongSet firstPhones = new LongOpenHashSet();

  private LongSet phonesAtClock = new LongOpenHashSet();

  /** Takes the most rows that wait at a time, and whether the user has named the end. */
  CrowdFollower(Parameters parameters, int k, int capacity, boolean endKnown) {
    this.k = k;
    this.capacity = capacity;
    this.endKnown = endKnown;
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
   */
  long reach(NavigableMap<Long, EpochBuffer> waiting, long clock, long sent, boolean full) {
    passed.computeIfPresent(clock, (epoch, phones) -> Math.max(phones, phonesAtClock.size()));
    borneOut = new TreeMap<>(passed);
    boolean beginning = passed.isEmpty();
    if (beginning) {
      firstPhones = new LongOpenHashSet();
    }
    long ahead = waiting.values().stream().mapToLong(EpochBuffer::size).sum();
    long manyFar = Math.min(sent + ahead, capacity) / MINORITY;
    long manyThin = full ? manyFar : (sent + ahead) / MINORITY;
    long end = Epochs.NONE;
    long doubted = 0;
    for (EpochBuffer buffer : waiting.values()) {
      long from = end == Epochs.NONE ? clock : end;
      if (from != Epochs.NONE && buffer.epoch - from > far && !endKnown) {
        if (borneOut.isEmpty() || buffer.epoch - from > retention || ahead <= manyFar) {
          break;
        }
      }
      ahead -= buffer.size();
      if (!isCrowded(waiting, buffer)) {
        continue;
      }
      if (beginning && firstPhones.size() < k) {
        firstPhones.addAll(buffer.phones());
      }
      boolean believed =
          buffer.phoneCount() * MINORITY >= usualPhones()
              || isCrowded(waiting, buffer, firstPhones::contains);
      doubted = believed ? 0 : doubted + buffer.size();
      if (doubted == 0 || doubted > manyThin) {
        borneOut.put(buffer.epoch, buffer.phoneCount());
        end = buffer.epoch;
      }
    }
    return end;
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

  /**
   * Whether the recording goes on from {@code clock} with phones that were there when it began. A
   * clock that is over an epoch fast was not.
   */
  boolean goesOnWithFirstPhones(NavigableMap<Long, EpochBuffer> waiting, long clock) {
    return waiting.containsKey(clock + 1)
        && EpochBuffer.havePhones(
            waiting.subMap(clock + 1, false, clock + near, true).values(),
            1,
            firstPhones::contains);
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
    passed.putAll(borneOut.headMap(buffer.epoch, true));
    if (!passed.isEmpty()) {
      passed.headMap(passed.lastKey() - near).clear();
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

  private int usualPhones() {
    return borneOut.isEmpty()
        ? 0
        : Collections.max(borneOut.tailMap(borneOut.lastKey() - near).values());
  }
}
