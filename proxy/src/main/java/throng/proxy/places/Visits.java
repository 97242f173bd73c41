package throng.proxy.places;

import com.google.common.base.Preconditions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;
import throng.model.Input;
import throng.model.Output;
import throng.model.Place;
import throng.model.VisitorLadder;

/**
 * What one shard remembers of named places after an epoch: the phones in or near one, and who has
 * visited in the last 25 hours. It never changes, and the same steps give the same bytes on every
 * proxy. It takes 16 to 32 bytes for each watched phone, and 16 for each visitor of each place.
 */
public final class Visits {
  /** A new shard, or one whose memory was lost. It counts from its first step. */
  public static final Visits NONE =
      new Visits(
          Epochs.NONE,
          UnprovedStays.NONE,
          Epochs.NONE,
          Epochs.NONE,
          new long[0],
          VisitorLog.EMPTY,
          PlaceCounters.EMPTY);

  /** A quarter of a megabyte, like a chunk of a phone table. */
  private static final int PART_LONGS = 1 << 15;

  private final long since;
  private final UnprovedStays unproved;
  private final long epoch;

  /** If the epoch is the last of its slot, the next slot; otherwise {@link Epochs#NONE}. */
  private final long ladderEnd;

  private final long[] watched;
  private final VisitorLog log;
  private final PlaceCounters counters;

  private Visits(
      long since,
      UnprovedStays unproved,
      long epoch,
      long ladderEnd,
      long[] watched,
      VisitorLog log,
      PlaceCounters counters) {
    this.since = since;
    this.unproved = unproved;
    this.epoch = epoch;
    this.ladderEnd = ladderEnd;
    this.watched = watched;
    this.log = log;
    this.counters = counters;
  }

  /** Starts on a later epoch. Those between are gaps. */
  public Step step(long next, PlaceIndex index, long carryMillis) {
    return step(next, index, carryMillis, phone -> false);
  }

  /** Starts on one that sheds some phones. They are not present, since answers make up for them. */
  public Step step(long next, PlaceIndex index, long carryMillis, LongPredicate shed) {
    Preconditions.checkArgument(next > epoch, "epoch %s is not after %s", next, epoch);
    return new Step(this, next, index, carryMillis, shed);
  }

  /** The epoch's counts. In a slot's last epoch this reads every record. */
  public PlaceTally tally() {
    return new PlaceTally(
        since,
        unproved.lastFault(),
        counters,
        ladderEnd == Epochs.NONE ? CountTable.EMPTY : ladder());
  }

  /** Remembers only those who are present, as if they had all come in this epoch. */
  public Visits afresh() {
    return new Visits(
        epoch, unproved, epoch, ladderEnd, watched, log.onlyPresent(), counters.afresh());
  }

  /** What its phones take of the heap. */
  public long heapBytes() {
    return arrays().stream().mapToLong(array -> (long) array.length * Long.BYTES).sum();
  }

  /** How many parts a {@link Copy} needs. */
  public int parts() {
    return 1 + slices(arrays()).size();
  }

  /** The first part has the counts and the arrays' lengths, and each other a slice of an array. */
  public byte[] part(int index) {
    if (index == 0) {
      Output out = new Output().signed(since).signed(epoch).signed(ladderEnd);
      unproved.write(out);
      counters.write(out);
      arrays().forEach(array -> out.unsigned(array.length));
      return out.toByteArray();
    }
    LongBuffer slice = slices(arrays()).get(index - 1);
    ByteBuffer bytes = ByteBuffer.allocate(slice.remaining() * Long.BYTES);
    bytes.asLongBuffer().put(slice);
    return bytes.array();
  }

  private List<long[]> arrays() {
    return Stream.concat(Stream.of(watched), log.runs().stream()).toList();
  }

  private static List<LongBuffer> slices(List<long[]> arrays) {
    List<LongBuffer> slices = new ArrayList<>();
    for (long[] array : arrays) {
      for (int from = 0; from < array.length; from += PART_LONGS) {
        slices.add(LongBuffer.wrap(array, from, Math.min(PART_LONGS, array.length - from)));
      }
    }
    return slices;
  }

  private CountTable ladder() {
    if (log.isEmpty()) {
      return CountTable.EMPTY;
    }
    long[] starts = VisitorLadder.starts(ladderEnd);
    int[] startByAge = new int[(int) (ladderEnd - starts[starts.length - 1]) + 1];
    for (int age = 1, start = 0; age < startByAge.length; age++) {
      start += ladderEnd - age < starts[start] ? 1 : 0;
      startByAge[age] = start;
    }
    CountTable.Builder counts = new CountTable.Builder(starts.length);
    log.forEach(
        (phone, record) -> {
          long age = ladderEnd - VisitorRecord.lastSlot(record, ladderEnd - 1);
          if (age < startByAge.length) {
            counts.row(VisitorRecord.place(record))[startByAge[(int) age]]++;
          }
        });
    return counts.build();
  }

  /** Puts another proxy's visits together from their parts, in order. */
  public static final class Copy {
    private final Deque<LongBuffer> unfilled = new ArrayDeque<>();
    private @Nullable Visits visits;

    public void add(byte[] part) {
      if (visits != null) {
        unfilled.remove().put(ByteBuffer.wrap(part).asLongBuffer());
        return;
      }
      Input in = new Input(part);
      long since = in.signed();
      long epoch = in.signed();
      long ladderEnd = in.signed();
      UnprovedStays unproved = UnprovedStays.read(in);
      PlaceCounters counters = PlaceCounters.read(in);
      List<long[]> arrays = new ArrayList<>();
      while (in.remaining() > 0) {
        arrays.add(new long[in.upTo(Integer.MAX_VALUE)]);
      }
      VisitorLog log = new VisitorLog(List.copyOf(arrays.subList(1, arrays.size())));
      visits = new Visits(since, unproved, epoch, ladderEnd, arrays.get(0), log, counters);
      unfilled.addAll(slices(arrays));
    }

