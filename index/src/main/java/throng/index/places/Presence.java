package throng.index.places;

import throng.index.counts.Approximation;
import throng.model.HoldbackSpec;
import throng.model.PlaceNotes;

/**
 * The numbers of a {@link PlaceSample} that tell how many phones were present.
 *
 * @param noted whether the {@link PlaceNotes} were stated
 * @param settled as the notes have it
 */
record Presence(
    int stored,
    int visits,
    int withUncounted,
    int withAtEdge,
    boolean noted,
    boolean settled,
    int k,
    HoldbackSpec holdback,
    HoldbackSpec notesHoldback) {
  /** That of another epoch under the same conditions. */
  Presence with(int present, int itsVisits, int uncounted, int atEdge, boolean isSettled) {
    return new Presence(
        present, itsVisits, uncounted, atEdge, noted, isSettled, k, holdback, notesHoldback);
  }

  StoredCount count() {
    return new StoredCount(stored, k, holdback);
  }

  /** The most phones that can have been there, with those that it states to be uncounted. */
  long most() {
    return count().most() + (noted ? note(withUncounted).most() - base() : 0);
  }

  /** The phones that the count may lack. */
  Uncounted uncounted() {
    StoredCount with = note(withUncounted);
    return new Uncounted(overBase(with.low()), overBase(with.high()));
  }

  /** Whether those are more than is stated of nobody. */
  boolean mayLackCrowd() {
    int floors = settled ? 1 : 2;
    return withUncounted - base() > floors * (k - 1);
  }

  /** The phones present that are moving at the edge, or k - 1 if they are fewer. */
  double atEdge() {
    return stored == 0 ? 0 : overBase(note(withAtEdge).expected());
  }

  /** The top of their {@link Approximation}. That of a blank already reaches down to nobody. */
  double mostAtEdge() {
    return stored == 0 ? 0 : overBase(note(withAtEdge).high());
  }

  private double overBase(double note) {
    return noted && note > base() ? note - base() : 0;
  }

  /** The stored number that the uncounted, and those at the edge, are added to. */
  int base() {
    return Math.max(stored, visits);
  }

  private StoredCount note(int number) {
    return new StoredCount(number, k, notesHoldback);
  }
}
