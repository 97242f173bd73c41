package throng.cli.feed;

import com.google.common.collect.Range;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Rules;

/**
 * Puts a recording in time order, and moves the feed clock up to its {@link Watermark}.
 *
 * <p>Rows wait here by epoch. When too many wait, the earlier half goes out, and when the input
 * ends or pauses, all that the crowd has reached. A row that time does not reach is refused alone.
 *
 * <p>Rows with no position in the service area go out with the rest, but never move time. Otherwise
 * a file whose latitudes and longitudes are swapped would make its own correction late.
 */
final class Replay {
  /** Rows that are this far out of order give the same result as sorted ones. */
  static final int WINDOW_ROWS = 2_000_000;

  /** A row waits for time until this many halves of the window have come after it. */
  private static final int MAX_HALVES = 4;

  /** Where rows go. */
  interface Target {
    void advanceTo(long epoch);

    void send(Row row);

    void refuse(Row row, Verdict verdict);
  }

  /** Which ends of the recording the user has named. No row is a stray towards such an end. */
  record Known(boolean start, boolean end) {}

  /** The most rows that may wait, and the most entries of {@link PhoneEpochs}. */
  record Room(int rows, long phoneEntries) {
    static final Room USUAL = new Room(WINDOW_ROWS, PhoneEpochs.MAX_ENTRIES);
  }

  private final Parameters parameters;
  private final Epochs epochs;
  private final Supplier<Rules> rules;
  private final int capacity;
  private final Known known;
  private final Target target;
  private final Watermark watermark;
  private final int k;
  private final NavigableMap<Long, EpochBuffer> waiting = new TreeMap<>();

  /** The number of the last row in each of the latest halves of a window. */
  private final Deque<Long> halves = new ArrayDeque<>();

  private long clock;
  private boolean advanced;
  private boolean evicted;

  /** Set once the recording itself is being refused, so that all its rest can be fed again. */
  private boolean stopped;

  private int held;
  private long added;
  private long addedAtPause;
  private long lastRowSent;

  /** Takes the cluster's epoch or {@link Epochs#NONE}, and the machine's time. */
  Replay(
      Parameters parameters,
      Supplier<Rules> rules,
      long clock,
      long nowMillis,
      Room room,
      Known known,
      Target target) {
    this.parameters = parameters;
    this.clock = clock;
    capacity = room.rows;
    this.known = known;
    this.target = target;
    epochs = parameters.epochs();
    this.rules = rules;
    k = rules.get().k();
    watermark = new Watermark(parameters, k, known, nowMillis, room.phoneEntries);
  }

  void add(Row row) {
    long epoch = epochs.at(row.timeMillis());
    if (advanced && epoch <= clock) {
      watermark.add(row, epoch, clock);
      send(row);
    } else if (epoch < clock && row.timeMillis() < epochs.referenceMillis(clock) - carryMillis()) {
      watermark.add(row, epoch, clock);
      refuse(row, Verdict.LATE);
    } else {
      watermark.add(row, Math.max(epoch, clock), clock);
      // A late row that the open epoch would take waits too: sending it would close that epoch.
      waiting.computeIfAbsent(Math.max(epoch, clock), EpochBuffer::new).add(row);
      held++;
    }
    if (++added % (capacity / 2) == 0) {
      watermark.forget(waiting, clock);
      halves.add(row.number());
      if (halves.size() > MAX_HALVES) {
        // It must not hold up the verdicts after it for ever.
        evictThrough(halves.remove());
      }
    }
    if (held >= capacity) {
      makeRoom(row.number());
    }
  }

  /** At a pause in the input, moves time with the crowd. Rows ahead of it go on waiting. */
  void pause() {
    if (added > addedAtPause) {
      addedAtPause = added;
      releaseThrough(reach(true));
    }
  }

  /** Ends an input that was read to its end. */
  void finish() {
    long end = reach(false);
    if (known.end) {
      end = Long.MAX_VALUE;
    } else if (end != Epochs.NONE || advanced) {
      end = Math.max(end, clock);
      // A recording may stop early in its last epoch. Fast clocks would go on after that.
      end += hasCrowd(end + 1, end + 1) && !hasCrowd(end + 2, end + 2) ? 1 : 0;
    }
    releaseThrough(end);
    refuseTheRest();
  }

  /**
   * The times, in milliseconds, at which even one phone may have had a crowd beside it to count
   * with: all that the cluster keeps, and as far as its last reports are carried.
   */
  Range<Long> crowdedTimes() {
    return clock == Epochs.NONE
        ? Range.closedOpen(0L, 0L)
        : Range.closedOpen(
            epochs.startMillis(clock) - parameters.retentionMillis(),
            epochs.startMillis(clock + 2 + carryMillis() / parameters.epochMillis()));
  }

  /** Whether time has moved further than any k phones bear out. */
  boolean isUnproved() {
    return advanced && !known.end && !watermark.isProved(clock);
  }

  /** Whether time stopped where its proof ends, because the phones were too many to follow. */
  boolean hadTooManyPhones() {
    return watermark.hadTooManyPhones();
  }

  /** Ends an input that broke off. Any epoch that waits may lack rows, so none goes out. */
  void abandon() {
    take(waiting.values(), Long.MAX_VALUE, row -> refuse(row, Verdict.UNAVAILABLE));
  }

