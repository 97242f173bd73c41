package throng.index.places;

import throng.index.counts.Approximation;
import throng.model.HoldbackSpec;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;

/**
 * One place's stored numbers in one epoch, with the rules that they were made under.
 *
 * @param since as in its {@link PlaceBlock}
 * @param admitted the share of phones that were not shed, at most 1
 * @param kept the share of the phones there that are in its numbers. For a while after the share
 *     that is admitted has changed, it may be another.
 */
public record PlaceSample(
    long epoch,
    long since,
    PlaceBlock.Entry entry,
    int k,
    double holdback,
    double admitted,
    Approximation kept) {

  /** One that has just the phones that were admitted. */
  public PlaceSample(
      long epoch, long since, PlaceBlock.Entry entry, int k, double holdback, double admitted) {
    this(epoch, since, entry, k, holdback, admitted, new Approximation(admitted, 0, 0));
  }

  StoredCount present() {
    return count(entry.present(), PlaceHoldback.PRESENT);
  }

  StoredCount visits() {
    return count(entry.visits(), PlaceHoldback.VISITS);
  }

  /** Whether the proxies followed the same phones, without a break, since an earlier sample. */
  boolean follows(PlaceSample earlier) {
    return since == earlier.since && admitted == earlier.admitted;
  }

  boolean hasLadder() {
    return !entry.visitors().isEmpty();
  }

  /** The different phones since the ladder's start with this index. */
  StoredCount visitors(int start) {
    return count(entry.visitors().get(start), PlaceHoldback.VISITORS);
  }

  private StoredCount count(int stored, PlaceHoldback kind) {
    HoldbackSpec spec = kind.spec(entry.depth()).scaled(holdback);
    return new StoredCount(stored, k, spec);
  }
}
