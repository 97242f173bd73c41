package throng.index.places;

import java.util.Objects;
import throng.model.Epochs;

/** The visits that began or ended between two samples, from the visits since midnight. */
record VisitFlow(Epochs epochs, PlaceHistory history) {
  /** As stored: none if either number is blank, or midnight came between. */
  long storedArrivals(PlaceSample after, PlaceSample through) {
    return day(after) != day(through) || after.visits().blank()
        ? 0
        : Math.max(0, through.visits().stored() - after.visits().stored());
  }

  /** The most phones that can have come after one sample, up to another. */
  long mostArrivals(PlaceSample after, PlaceSample through) {
    if (after.epoch() == through.epoch()) {
      return 0;
    }
    StoredCount visits = through.visits();
    if (day(after) == day(through)) {
      return visits.most() - (visits.blank() ? 0 : after.visits().stored());
    }
    return visits.most() + mostArrivals(after, last(after, midnight(through)));
  }

  /** Expected. Noise can make it negative. */
  double arrivals(PlaceSample after, PlaceSample through) {
    long restart = Math.max(midnight(through), through.since());
    if (restart <= after.epoch()) {
      return visits(through) - visits(after);
    }
    // The count starts again from those who are present.
    PlaceSample before = last(after, restart);
    PlaceSample first =
        Objects.requireNonNullElse(history.first(restart, through.epoch()), through);
    return arrivals(after, before) + visits(through) - visits(first);
  }

  /** The expected visits whose last epoch is from one sample's to before another's. */
  double departures(PlaceSample from, PlaceSample before) {
    return from.present().expected() + arrivals(from, before) - before.present().expected();
  }

  private PlaceSample last(PlaceSample from, long before) {
    return Objects.requireNonNullElse(history.last(from.epoch(), before), from);
  }

  private static double visits(PlaceSample sample) {
    return sample.visits().expected();
  }

  private long day(PlaceSample sample) {
    return Math.floorDiv(epochs.slot(sample.epoch()), Epochs.SLOTS_PER_DAY);
  }

  private long midnight(PlaceSample sample) {
    return day(sample) * Epochs.SLOTS_PER_DAY * epochs.perSlot();
  }
}
