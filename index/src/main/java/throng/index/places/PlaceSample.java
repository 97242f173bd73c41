package throng.index.places;

import java.util.Objects;
import throng.index.counts.Approximation;
import throng.model.EpochTotals;
import throng.model.HoldbackSpec;
import throng.model.PlaceBlock;
import throng.model.PlaceHoldback;
import throng.model.PlaceNotes;

/**
 * One place's stored numbers in one epoch, with the rules that they were made under.
 *
 * @param since as in its {@link PlaceBlock}
 * @param admitted the share of phones that were not shed, at most 1
 * @param kept the share of the phones there that are in its numbers. For a while after the share
 *     that is admitted has changed, it may be another.
 * @param settled whether all who are there have had the time to prove the place's {@code min_stay}
 * @param estimator the one that its manifest names
 */
public record PlaceSample(
    long epoch,
    long since,
    PlaceBlock.Entry entry,
    int k,
    double holdback,
    double admitted,
    Approximation kept,
    boolean settled,
    int estimator) {

  /** One that has just the phones that were admitted, under the newest estimator. */
  public PlaceSample(
      long epoch, long since, PlaceBlock.Entry entry, int k, double holdback, double admitted) {
    this(
        epoch,
        since,
        entry,
        k,
        holdback,
        admitted,
        new Approximation(admitted, 0, 0),
        entry.notes() == null || entry.notes().settled(),
        EpochTotals.CURRENT_ESTIMATOR);
  }

  StoredCount present() {
    return count(entry.present(), PlaceHoldback.PRESENT);
  }

  /** The most phones that can have been there, with those that it states to be uncounted. */
  public long most() {
    return presence().most();
  }

  Presence presence() {
    PlaceNotes notes = notes();
    return new Presence(
        entry.present(),
        entry.visits(),
        notes.withUncounted(),
        notes.withAtEdge(),
        noted(),
        notes.settled(),
        k,
        spec(PlaceHoldback.PRESENT),
        spec(PlaceHoldback.NOTES));
  }

  /** Whether the proxies stated their {@link PlaceNotes}, as releases up to 0.4.0 did not. */
  public boolean noted() {
    return entry.notes() != null;
  }

  StoredCount spent() {
    return count(notes().spent(), PlaceHoldback.NOTES);
  }

  /** The day's visits that ended at the edge; or their phones, if few; and at least k - 1. */
  double edgeVisits() {
    return Math.max(
        0, count(notes().withEdgeVisits(), PlaceHoldback.VISITS).expected() - entry.visits());
  }

  /** This slot's returns in one band, with the mean holdback. A blank stands for none. */
  long returns(int band) {
    int stored = notes().returns().get(band);
    return stored == 0 ? 0 : Math.round(count(stored, PlaceHoldback.NOTES).expected());
  }

  /** About the most returns that go unstated, since fewer than k phones could have made them. */
  double hiddenReturns() {
    return PlaceNotes.MOST_RETURNS * (k - 1) + 1 + spent().spec().mean();
  }

  /** Whether each of its {@link #returns} is the same as another's. */
  boolean hasReturnsOf(PlaceSample other) {
    return notes().returns().equals(other.notes().returns())
        && entry.depth() == other.entry.depth()
        && holdback == other.holdback;
  }

  private PlaceNotes notes() {
    return Objects.requireNonNullElse(entry.notes(), PlaceNotes.USUAL);
  }

  StoredCount visits() {
    return count(entry.visits(), PlaceHoldback.VISITS);
  }

  /** Whether the proxies followed the same phones, without a break, since an earlier sample. */
  boolean follows(PlaceSample earlier) {
    return since == earlier.since && admitted == earlier.admitted;
  }

  /** Whether another's stored numbers mean what they would in this one. */
  public boolean hasConditionsOf(PlaceSample other) {
    return follows(other)
        && noted() == other.noted()
        && entry.depth() == other.entry.depth()
        && k == other.k
        && holdback == other.holdback
        && kept.equals(other.kept);
  }

  boolean hasLadder() {
    return !entry.visitors().isEmpty();
  }

  /** The different phones since the ladder's start with this index. */
  StoredCount visitors(int start) {
    return count(entry.visitors().get(start), PlaceHoldback.VISITORS);
  }

  private StoredCount count(int stored, PlaceHoldback kind) {
    return new StoredCount(stored, k, spec(kind));
  }

  private HoldbackSpec spec(PlaceHoldback kind) {
    return kind.spec(entry.depth()).scaled(holdback);
  }
}
