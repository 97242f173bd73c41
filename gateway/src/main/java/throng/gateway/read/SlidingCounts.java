package throng.gateway.read;

import com.google.common.collect.MapMaker;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import throng.index.area.Area;
import throng.index.counts.Counts;

/**
 * Keeps the last counts of areas that are asked about again and again, so that a window which has
 * moved on by an epoch needs only that one counted. Threads may share it.
 */
public final class SlidingCounts {
  /** Of each span. Longer counts are not kept. */
  private static final int MAX_EPOCHS = 128;

  /** The last hour lies in two. */
  private static final int SPANS = 2;

  /**
   * Counts of the indexes that {@code source} stands for.
   *
   * @param whole the epochs, from their span's first, whose blocks were then all there
   */
  private record Last(Object source, BitSet whole, Counts counts) {}

  private final Map<Area, AtomicReferenceArray<Last>> areas = new MapMaker().weakKeys().makeMap();

  /** The most that is kept for an area whose questions each read so many stored epochs. */
  public static int heapBytes(long epochs) {
    return (int) Math.min(SPANS * MAX_EPOCHS, epochs) * Counts.BYTES_PER_EPOCH;
  }

  /**
   * Keeps an area's counts for as long as the caller, which is charged for them, keeps the area.
   */
  public void keep(Area area) {
    areas.computeIfAbsent(area, absent -> new AtomicReferenceArray<>(SPANS));
  }

  /**
   * The counts of some epochs of a span, from the first of them to the last.
   *
   * @param wanted counted from {@code firstEpoch}, the span's first
   * @param counter adds an area's numbers to the counts that it is given
   */
  Counts count(
      Area area,
      Object source,
      long span,
      long firstEpoch,
      BitSet wanted,
      Consumer<Counts> counter) {
    long from = firstEpoch + wanted.nextSetBit(0);
    long to = firstEpoch + wanted.length();
    Counts counts = new Counts(from, (int) (to - from));
    AtomicReferenceArray<Last> kept = to - from <= MAX_EPOCHS ? areas.get(area) : null;
    if (kept == null) {
      counter.accept(counts);
      return counts;
    }
    Last last = kept.get(Math.floorMod(span, SPANS));
    BitSet unknown = (BitSet) wanted.clone();
    if (last != null && last.source.equals(source)) {
      unknown.andNot(last.whole);
      counts.copyFrom(last.counts);
    }
    if (!unknown.isEmpty()) {
      int first = unknown.nextSetBit(0);
      Counts others = new Counts(firstEpoch + first, unknown.length() - first);
      counter.accept(others);
      counts.copyFrom(others);
    }
    if (!wanted.get(0)) {
      // The window has left the span before.
      kept.updateAndGet(
          Math.floorMod(span - 1, SPANS),
          old -> old == null || old.counts.first() < from ? null : old);
    }
    kept.set(Math.floorMod(span, SPANS), new Last(source, wanted, counts));
    return counts;
  }
}
