package throng.cli.feed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Rules;

/**
 * Puts a recording in time order, and moves the feed clock through the span that its {@link Survey}
 * finds. Rows wait here by epoch. When too many wait, the earlier half goes out.
 */
final class Replay {
  /** Rows that are this far out of order give the same result as sorted ones. */
  static final int WINDOW_ROWS = 2_000_000;

  /** A row waits for time until this many halves of the window have come after it. */
  private static final int MAX_HALVES = 4;

  private static final Duration STREAMS_MEMORY = Duration.ofHours(1);

  /** Where rows go. */
  interface Target {
    void advanceTo(long epoch);

    void send(Row row);

    void refuse(Row row, Verdict verdict);

    /** Refuses a row that lies outside the recording, and so has a wrong clock. */
    void refuseStray(Row row, Verdict verdict);

    /** Says, once, that time will go no further, so that the rest of a stream is refused. */
    void stopped(TimeInDoubt doubt);
  }

  private final Epochs epochs;
  private final Supplier<Rules> rules;
  private final Survey survey;
  private final int capacity;
  private final long firstClock;
  private final Target target;
  private final NavigableMap<Long, EpochBuffer> waiting = new TreeMap<>();

  /** The number of the last row in each of the latest halves of a window. */
  private final Deque<Long> halves = new ArrayDeque<>();

  private Span span = Span.EMPTY;

  /** Whether the span is that of the whole input. */
  private boolean settled;

  /** Why a stream's span falls short of its rows so far. */
  private @Nullable TimeInDoubt doubt;

  private long sent;
  private long lastRowSent;
  private long clock;
  private boolean advanced;
  private int held;
  private long added;
  private long addedAtPause;

  /** Takes the cluster's epoch or {@link Epochs#NONE}, and the most rows that may wait. */
  Replay(
      Epochs epochs,
      Supplier<Rules> rules,
      long clock,
      Survey survey,
      int capacity,
      Target target) {
    this.epochs = epochs;
    this.rules = rules;
    this.clock = clock;
    firstClock = clock;
    this.survey = survey;
    this.capacity = capacity;
    this.target = target;
  }

  /**
   * Says that the survey has seen every row of a file, before any is added. In a stream, each step
   * of time is decided from the rows so far, and goes as far as is safe.
   */
  void settle() throws TimeInDoubt {
    span = survey.span(clock);
    settled = true;
  }

  /** Says that all rows have been added, if a stream's span is wanted before {@link #finish}. */
  void settleStream() {
    decide();
    settled = true;
  }

  /** A replay of the same settled span, through another window. Call it before adding rows. */
  Replay trial(int window, Target tally) {
    Replay trial = new Replay(epochs, rules, clock, survey, window, tally);
    trial.span = span;
    trial.settled = true;
    return trial;
  }

  Span span() {
    return span;
  }