  /**
   * Time does not follow the rows that are left. Those that go on from the recording in order, but
   * are too few to count even if carried, are sparse. So are all such, if there is no clock to be
   * ahead of.
   */
  private void refuseTheRest() {
    List<EpochBuffer> rest = waiting.values().stream().filter(EpochBuffer::anyPlaced).toList();
    long carry = carryMillis() / parameters.epochMillis();
    Set<Long> crowded =
        rest.stream()
            .map(each -> each.epoch)
            .filter(epoch -> hasCrowd(epoch - carry, epoch + carry))
            .collect(Collectors.toSet());
    boolean goesOn =
        held > 1
            && !evicted
            && rest.stream()
                .noneMatch(each -> crowdedTimes().contains(epochs.startMillis(each.epoch)));
    long reached = clock;
    for (EpochBuffer buffer : rest) {
      goesOn &=
          buffer.firstNumber() > lastRowSent
              && buffer.epoch - reached <= parameters.retentionMillis() / parameters.epochMillis();
      boolean sparse = (clock == Epochs.NONE || goesOn) && !crowded.contains(buffer.epoch);
      reached = buffer.epoch;
      take(
          List.of(buffer),
          Long.MAX_VALUE,
          row -> refuse(row, sparse ? Verdict.SPARSE : Verdict.FUTURE));
    }
    take(waiting.values(), Long.MAX_VALUE, row -> refuse(row, Verdict.FUTURE));
  }

  /** It may be set anew from any hour that the recording passes. */
  private long carryMillis() {
    return rules.get().carryMillis();
  }

  /** Whether the waiting rows of these epochs have k phones in the service area. */
  private boolean hasCrowd(long first, long last) {
    return EpochBuffer.havePhones(waiting.subMap(first, true, last, true).values(), k);
  }

  private long reach(boolean canWait) {
    return stopped ? Epochs.NONE : watermark.reach(waiting.tailMap(start(), true), clock, canWait);
  }

  /** A cluster's history must not begin in 1970 for the sake of a few rows. */
  private long start() {
    return clock == Epochs.NONE && !known.start ? watermark.start(waiting) : Epochs.NONE;
  }

  private void makeRoom(long newest) {
    releaseThrough(known.end ? medianEpoch() : Math.min(medianEpoch(), reach(false)));
    boolean stuck =
        advanced && held > capacity - capacity / 4 && hasCrowd(clock + 2, Long.MAX_VALUE);
    for (long number : halves) {
      if (held > capacity - capacity / 4) {
        evictThrough(number);
      }
    }
    stopped |= stuck && newest - lastRowSent >= capacity / 2;
  }

  private void releaseThrough(long limit) {
    EpochBuffer last =
        waiting.headMap(limit, true).descendingMap().values().stream()
            .filter(EpochBuffer::anyPlaced)
            .findFirst()
            .orElse(null);
    long start = last == null ? Epochs.NONE : start();
    if (last == null || last.epoch < start) {
      return;
    }
    take(waiting.headMap(start).values(), Long.MAX_VALUE, row -> refuse(row, Verdict.LATE));
    watermark.begin();
    for (EpochBuffer buffer : List.copyOf(waiting.headMap(last.epoch, true).values())) {
      if (buffer.anyPlaced()) {
        clock = buffer.epoch;
        advanced = true;
        target.advanceTo(clock);
        take(waiting.headMap(clock, true).values(), Long.MAX_VALUE, this::send);
      }
    }
  }

  /** Gives up on the rows that are numbered up to {@code last}, and on no other. */
  private void evictThrough(long last) {
    if (advanced && hasCrowd(clock + 1, clock + 1)) {
      // The cluster takes the next epoch's rows without time moving.
      take(waiting.headMap(clock + 1, true).values(), last, this::send);
    }
    int before = held;
    take(waiting.values(), last, row -> refuse(row, Verdict.FUTURE));
    evicted |= held < before;
  }

  private long medianEpoch() {
    long seen = 0;
    for (EpochBuffer buffer : waiting.values()) {
      seen += buffer.size();
      if (2 * seen >= held) {
        return buffer.epoch;
      }
    }
    throw new IllegalStateException("no rows wait");
  }

  private void take(Collection<EpochBuffer> buffers, long lastNumber, Consumer<Row> action) {
    for (EpochBuffer buffer : List.copyOf(buffers)) {
      held -= buffer.takeThrough(lastNumber, action);
      if (buffer.size() == 0) {
        waiting.remove(buffer.epoch);
      }
    }
  }

  private void send(Row row) {
    lastRowSent = Math.max(lastRowSent, row.number());
    target.send(row);
  }

  /** A row that could not have counted at any time is no loss, and its verdict says so. */
  private void refuse(Row row, Verdict verdict) {
    if (!row.placed()) {
      target.refuse(row, row.hasPosition() ? Verdict.OUTSIDE : Verdict.INACCURATE);
    } else if (verdict != Verdict.UNAVAILABLE && epochs.at(row.timeMillis()) < clock) {
      target.refuse(row, Verdict.LATE);
    } else {
      target.refuse(row, verdict);
    }
  }
}
