package throng.cli.feed;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Says how far a recording can move the feed clock before its time is in doubt.
 *
 * <p>At a recording's true end, every phone whose clock is right stops, and only fast ones go on.
 * So time passes no epoch at which {@linkplain #firstStop a crowd stops}, however many go on,
 * unless {@link LongestRuns} proves that the recording lasted longer. Until a crowd's next reports
 * are overdue, its stop shows only as {@linkplain #mayEndAt a fall}. Time never goes to fewer than
 * k phones, nor to dates that may be {@linkplain #isMisdated misread}.
 */
final class Watermark {
  /** Phones are compared over stretches of up to this long, or of two longer epochs. */
  private static final long NEAR_MILLIS = 300_000;

  /** True traffic seldom falls below this share within minutes. */
  private static final double LEAST_KEPT = 0.75;

  /** The square roots of two Poisson counts differ by this much once in 400 times. */
  private static final double CHANCE = 2;

  /**
   * Every epoch of a long recording is tried for a stop, so chance must give one far less often.
   */
  private static final double STOP_DEVIATIONS = 5;

  /** A stop is compared with up to this many steps on each side. */
  private static final int STEPS_BESIDE = 8;

  /** Fewer phones than this share of a crowd, leaving steadily, are its coming and going. */
  private static final double LEAST_STOP = 0.25;

  /** The step that phones are taken to have, until one has reported twice. */
  private static final long UNKNOWN_STEP_MILLIS = 60_000;

  private static final long DAY_MILLIS = 86_400_000;

  /** No true recording is from the future, but a simulated one may well be dated ahead. */
  private static final long MAX_AHEAD_MILLIS = 5 * 365 * DAY_MILLIS;

  private final int k;
  private final Replay.Known known;
  private final long latestStart;
  private final long near;
  private final long day;
  private final long retention;
  private final EpochPhones seen;
  private final PhoneEpochs everyPhone;
  private @Nullable LongestRuns runs;
  private final long unknownStep;
  private boolean begun;
  private boolean tooManyPhones;
  private long firstEpoch = Epochs.NONE;
  private long firstCrowd;
  private long usualStep;
  private long proved = Epochs.NONE;

  Watermark(Parameters parameters, int k, Replay.Known known, long nowMillis, long maxEntries) {
    this.k = k;
    this.known = known;
    latestStart = parameters.epochs().at(nowMillis + MAX_AHEAD_MILLIS);
    near = Math.max(2, NEAR_MILLIS / parameters.epochMillis());
    unknownStep = Math.max(1, UNKNOWN_STEP_MILLIS / parameters.epochMillis());
    day = DAY_MILLIS / parameters.epochMillis();
    retention = parameters.retentionMillis() / parameters.epochMillis();
    seen = new EpochPhones(k);
    everyPhone = new PhoneEpochs(maxEntries);
  }

  /** Notes each row of the recording, with its epoch and the cluster's. */
  void add(Row row, long epoch, long clock) {
    if (epoch + 2 * near > clock) {
      seen.add(row, epoch);
      if (!known.end()) {
        everyPhone.add(row.phone(), epoch);
      }
    }
    if (runs != null && epoch == clock) {
      runs.add(row.phone(), epoch);
    }
  }

  /** Notes that the recording has moved time, so that its start is settled. */
  void begin() {
    begun = true;
  }

  /** Forgets the epochs that time has left far behind, and those whose rows were refused. */
  void forget(NavigableMap<Long, EpochBuffer> waiting, long clock) {
    seen.epochs()
        .removeIf(at -> at + 2 * near <= clock || (at > clock + 1 && !waiting.containsKey(at)));
    everyPhone.retain(seen.epochs());
  }

  /**
   * The last waiting epoch that time may go to, or {@link Epochs#NONE}.
   *
   * @param clock the cluster's epoch, or {@link Epochs#NONE}
   * @param canWait whether rows that are in doubt can wait for more of the input
   */
  long reach(NavigableMap<Long, EpochBuffer> waiting, long clock, boolean canWait) {
    if (waiting.isEmpty()) {
      return Epochs.NONE;
    }
    proved = proved(waiting, clock, canWait);
    // A fall that was too small to stop time may have gone on since.
    long firstOpen = Math.max(proved, clock == Epochs.NONE ? waiting.firstKey() : clock - near);
    NavigableSet<Long> open = seen.epochs().tailSet(firstOpen, true);

    LongList candidates = new LongArrayList();
    Long oldest = open.ceiling(firstOpen);
    long from = clock;
    for (EpochBuffer buffer : waiting.values()) {
      long epoch = buffer.epoch;
      if (!buffer.anyPlaced() || !seen.hasCrowd(epoch - near, epoch)) {
        continue;
      }
      if (isMisdated(from, epoch, begun || !candidates.isEmpty())) {
        break;
      }
      while (oldest != null && oldest <= epoch - near && !staysOpen(oldest, epoch, canWait)) {
        oldest = open.higher(oldest);
      }
      if (oldest == null || oldest > epoch - near) {
        candidates.add(epoch);
        from = epoch;
      }
    }
    if (!candidates.isEmpty() && !known.end()) {
      firstEpoch = begun ? firstEpoch : candidates.getLong(0);
      long stop = firstStop(firstOpen, clock, candidates.getLong(candidates.size() - 1), waiting);
      candidates.removeIf((long epoch) -> epoch > stop);
    }
    Optional<Long> doubt = Optional.empty();
    for (int i = candidates.size() - 1; i >= 0; i--) {
      long epoch = candidates.getLong(i);
      // What stopped the last candidate most likely stops this one too.
      doubt =
          Stream.concat(doubt.stream(), seen.epochs().subSet(epoch - near + 1, epoch).stream())
              .filter(end -> end >= firstOpen && end < epoch && mayEndAt(end, epoch, canWait))
              .findFirst();
      if (doubt.isEmpty()) {
        return epoch;
      }
    }
    return Epochs.NONE;
  }

  /**
   * The first unproved epoch at which a crowd stops. Fast clocks begin late, so the crowd that a
   * recording begins with has none of them, and their share has no say in what counts as a crowd.
   */
  private long firstStop(
      long firstOpen, long clock, long goal, NavigableMap<Long, EpochBuffer> waiting) {
    long last = waiting.lastKey();
    boolean allProved = goal <= proved;
    // The opening is read when it is needed, and once more before time leaves it behind.
    if ((!begun || firstEpoch + near > clock) && (!allProved || firstEpoch + near <= goal)) {
      usualStep = opening(unknownStep).meanStep();
      Departures first = opening(usualStep);
      // A recording may begin late in its first epoch.
      firstCrowd = Math.max(first.crowdAt(firstEpoch), first.crowdAt(firstEpoch + 1));
    }
    // A recording that ends inside an epoch splits its stop over two.
    long from = firstOpen > firstEpoch ? firstOpen - 1 : firstEpoch;
    long after = Math.min(from, last) - 2 * near;
    tooManyPhones = !allProved && !everyPhone.knows(after, last);
    if (allProved || tooManyPhones) {
      return proved;
    }
    Departures phones = new Departures(everyPhone, after, last, near, usualStep);
    // A crowd that has shrunk by the end has fewer phones to stop.
    long lastCrowd = LongStream.rangeClosed(goal - near, goal).map(phones::crowdAt).max().orElse(0);
    double crowd = Math.max(k, LEAST_STOP * Math.min(firstCrowd, lastCrowd));
    for (long epoch : seen.epochs().subSet(Math.min(from, goal), goal)) {
      if (phones.crossing(epoch) == 0 && !seen.epochs().contains(epoch + 1)) {
        return Math.max(epoch, proved);
      }
      if (phones.stoppingAt(epoch) >= crowd || stopsStandOut(phones, epoch)) {
        long end = phones.endOfStop(epoch);
        // If most phones come back after a hole, the recording had only paused.
        if (phones.stoppingAt(end) >= phones.crossing(end) || seen.hasCrowd(end, end + near)) {
          return Math.max(end, proved);
        }
      }
    }
    return goal;
  }

  /**
   * Whether k more phones stop at an epoch than in the steps beside it, and not by chance. That
   * shows a crowd's end however small a share of the phones it has become.
   */
  private boolean stopsStandOut(Departures phones, long epoch) {
    long apart = Math.max(usualStep, phones.meanStep()) + 1;
    long stops = phones.stoppingAt(epoch);
    long usual = 0;
    for (int steps = 1; steps <= STEPS_BESIDE; steps++) {
      usual = Math.max(usual, phones.stoppingAt(epoch - steps * apart));
      usual = Math.max(usual, phones.stoppingAt(epoch + steps * apart));
      // A Poisson count's square root has a variance of a quarter. More steps make the usual surer.
      double deviation = Math.sqrt((1 + 1.0 / steps) / 4);
      double excess = Math.sqrt((double) stops) - Math.sqrt((double) usual);
      if (stops - usual >= k && excess >= STOP_DEVIATIONS * deviation) {
        return true;
      }
    }
    return false;
  }

  private Departures opening(long step) {
    return new Departures(everyPhone, firstEpoch - near, firstEpoch + 2 * near, near, step);
  }

  /** Whether k phones' runs show that the recording lasted until about this epoch. */
  boolean isProved(long epoch) {
    return epoch - near <= Math.max(proved, firstEpoch);
  }

  /** Whether time last stopped because there were too many phones to count those that stop. */
  boolean hadTooManyPhones() {
    return tooManyPhones;
  }

  /** An epoch is ruled out as the end by the whole stretch after it, or by any later one. */
  private boolean staysOpen(long end, long epoch, boolean canWait) {
    return mayEndAt(end, end + near, canWait) && mayEndAt(end, epoch, canWait);
  }

  /**
   * Whether the rows that lead up to a later epoch may all be of fast clocks, in a recording that
   * ends at {@code end}. That takes half of the phones to stop there, with too few in their place.
   */
  private boolean mayEndAt(long end, long later, boolean canWait) {
    long length = Math.min(later - end, near);
    int level = Math.max(seen.level(end - near, end), seen.level(later - length, later));
    LongSet after = seen.phones(later - length, later, level);
    LongSet present = seen.phones(end - near, end, level);
    long stopped = countNotIn(present, after);
    long step = Objects.requireNonNull(seen.epochs().higher(end)) - end;
    boolean allNew = stopped == present.size();
    if (allNew && canWait && step > 1 && later - end - step < near) {
      // Phones that seldom report have not all been heard yet, and may be the most.
      return true;
    }
    if (stopped < after.size()) {
      return false;
    }
    boolean few = !seen.hasCrowd(later - length, later);
    boolean namesLast = seen.reports(end - near, end, level, any -> true) >= 2L * present.size();
    if (allNew && (namesLast || step > 1)) {
      // Nobody links the two sides. That passes only as a renaming, or as the next snapshot.
      boolean unproved = length < near && isFall(stopped, after.size());
      if (canWait || few || unproved || (namesLast && step > near)) {
        return true;
      }
    }
    LongSet before = seen.phones(end - length, end, level);
    long left = countNotIn(before, after);
    long came = countNotIn(after, before);
    LongPredicate hasLeft = phone -> !after.contains(phone);
    boolean hadStayed = seen.reports(end - length, end, level, hasLeft) >= 2 * left;
    if (!isFall(left, came) || Math.sqrt((double) left) - Math.sqrt((double) came) < CHANCE) {
      return few && hadStayed && left >= k;
    }
    if (few || !hadStayed) {
      return true;
    }
    // A stretch in which all phones were renamed has twice the names, but no more phones at a time.
    return isFall(
        seen.presence(end - length, end, level, hasLeft),
        seen.presence(later - length, later, level, any -> true)
            - seen.presence(end - length, end, level, after::contains));
  }

  private static boolean isFall(long before, long after) {
    return after < LEAST_KEPT * before;
  }

  private static long countNotIn(LongSet phones, LongSet others) {
    return phones.longStream().filter(phone -> !others.contains(phone)).count();
  }

  /** A hole inside a recording may be longer than a day, if crossing it expires nothing. */
  private boolean isMisdated(long from, long epoch, boolean inside) {
    if (known.end()) {
      return false;
    }
    return from == Epochs.NONE
        ? epoch > latestStart
        : epoch - from > (inside ? Math.max(day, retention) : day);
  }

  private long proved(NavigableMap<Long, EpochBuffer> waiting, long clock, boolean canWait) {
    if (!begun) {
      // If the recording's start is cut off, fast phones are there from the cut on.
      boolean cut =
          known.start() || (clock != Epochs.NONE && seen.hasCrowd(clock - near, clock - 2));
      runs =
          waiting.values().stream()
              // A stream's first few phones may yet become a crowd.
              .filter(buffer -> !cut && (canWait ? buffer.anyPlaced() : startsCrowd(buffer)))
              .findFirst()
              .map(buffer -> new LongestRuns(buffer.epoch, near))
              .orElse(null);
    }
    LongestRuns longest = runs;
    if (longest == null) {
      return Epochs.NONE;
    }
    waiting.values().forEach(each -> each.forEachPhone(phone -> longest.add(phone, each.epoch)));
    return longest.reachedBy(k);
  }

  private boolean startsCrowd(EpochBuffer buffer) {
    return buffer.anyPlaced() && seen.hasCrowd(buffer.epoch - 1, buffer.epoch + near);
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
      weight += (long) buffer.phoneCount() * (startsCrowd(buffer) ? Replay.WINDOW_ROWS : 1);
      if (weight > most) {
        most = weight;
        best = first;
      }
    }
    return best;
  }
}
