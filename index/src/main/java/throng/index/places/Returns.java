package throng.index.places;

import com.google.common.primitives.ImmutableIntArray;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.Place;
import throng.model.PlaceNotes;
import throng.model.VisitorLadder;

/**
 * The visits after some sample by phones that had been there before, as the proxies state them. It
 * is given each later sample in order.
 */
final class Returns {
  private static final ImmutableIntArray AGES = PlaceNotes.RETURN_AGES;

  private final Epochs epochs;
  private final long[] byAge = new long[AGES.length()];
  private final PlaceSample after;
  private PlaceSample last;

  /** The slot of the last sample, and the first epoch after it. */
  private long slot;

  private long slotEnd;

  private boolean stated = true;

  /** Up to this epoch, shed phones are being taken again. */
  private long retakingUntil = Long.MIN_VALUE;

  Returns(Epochs epochs, PlaceSample after) {
    this.epochs = epochs;
    this.after = after;
    last = after;
    enterSlot();
  }

  void add(PlaceSample sample) {
    boolean sameSlot = sample.epoch() < slotEnd;
    if (!sameSlot || !sample.hasReturnsOf(last)) {
      for (int band = 0; band < byAge.length; band++) {
        byAge[band] += sample.returns(band) - (sameSlot ? last.returns(band) : 0);
      }
    }
    if (!sample.noted()) {
      stated = false;
      if (sample.admitted() > last.admitted()) {
        retakingUntil = sample.epoch() + Place.REPORT_MILLIS / epochs.lengthMillis();
      }
      // A block with no notes does not say who came back, but after an overload nearly all did.
      if (sample.epoch() <= retakingUntil && !last.visits().blank()) {
        byAge[0] += Math.max(0, sample.visits().stored() - last.visits().stored());
      }
    }
    last = sample;
    if (!sameSlot) {
      enterSlot();
    }
  }

  private void enterSlot() {
    slot = epochs.slot(last.epoch());
    slotEnd = (slot + 1) * epochs.perSlot();
  }

  /** Whether it needs the next sample, and not just the last of each slot. */
  boolean needsEach() {
    return last.epoch() < retakingUntil;
  }

  /** All that may be of phones that were there in a window from this epoch on. */
  long stored(long from) {
    long slots = slotsSince(from);
    long sum = 0;
    for (int band = 0; band < byAge.length && youngest(band) <= slots; band++) {
      sum += Math.max(0, byAge[band]);
    }
    return sum;
  }

  /**
   * How many of some arrivals were of such phones.
   *
   * @param had the window's visitors up to the sample that the returns are after
   */
  Approximation among(double arrivals, long from, double had) {
    long slots = slotsSince(from);
    double surely = 0;
    double likely = 0;
    for (int band = 0; band < byAge.length && youngest(band) <= slots; band++) {
      long returns = Math.max(0, byAge[band]);
      boolean inside = AGES.get(band) < slots;
      // Most of the latest band have only stepped out.
      likely +=
          band == 0 || inside || returns == 0 ? returns : returns * shareInside(band, slots, had);
      surely += stated && inside ? returns : 0;
    }
    double most = stated ? stored(from) + last.hiddenReturns() : arrivals;
    return Approximation.between(surely, likely, most).within(0, Math.max(0, arrivals));
  }

  /**
   * Of a band that reaches back past the window's start. It goes by the share of the band's earlier
   * visitors that were in the window, or by the clock if they are few or no ladder shows them.
   */
  private double shareInside(int band, long slots, double had) {
    double clock = (slots - youngest(band) + 0.5) / (AGES.get(band) - youngest(band) + 1);
    if (!after.hasLadder()) {
      return clock;
    }
    long[] starts = VisitorLadder.starts(epochs.slot(after.epoch() + 1));
    double later = youngest(band) == 1 ? 0 : visitors(starts, youngest(band) - 1L);
    double few = after.visitors(0).threshold();
    double inside = Math.max(0, Math.min(had, visitors(starts, slots)) - later);
    return (inside + few * clock)
        / (Math.max(inside, visitors(starts, AGES.get(band)) - later) + few);
  }

  /** Those since the ladder's first start that is so many slots old, or since its oldest. */
  private double visitors(long[] starts, long age) {
    int start = 0;
    while (start < starts.length - 1 && starts[start] > slot - age) {
      start++;
    }
    return after.visitors(start).expected();
  }

  private long slotsSince(long epoch) {
    return slot - epochs.slot(epoch);
  }

  private static int youngest(int band) {
    return band == 0 ? 0 : AGES.get(band - 1) + 1;
  }
}