    public Visits finish() {
      if (visits == null || !unfilled.isEmpty()) {
        throw new IllegalStateException("some parts are missing");
      }
      return visits;
    }
  }

  /** One epoch's scan. Its time goes with the phones near places, not with the day's visitors. */
  public static final class Step {
    private final Visits before;
    private final long epoch;
    private final PlaceIndex index;
    private final LongPredicate shed;
    private final VisitCounter counter;
    private final WatchedPhone current;
    private final LongArrayList watched;
    private final SightingBatch batch = new SightingBatch();

    /** The first of the watched phones that the scan has yet to reach, and its row. */
    private long nextPhone;

    private int nextRow;

    /**
     * The rows of the watched phones that are awaited or removed, and the first that may yet be.
     */
    private final BitSet awaited = new BitSet();

    private final BitSet removed = new BitSet();
    private int markedRow;

    private UnprovedStays unproved;

    /** The earliest start of a fault that is first noted now: carried reports hid it until then. */
    private final long carriedFrom;

    private Step(
        Visits before, long epoch, PlaceIndex index, long carryMillis, LongPredicate shed) {
      this.shed = shed;
      this.before = before;
      this.epoch = epoch;
      this.index = index;
      Epochs epochs = index.epochs();
      long previous = before.epoch == Epochs.NONE ? epoch : before.epoch;
      unproved = before.epoch == Epochs.NONE ? UnprovedStays.unknownBefore(epoch) : before.unproved;
      if ((epoch - previous - 1) * epochs.lengthMillis() > carryMillis) {
        unproved = unproved.withFault(previous + 1, epoch);
      }
      carriedFrom = previous - carryMillis / epochs.lengthMillis();
      long slot = epochs.slot(epoch);
      counter = new VisitCounter(before.log, epochs.slot(previous), slot);
      current =
          new WatchedPhone(
              index,
              counter,
              slot,
              slot != epochs.slot(previous),
              (epoch - previous) * epochs.lengthMillis() / 1000,
              Place.silentMillis(carryMillis) / 1000);
      watched = new LongArrayList(before.watched.length + before.watched.length / 16);
      reach(0);
    }

    /**
     * Takes each phone that has a position in the epoch, in rising order.
     *
     * @param phone from 0 to under 2<sup>57</sup>
     * @param moving whether its report has a vector
     * @param fresh whether no earlier step had that report
     */
    public void see(long phone, int longitudeE7, int latitudeE7, boolean moving, boolean fresh) {
      if (batch.add(phone, longitudeE7, latitudeE7, moving, fresh)) {
        batch.drain(index, this::watch);
      }
    }

    /** Notes that overload or a failing source keeps some phones out of this epoch, anywhere. */
    public void noteFault() {
      unproved = unproved.withFault(carriedFrom, epoch);
    }

    /** Takes each phone whose silence may be its source's fault, in the same rising order. */
    public void await(long phone) {
      mark(phone, awaited);
    }

    /** Takes each phone that is in no place from this epoch on, in the same rising order. */
    public void remove(long phone) {
      mark(phone, removed);
    }

    private void mark(long phone, BitSet marks) {
      long[] rows = before.watched;
      while (markedRow < rows.length && WatchedPhone.phone(rows, markedRow) < phone) {
        markedRow += WatchedPhone.length(rows, markedRow);
      }
      if (markedRow < rows.length && WatchedPhone.phone(rows, markedRow) == phone) {
        marks.set(markedRow);
      }
    }

    public Visits finish() {
      batch.drain(index, this::watch);
      missUpTo(Long.MAX_VALUE);
      Epochs epochs = index.epochs();
      long end = epochs.slot(epoch + 1);
      unproved = unproved.withWaiting(counter.waiting());
      return new Visits(
          before.since == Epochs.NONE ? epoch : before.since,
          unproved,
          epoch,
          end == epochs.slot(epoch) ? Epochs.NONE : end,
          watched.toLongArray(),
          counter.nextLog(),
          counter.nextCounters(before.counters, unproved.overdue(epoch, index)));
    }

    private void watch(
        long phone, int longitudeE7, int latitudeE7, boolean moving, boolean fresh, boolean near) {
      missUpTo(phone);
      if (phone == nextPhone) {
        current.load(before.watched, nextRow);
        advance();
        current.see(longitudeE7, latitudeE7, moving, fresh);
        if (near || current.inPlace()) {
          current.save(watched);
        }
      } else if (near) {
        current.appear(phone, longitudeE7, latitudeE7, moving);
        current.save(watched);
      }
    }

    private void missUpTo(long phone) {
      for (; nextPhone < phone; advance()) {
        current.load(before.watched, nextRow);
        if (removed.get(nextRow)) {
          current.leave();
        } else if (current.miss(shed.test(nextPhone), awaited.get(nextRow))) {
          current.save(watched);
        }
      }
    }

    private void advance() {
      reach(nextRow + WatchedPhone.length(before.watched, nextRow));
    }

    private void reach(int row) {
      nextRow = row;
      nextPhone =
          nextRow < before.watched.length
              ? WatchedPhone.phone(before.watched, nextRow)
              : Long.MAX_VALUE;
    }
  }
}
