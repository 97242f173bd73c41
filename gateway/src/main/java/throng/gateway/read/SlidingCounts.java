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
 * moved on by an epoch needs only that one counted. An area's shorter windows read from its
 * longest. Threads may share it.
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

  /** An area's last counts of each span, which are of at most so many epochs. */
  private record Kept(int epochs, AtomicReferenceArray<Last> bySpan) {}

  private final Map<Area, Kept> areas = new MapMaker().weakKeys().makeMap();

  /**
   * Keeps an area's counts, for questions that each read so many stored epochs, for as long as the
   * caller keeps the area. It gives the most bytes that this takes, which the caller is charged.
   */
  public int keep(Area area, long epochs) {
    int wanted = (int) Math.min(MAX_EPOCHS, epochs);
    Kept kept = areas.get(area);
    if (kept == null || kept.epochs < wanted) {
      kept = new Kept(wanted, new AtomicReferenceArray<>(SPANS));
      areas.put(area, kept);
    }
    return SPANS * kept.epochs * Counts.BYTES_PER_EPOCH;
  }

  /**
   * Counts that have some epochs of a span. The caller must not change them.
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
    Kept kept = areas.get(area);
    int slot = Math.floorMod(span, SPANS);
    Last last = kept == null ? null : kept.bySpan.get(slot);
    last = last != null && last.source.equals(source) ? last : null;
    BitSet unknown = (BitSet) wanted.clone();
    if (last != null) {
      unknown.andNot(last.whole);
      if (unknown.isEmpty()) {
        return last.counts;
      }
    }
    int first = unknown.nextSetBit(0);
    Counts counts = new Counts(firstEpoch + first, unknown.length() - first);
    counter.accept(counts);
    if (last != null && counts.length() < to - from) {
      Counts fresh = counts;
      counts = new Counts(from, (int) (to - from));
      counts.copyFrom(last.counts);
      counts.copyFrom(fresh);
    }
    if (kept != null && to - from <= kept.epochs && (last == null || supersedes(wanted, last))) {
      kept.bySpan.set(slot, new Last(source, wanted, counts));
    }
    return counts;
  }

  /** Whether some epochs are about as many as the last, or those are of no more use. */
  private static boolean supersedes(BitSet wanted, Last last) {
    int epochs = wanted.cardinality();
    return 2 * epochs > last.counts.length() || (epochs > 1 && !wanted.intersects(last.whole));
  }
}
