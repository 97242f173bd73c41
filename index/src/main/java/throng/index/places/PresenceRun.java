package throng.index.places;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The phones present in some epochs in a row, all under the first one's conditions: their sum, and
 * the few epochs that may set a peak. Only those need an estimate of their own.
 *
 * <p>A phone that is counted raises the top of an estimate by more than one. A phone at the edge
 * raises it by less, and so does an uncounted one, while those are few. Where the low end is over
 * 0, three counted phones raise it by more than one at the edge lowers it.
 */
public final class PresenceRun {
  /** A blank is no number, so epochs are compared only with those that have the same blanks. */
  private static final int KINDS = 8;

  private record Kind(Contenders ofTop, Contenders ofLow) {}

  private final PlaceSample first;
  private final Presence conditions;
  private final PresenceSum sum = new PresenceSum();
  private final @Nullable Kind[] kinds = new Kind[KINDS];
  private int length;
  private long stored;
  private int fullest;
  private int mostStored;

  /** With no epoch yet. */
  public PresenceRun(PlaceSample first) {
    this.first = first;
    conditions = first.presence();
  }

  /** Takes the next epoch's stored numbers. */
  public void add(int present, int visits, int withUncounted, int withAtEdge, boolean settled) {
    Presence next = conditions.with(present, visits, withUncounted, withAtEdge, settled);
    long edgeBefore = sum.atEdge();
    sum.add(next);
    stored += present;
    if (present > mostStored) {
      mostStored = present;
      fullest = length;
    }
    long counted = PresenceSum.PARTS_OF_ONE * (long) present;
    long edge = sum.atEdge() - edgeBefore;
    long uncounted =
        next.noted() ? PresenceSum.PARTS_OF_ONE * (long) (withUncounted - next.base()) : 0;
    Kind rivals = kindOf(next);
    rivals.ofTop.add(counted, edge, uncounted > 0 ? 2 * uncounted : uncounted, length);
    rivals.ofLow.add(counted, -3 * edge, 0, length);
    length++;
  }

  private Kind kindOf(Presence one) {
    int kind =
        Integer.signum(one.stored())
            + 2 * Integer.signum(one.withUncounted())
            + (one.settled() ? 4 : 0);
    Kind known = kinds[kind];
    if (known == null) {
      known = new Kind(new Contenders(), new Contenders());
      kinds[kind] = known;
    }
    return known;
  }

  public int length() {
    return length;
  }

  /** The sum of the stored numbers of phones present. */
  public long stored() {
    return stored;
  }

  public PresenceSum sum(PlaceErrors errors) {
    return sum.under(first.kept(), errors);
  }

  /**
   * In order: the first epoch, the earliest with the highest count, and all that may set a peak.
   */
  public long[] extremes() {
    BitSet offsets = new BitSet();
    offsets.set(0);
    offsets.set(fullest);
    for (Kind kind : kinds) {
      if (kind != null) {
        kind.ofTop.markIn(offsets);
        kind.ofLow.markIn(offsets);
      }
    }
    return offsets.stream().mapToLong(offset -> first.epoch() + offset).toArray();
  }
}
