package throng.cli.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import throng.client.Verdict;
import throng.model.Epochs;
import throng.model.Parameters;

/**
 * Puts a recording in time order, and moves the feed clock with the bulk of it.
 *
 * <p>Rows wait here by epoch. When too many wait, the earlier half goes out, so time follows their
 * median and no minority can move it. When the input ends or pauses, what is left goes out, except
 * for {@linkplain #stray strays} beyond the bulk.
 *
 * <p>Rows with no position in the service area never move time. Otherwise a file whose latitudes
 * and longitudes are swapped would make its own correction late.
 */
final class Replay {
  /** Rows that are this far out of order give the same result as sorted ones. */
  static final int WINDOW_ROWS = 2_000_000;

  /** A longer silence separates two runs of rows. */
  private static final long HOLE_MILLIS = 300_000;

  /** A longer jump could expire history, so it takes more to be believed. */
  private static final long FAR_MILLIS = 86_400_000;

  /** A run is a minority if there are this many times as many other rows. */
  private static final int MINORITY = 10;

  /** Where rows go. */
  interface Target {
    void advanceTo(long epoch);

    void send(Row row);

    void refuse(Row row, Verdict verdict);
  }

  /** Which ends of the recording the user has named. No row is a stray towards such an end. */
  record Known(boolean start, boolean end) {}

  /** Epochs with no hole between them, with their rows, and whether any has k phones. */
  private record Run(long first, long last, long rows, boolean crowded) {}

  private final Parameters parameters;
  private final int k;
  private final int capacity;
  private final Known known;
  private final Target target;
  private final NavigableMap<Long, EpochBuffer> waiting = new TreeMap<>();
  private final NavigableMap<Long, EpochBuffer> unplaced = new TreeMap<>();
  private long clock;
  private boolean advanced;
  private int held;
  private int heldUnplaced;
  private long sent;
  private long lastRowSent;
  private int rowsAtClock;
  private int freshAtClock;

  /** Takes the cluster's current epoch, or {@link Epochs#NONE}, and the most rows to hold. */
  Replay(Parameters parameters, int k, long clock, int capacity, Known known, Target target) {
    this.known = known;
    this.k = k;
    this.parameters = parameters;
    this.clock = clock;
    this.capacity = capacity;
    this.target = target;
  }

  void add(Row row) {
    if (advanced && row.epoch() <= clock) {
      int atClock = row.epoch() == clock ? 1 : 0;
      rowsAtClock += atClock;
      freshAtClock += atClock;
      send(row);
    } else if (row.epoch() < clock) {
      target.send(row);
    } else {
      waiting.computeIfAbsent(row.epoch(), EpochBuffer::new).add(row);
      held++;
      makeRoom();
    }
    evictOldRows(row.number());
  }

  /** Adds a row that is outside or has no position. It goes out if time reaches it. */
  void addUnplaced(Row row) {
    if (advanced && row.epoch() <= clock) {
      target.send(row);
    } else {
      unplaced.computeIfAbsent(row.epoch(), EpochBuffer::new).add(row);
      heldUnplaced++;
      makeRoom();
    }
    evictOldRows(row.number());
  }

  /**
   * At a pause in the input, moves time to where most of the rows since the last pause were. Those
   * ahead of that wait, in case more rows bear them out.
   */
  void pause() {
    long end = endOfBulk();
    int most = waiting.values().stream().mapToInt(b -> b.fresh).reduce(freshAtClock, Math::max);
    waiting.headMap(end, true).descendingMap().values().stream()
        .filter(buffer -> buffer.fresh > 0 && buffer.fresh * MINORITY >= most)
        .findFirst()
        .ifPresent(buffer -> releaseThrough(buffer.epoch));
    waiting.values().forEach(buffer -> buffer.fresh = 0);
    freshAtClock = 0;
  }

  /** Ends the input. */
  void finish() {
    long end = endOfBulk();
    if (end != Epochs.NONE) {
      releaseThrough(known.end ? end : withoutFastPhone(end));
    }
    refuseTheRest();
    refuseUnplacedBefore(Long.MAX_VALUE);
  }

  /**
   * Time does not follow the rows that are left. Those that go on from the recording in order, but
   * are too few to count, are sparse. So are all, if there is no clock for them to be ahead of.
   */
  private void refuseTheRest() {
    boolean goesOn = held > 1;
    long reached = clock;
    while (!waiting.isEmpty()) {
      EpochBuffer buffer = waiting.firstEntry().getValue();
      goesOn &=
          buffer.firstNumber() > lastRowSent
              && buffer.epoch - reached <= epochsIn(parameters.retentionMillis());
      boolean sparse = clock == Epochs.NONE || (goesOn && !buffer.hasPhones(k));
      reached = buffer.epoch;
      take(buffer.epoch, row -> target.refuse(row, sparse ? Verdict.SPARSE : Verdict.FUTURE));
    }
  }

  /** The last epoch of the last run that is no stray, or {@link Epochs#NONE}. */
  private long endOfBulk() {
    List<Run> runs = runs();
    for (int i = runs.size() - 1; i >= 0; i--) {
      Run run = runs.get(i);
      long before = i > 0 ? runs.get(i - 1).last() : clock;
      boolean joinsClock = i == 0 && run.first() - clock <= epochsIn(HOLE_MILLIS);
      if (known.end
          || joinsClock
          || !stray(run, before == Epochs.NONE ? 0 : run.first() - before)) {
        return run.last();
      }
    }
    return Epochs.NONE;
  }

