package throng.index.places;

import java.util.Objects;
import java.util.OptionalDouble;
import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.HoldbackSpec;

/** The visits that began or ended between two samples, from the visits since midnight. */
record VisitFlow(Epochs epochs, PlaceHistory history, int epochsADay) {
  /** In deviations of the holdback. */
  private static final double NOISE = 2;

  VisitFlow(Epochs epochs, PlaceHistory history) {
    this(epochs, history, Epochs.SLOTS_PER_DAY * epochs.perSlot());
  }

  /** As stored: none if either number is blank, or midnight came between. */
  long storedArrivals(PlaceSample after, PlaceSample through) {
    return crossesMidnight(after, through) || after.visits().blank()
        ? 0
        : Math.max(0, through.visits().stored() - after.visits().stored());
  }

  /** The most phones that can have come after one sample, up to another. */
  long mostArrivals(PlaceSample after, PlaceSample through) {
    if (after.epoch() == through.epoch()) {
      return 0;
    }
    StoredCount visits = through.visits();
    if (!crossesMidnight(after, through)) {
      return visits.most() - (visits.blank() ? 0 : after.visits().stored());
    }
    return visits.most() + mostArrivals(after, last(after, midnight(through)));
  }

  /** Noise can make it negative. */
  Approximation arrivals(PlaceSample after, PlaceSample through) {
    long restart = Math.max(midnight(through), through.since());
    if (restart <= after.epoch()) {
      return sameDay(after, through);
    }
    // The count starts again from those who are present.
    PlaceSample before = last(after, restart);
    PlaceSample first = first(restart, through);
    return arrivals(after, before).plus(growth(before, first)).plus(sameDay(first, through));
  }

  /** The share of the visits from one sample through another that stayed at the edge, if stated. */
  OptionalDouble shareAtEdge(PlaceSample from, PlaceSample through) {
    if (!from.noted() || !through.noted()) {
      return OptionalDouble.empty();
    }
    // Both counts of the edge have a floor, and the sum allows for one.
    double edge = Math.max(0, through.presence().atEdge() - (through.k() - 1));
    double visits = from.present().expected();
    PlaceSample end = through;
    for (; crossesMidnight(from, end); end = last(from, midnight(end))) {
      edge += end.edgeVisits();
      visits += end.visits().expected();
    }
    // The growth of a few is lost in the noise, so then it goes by the day's share.
    double came = Math.max(0, end.visits().expected() - from.visits().expected());
    double usual = came * end.edgeVisits() / end.visits().expected();
    double grown = end.edgeVisits() - from.edgeVisits();
    double noise = NOISE * from.visits().spec().sd();
    // While the phones are few each is stated only once a day, so any may have come again.
    boolean few = end.edgeVisits() < end.visits().threshold() + noise;
    edge +=
        few
            ? Math.min(came, end.edgeVisits())
            : Math.max(grown - noise, Math.min(grown + noise, usual));
    return OptionalDouble.of(Math.max(0, Math.min(1, edge / (visits + came))));
  }

  boolean endsADay(PlaceSample sample) {
    return sample.epoch() + 1 == midnight(sample) + epochsADay;
  }

  boolean crossesMidnight(PlaceSample after, PlaceSample through) {
    return after.epoch() < midnight(through);
  }

  /**
   * The most who may have come that {@link #arrivals} lacks. A day's visits start from those who
   * are present, so they don't show who took another's place in its first epoch.
   */
  double unseenAtMidnight(PlaceSample after, PlaceSample through) {
    if (!crossesMidnight(after, through)) {
      return 0;
    }
    PlaceSample before = last(after, midnight(through));
    PlaceSample first = first(midnight(through), through);
    return Math.min(before.present().estimate().high(), first.present().estimate().high());
  }

  /**
   * The arrivals that may be people who left after the first sample, and came back: those by whom
   * the phones present rose again after a fall. Swings within the holdback's noise are left out. It
   * gives no more than {@code most}.
   */
  double mayBeBack(PlaceSample after, PlaceSample through, double most) {
    double level = after.present().expected();
    double away = 0;
    double back = 0;
    long end = through.epoch() + 1;
    PlaceSample sample = history.first(after.epoch() + 1, end);
    while (sample != null && back < most) {
      HoldbackSpec spec = sample.present().spec();
      double noise = NOISE * spec.sd();
      int[] run = history.presentFrom(sample, end);
      for (int stored : run) {
        double present = new StoredCount(stored, sample.k(), spec).expected();
        double fall = level - present - noise;
        double rise = present - level - noise;
        if (fall > 0) {
          away += fall;
          level -= fall;
        } else if (rise > 0) {
          back += Math.min(rise, away);
          away = Math.max(0, away - rise);
          level += rise;
        }
      }
      sample = history.first(sample.epoch() + run.length, end);
    }
    return Math.min(most, back);
  }

  /** The expected visits whose last epoch is from one sample's to before another's. */
  double departures(PlaceSample from, PlaceSample before) {
    return from.present().expected() + arrivals(from, before).value() - before.present().expected();
  }

  /** A number that follows a blank counts every visit of the day, so its step is no arrival. */
  private Approximation sameDay(PlaceSample after, PlaceSample through) {
    PlaceSample first = after;
    while (first.visits().blank() && first.epoch() < through.epoch()) {
      first = first(first.epoch() + 1, through);
    }
    PlaceSample last = through;
    while (last.visits().blank() && last.epoch() > first.epoch()) {
      last = last(first, last.epoch());
    }
    Approximation shown =
        first.epoch() == last.epoch()
            ? Approximation.NOBODY
            : Approximation.normal(
                last.visits().expected() - first.visits().expected(),
                Math.sqrt((first.visits().variance() + last.visits().variance()) / 2));
    return whileBlank(after, first).plus(shown).plus(whileBlank(last, through));
  }

  /**
   * While the visits are blank, the day's different phones are under a threshold. Half of those
   * that it has room for are taken to have come, evenly over the day so far.
   */
  private Approximation whileBlank(PlaceSample after, PlaceSample through) {
    if (after.epoch() == through.epoch()) {
      return Approximation.NOBODY;
    }
    StoredCount visits = through.visits();
    double had = Math.max(after.visits().stored(), after.present().stored());
    double room = Math.max(0, visits.threshold() - had - after.present().spec().mean());
    double day = (double) (through.epoch() - Math.max(midnight(through), through.since()));
    double guess = room / 2 * (through.epoch() - after.epoch()) / day;
    double most = Math.max(0, visits.threshold() - had) + visits.spec().sd();
    return Approximation.between(0, guess, most).plus(growth(after, through));
  }

  /** Those who must have come, if the phones present have grown beyond doubt. */
  private static Approximation growth(PlaceSample before, PlaceSample after) {
    Approximation was = before.present().estimate();
    Approximation is = after.present().estimate();
    return is.low() - is.below() > was.high()
        ? Approximation.between(
            is.low() - was.high(), is.value() - was.value(), is.high() - was.low())
        : Approximation.NOBODY;
  }

  private PlaceSample first(long from, PlaceSample through) {
    return Objects.requireNonNullElse(history.first(from, through.epoch()), through);
  }

  private PlaceSample last(PlaceSample from, long before) {
    return Objects.requireNonNullElse(history.last(from.epoch(), before), from);
  }

  private long midnight(PlaceSample sample) {
    return sample.epoch() - Math.floorMod(sample.epoch(), epochsADay);
  }
}