  void add(Row row) {
    if (!settled) {
      survey.add(row);
    }
    long epoch = epochs.at(row.timeMillis());
    if (advanced && epoch <= clock) {
      send(row);
    } else {
      // A late row that the open epoch would take waits too: sending it would close that epoch.
      boolean carried = epoch < clock && canStandIn(row, clock);
      waiting.computeIfAbsent(carried ? clock : epoch, at -> new EpochBuffer(at, clock)).add(row);
      held++;
    }
    if (++added % (capacity / 2) == 0) {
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

  /** Whether a row of an earlier epoch is still within the carry of this one. */
  boolean canStandIn(Row row, long epoch) {
    return row.timeMillis() >= epochs.referenceMillis(epoch) - rules.get().carryMillis();
  }

  /** At a pause in the input, moves time with the crowd. Rows ahead of it go on waiting. */
  void pause() {
    if (added > addedAtPause) {
      addedAtPause = added;
      decide();
      // Rows before the crowd may be the first of many phones that seldom report.
      if (advanced || !survey.mayYetStartEarlier(span, clock)) {
        releaseThrough(EpochBuffer.crowdedAt(waiting.descendingMap().values(), rules.get().k()));
      }
    }
  }

  /** Ends an input that was read to its end. It throws once every row has gone to the target. */
  void finish() throws TimeInDoubt {
    settleStream();
    releaseThrough(Long.MAX_VALUE);
    if (advanced
        && !waiting.tailMap(span.last(), false).isEmpty()
        && doubt == null
        && survey.endsThinly(span)) {
      refuseThinEnding();
    }
    take(waiting.values(), Long.MAX_VALUE, this::refuse);
    if (doubt != null && !span.equals(doubt.whole)) {
      throw doubt;
    }
  }

  /** Its rows may be true, so each is a loss if it could have counted beside others. */
  private void refuseThinEnding() {
    long carry = rules.get().carryMillis() / epochs.lengthMillis();
    Set<Long> crowded =
        waiting.keySet().stream()
            .filter(
                epoch ->
                    waiting.firstKey() <= clock + carry + 1
                        || hasCrowd(epoch - carry, epoch + carry))
            .collect(Collectors.toSet());
    for (EpochBuffer buffer : List.copyOf(waiting.values())) {
      Verdict verdict = crowded.contains(buffer.epoch) ? Verdict.FUTURE : Verdict.SPARSE;
      take(List.of(buffer), Long.MAX_VALUE, row -> target.refuse(row, reason(row, verdict)));
    }
  }

  private boolean hasCrowd(long first, long last) {
    return EpochBuffer.crowdedAt(waiting.subMap(first, true, last, true).values(), rules.get().k())
        != Epochs.NONE;
  }

  /** Ends an input that broke off. Any epoch that waits may lack rows, so none goes out. */
  void abandon() {
    take(
        waiting.values(),
        Long.MAX_VALUE,
        row -> target.refuse(row, reason(row, Verdict.UNAVAILABLE)));
  }

  private void decide() {
    if (settled) {
      return;
    }
    if (advanced) {
      forgetThePast();
    }
    Span found;
    try {
      // A sorted stream begins with its slow clocks, and may then leap to the right ones.
      boolean onlyStraysSent = sent * Timeline.STRAY_ONE_IN < added;
      found = survey.spanOfStream(firstClock, onlyStraysSent ? firstClock : clock);
      doubt = null;
    } catch (TimeInDoubt e) {
      found = e.safe;
      doubt = e;
    }
    span = advanced ? found.with(new Span(span.first(), clock)) : found;
  }

  /** Fast rows that wait would pass for a crowd without the rows that they came among. */
  private void forgetThePast() {
    List<EpochBuffer> oldestFirst =
        waiting.values().stream()
            .sorted(Comparator.comparingLong(each -> each.waitingSince))
            .toList();
    long crowded = EpochBuffer.crowdedAt(oldestFirst, rules.get().k());
    long since =
        crowded == Epochs.NONE ? clock : Objects.requireNonNull(waiting.get(crowded)).waitingSince;
    if (since != Epochs.NONE) {
      survey.forgetBefore(epochs.startMillis(since) - STREAMS_MEMORY.toMillis());
    }
  }

  private void makeRoom(long newest) {
    decide();
    releaseThrough(medianEpoch());
    if (doubt != null
        && !settled
        && clock >= span.last()
        && newest - lastRowSent >= capacity / 2
        && held > capacity - capacity / 4) {
      // The recording itself is about to be refused. All its rest must be, so that it can be fed
      // again.
      settled = true;
      target.stopped(doubt);
    }
    for (long number : halves) {
      if (held > capacity - capacity / 4) {
        evictThrough(number);
      }
    }
  }

  void releaseThrough(long limit) {
    if (span.isEmpty()) {
      return;
    }
    long last = Math.min(limit, Math.max(span.last(), clock));
    for (EpochBuffer buffer : List.copyOf(waiting.headMap(last, true).values())) {
      if (buffer.epoch < Math.max(span.first(), clock)) {
        take(List.of(buffer), Long.MAX_VALUE, this::refuse);
      } else if (buffer.anyPlaced()) {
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
      take(waiting.subMap(clock + 1, clock + 2).values(), last, this::send);
    }
    take(waiting.values(), last, this::refuse);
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
    if (row.placed() && epochs.at(row.timeMillis()) < span.first()) {
      refuse(row);
    } else {
      lastRowSent = Math.max(lastRowSent, row.number());
      sent++;
      target.send(row);
    }
  }

  /** Refuses a row that time has passed, or does not reach. */
  private void refuse(Row row) {
    long epoch = epochs.at(row.timeMillis());
    // A stream may yet get to a row that could wait no longer.
    long mayGrowBy = settled ? 0 : Survey.LEAP.toMillis() / epochs.lengthMillis();
    if (doubt != null && epoch > Math.max(clock, span.last())) {
      target.refuse(row, reason(row, Verdict.FUTURE));
    } else if (row.placed()
        && !span.isEmpty()
        && (epoch < span.first() || epoch - mayGrowBy > span.last())) {
      target.refuseStray(row, epoch < span.first() ? Verdict.LATE : Verdict.FUTURE);
    } else if (epoch < clock) {
      target.refuse(row, reason(row, Verdict.LATE));
    } else {
      // Beside the last recording's crowd, even one phone could have counted.
      boolean alone =
          span.isEmpty() && epoch - rules.get().carryMillis() / epochs.lengthMillis() > clock;
      target.refuse(row, reason(row, alone ? Verdict.SPARSE : Verdict.FUTURE));
    }
  }

  /** A row that could not have counted at any time is no loss, and its verdict says so. */
  private static Verdict reason(Row row, Verdict otherwise) {
    if (row.placed()) {
      return otherwise;
    }
    return row.hasPosition() ? Verdict.OUTSIDE : Verdict.INACCURATE;
  }
}