  /** A crowd that ends in a few minutes of single rows has a phone whose clock is fast. */
  private long withoutFastPhone(long end) {
    Optional<EpochBuffer> shared =
        waiting.headMap(end, true).descendingMap().values().stream()
            .filter(buffer -> buffer.size() > 1)
            .findFirst();
    long epoch = shared.map(buffer -> buffer.epoch).orElse(clock);
    boolean crowd = shared.map(EpochBuffer::size).orElse(rowsAtClock) >= k;
    return crowd && end - epoch <= epochsIn(HOLE_MILLIS) ? Math.min(end, epoch + 1) : end;
  }

  /**
   * Whether a run that lies {@code distance} epochs from the others is more likely a wrong clock
   * than a part of the recording. Doubt falls on runs in which no epoch has k phones: those would
   * be refused in any case, so that doubting them loses no count.
   */
  private boolean stray(Run run, long distance) {
    boolean thin = !run.crowded();
    boolean far = distance > epochsIn(FAR_MILLIS);
    long others = Math.min(capacity, sent + held) - run.rows();
    return run.rows() == 1
        || ((thin || far) && run.rows() * MINORITY <= others)
        || (thin && far && (clock != Epochs.NONE || run.rows() < others));
  }

  private void makeRoom() {
    if (held + heldUnplaced < capacity) {
      return;
    }
    if (held > heldUnplaced) {
      releaseThrough(medianEpoch());
    } else if (endOfBulk() != Epochs.NONE) {
      // These rows are few enough that they might all be strays.
      releaseThrough(Math.min(medianEpoch(), endOfBulk()));
    }
    if (heldUnplaced >= capacity / 2) {
      refuseUnplacedBefore(Long.MAX_VALUE);
    }
  }

  private void releaseThrough(long last) {
    if (clock == Epochs.NONE && !known.start) {
      refuseEarlyStrays(last);
    }
    while (!waiting.isEmpty() && waiting.firstKey() <= last) {
      clock = waiting.firstKey();
      rowsAtClock = waiting.firstEntry().getValue().size();
      advanced = true;
      target.advanceTo(clock);
      take(clock, this::send);
      while (!unplaced.isEmpty() && unplaced.firstKey() <= clock) {
        takeUnplaced(unplaced.firstKey(), target::send);
      }
    }
  }

  /**
   * A cluster's history must not begin in 1970 for the sake of one row. Nearer rows are replayed,
   * since going back to them costs no other row.
   */
  private void refuseEarlyStrays(long last) {
    List<Run> runs = runs();
    for (int i = 0; runs.get(i).last() < last; i++) {
      Run run = runs.get(i);
      long distance = runs.get(i + 1).first() - run.last();
      if (distance <= epochsIn(parameters.retentionMillis()) || !stray(run, distance)) {
        return;
      }
      while (waiting.firstKey() <= run.last()) {
        take(waiting.firstKey(), row -> target.refuse(row, Verdict.LATE));
      }
    }
  }

  /** A row that time has not caught up with must not hold up the verdicts after it for ever. */
  private void evictOldRows(long newest) {
    if (newest % (capacity / 2) != 0) {
      return;
    }
    long number = newest - 2L * capacity;
    refuseUnplacedBefore(number);
    for (EpochBuffer buffer : List.copyOf(waiting.values())) {
      if (buffer.firstNumber() < number) {
        // The cluster takes the next epoch's rows without time moving.
        boolean next = advanced && buffer.epoch == clock + 1;
        take(buffer.epoch, next ? this::send : row -> target.refuse(row, Verdict.FUTURE));
      }
    }
  }

  private void refuseUnplacedBefore(long number) {
    for (EpochBuffer buffer : List.copyOf(unplaced.values())) {
      if (buffer.firstNumber() < number) {
        takeUnplaced(
            buffer.epoch,
            row -> target.refuse(row, row.hasPosition() ? Verdict.OUTSIDE : Verdict.INACCURATE));
      }
    }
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

  private List<Run> runs() {
    List<Run> runs = new ArrayList<>();
    for (Map.Entry<Long, EpochBuffer> entry : waiting.entrySet()) {
      long epoch = entry.getKey();
      int rows = entry.getValue().size();
      boolean crowded = entry.getValue().hasPhones(k);
      if (runs.isEmpty() || epoch - runs.get(runs.size() - 1).last() > epochsIn(HOLE_MILLIS)) {
        runs.add(new Run(epoch, epoch, rows, crowded));
      } else {
        Run run = runs.remove(runs.size() - 1);
        runs.add(new Run(run.first(), epoch, run.rows() + rows, run.crowded() || crowded));
      }
    }
    return runs;
  }

  private long epochsIn(long millis) {
    return millis / parameters.epochMillis();
  }

  private void take(long epoch, Consumer<Row> action) {
    EpochBuffer buffer = waiting.remove(epoch);
    held -= buffer.size();
    buffer.forEach(action);
  }

  private void takeUnplaced(long epoch, Consumer<Row> action) {
    EpochBuffer buffer = unplaced.remove(epoch);
    heldUnplaced -= buffer.size();
    buffer.forEach(action);
  }

  private void send(Row row) {
    sent++;
    lastRowSent = Math.max(lastRowSent, row.number());
    target.send(row);
  }
}
