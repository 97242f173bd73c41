package throng.index.places;

import org.jspecify.annotations.Nullable;
import throng.index.counts.Approximation;
import throng.model.Epochs;

/**
 * The different visitors from one sample on, within the reach of one ladder and of the proxies'
 * memory. It is given each later sample in order. The newest ladder has the visitors up to its own
 * epoch, and the visits less the returns have those since. Nothing later than the window is used,
 * so its answer is final as it ends. A window has no fewer than any that it has grown from.
 */
final class VisitorWindow {
  private static final double HOUR_MILLIS = 3_600_000;

  private final Epochs epochs;
  private final VisitFlow flow;
  private final PlaceSample first;
  private final ShedVisitors shed;
  private PlaceSample last;
  private @Nullable Ladder ladder;

  /** The value of the estimate up to the ladder, or of the first epoch's. */
  private double expectedAtLadder;

  private Returns returns;
  private StoredCount peak;
  private double expectedPeak;
  private long min;
  private long max;
  private long count;

  /** The highest value that an estimate of a shorter window had. */
  private double expectedBefore;

  /** A window of just the first sample and a later one. */
  private @Nullable VisitorWindow foreseen;

  /** No epoch that was passed over had a higher count, unless its {@link #min} was. */
  private long passedCount;

  private boolean exact = true;

  // The most whom any epoch's counts may lack, as a bound and as a range.
  private long mostUncounted;
  private Uncounted uncounted = Uncounted.NONE;

  /** The most phones that may have woken with no visit since the newest ladder. */
  private StoredCount spent;

  VisitorWindow(Epochs epochs, PlaceHistory history, PlaceSample first) {
    this.epochs = epochs;
    this.first = first;
    flow = new VisitFlow(epochs, history);
    shed = new ShedVisitors(flow, first);
    returns = new Returns(epochs, first);
    last = first;
    peak = first.present();
    expectedAtLadder = peak.expected();
    min = peak.stored();
    max = first.most();
    count = min;
    spent = first.spent();
    see(first);
  }

  /**
   * Takes a later sample with a ladder that it will be given. The window will have at least what
   * that shows, so epochs that can't have more may be passed over.
   */
  void foresee(PlaceSample later) {
    VisitorWindow atLeast = new VisitorWindow(epochs, flow.history(), first);
    atLeast.add(later);
    foreseen = atLeast;
    expectedBefore = atLeast.expectedBefore;
  }

  /**
   * Takes all of the epochs after a ladder at once, if none can raise the window's numbers but by
   * its extremes. It must then be given the next ladder.
   */
  boolean passOver(Stretch stretch) {
    Ladder newest = ladder;
    if (newest == null || shed.needsEach() || flow.endsADay(last)) {
      return false;
    }
    long came = Math.max(0, stretch.mostVisits() - last.visits().stored() - noise());
    long mostCounted = newest.storedVisitors() + came;
    // Rounding could make the newcomers a hair more than those who came.
    boolean mayRaise =
        mostCounted > Math.max(count, foreseen == null ? 0 : foreseen.count)
            || (stretch.mostVisits() > 0
                && (last.visits().blank() || expectedAtLadder + came + 1 > expectedBefore));
    if (last.noted() && mayRaise) {
      return false;
    }
    passedCount = Math.max(passedCount, mostCounted);
    for (PlaceSample extreme : stretch.extremes()) {
      peak = peak.higher(extreme.present());
      see(extreme);
    }
    return true;
  }

  /** False in the rare case that foreseeing, or passing over, may have changed a number. */
  boolean isExact() {
    return exact;
  }

  /** Whether longer windows have no less than the estimate of one that ends with a sample. */
  private static boolean setsFloor(PlaceSample sample) {
    return sample.noted() && !sample.visits().blank();
  }

  void add(PlaceSample sample) {
    last = sample;
    shed.add(sample);
    returns.add(sample);
    peak = peak.higher(sample.present());
    see(sample);
    Ladder newest = ladder;
    PlaceSample from = newest == null ? first : newest.sample;
    StoredCount seen = newest == null ? peak : peak.higher(newest.inner);
    min = Math.max(min, seen.stored());
    max = mostAfter(first.present(), first, seen);
    if (newest != null) {
      max = Math.min(max, mostAfter(newest.outer, from, seen));
    }
    max += mostUncounted + (mayHaveWoken() ? spent.most() : 0);
    long had = newest == null ? first.present().stored() : newest.storedVisitors();
    long came =
        Math.max(0, flow.storedArrivals(from, sample) - returns.stored(first.epoch()) - noise());
    // Where no returns are stated, a shorter window may have counted a whole crowd twice.
    count = Math.max(sample.noted() ? count : 0, Math.max(min, Math.min(max, had + came)));
    max = Math.max(max, count);
    if (foreseen != null && foreseen.last.epoch() == sample.epoch()) {
      exact &= count >= foreseen.count && max >= foreseen.max;
    }
    if (setsFloor(sample)
        && expectedAtLadder + Math.max(0, flow.arrivals(from, sample).value()) > expectedBefore) {
      double expected = expectedAtLadder + newcomers().value();
      exact &= Math.min((double) passedCount, expected) <= Math.max((double) max, expectedBefore);
      expectedBefore = Math.max(expectedBefore, Math.min((double) max, expected));
    }
  }

  private void see(PlaceSample sample) {
    Presence present = sample.presence();
    expectedPeak = Math.max(expectedPeak, present.count().low() / sample.kept().value());
    mostUncounted = Math.max(mostUncounted, present.most() - present.count().most());
    uncounted = uncounted.max(present.uncounted().times(1 / sample.kept().value()));
    spent = sample.hasLadder() ? sample.spent() : spent.higher(sample.spent());
    if (sample.hasLadder()) {
      ladder = new Ladder(flow, first, sample);
      expectedAtLadder = ladder.expected();
      returns = new Returns(epochs, sample);
    }
  }

  /** Whether the {@link #spent} are stated, and no ladder has counted those of them that woke. */
  private boolean mayHaveWoken() {
    return last.noted() && !last.hasLadder();
  }

  long count() {
    return count;
  }

  /** The highest number of phones present. */
  StoredCount peak() {
    return peak;
  }

  /** The highest of many noisy numbers leans high, so this takes the low end of each. */
  double expectedPeak() {
    return expectedPeak;
  }

  PlaceAnswer answer(PlaceErrors errors) {
    PlaceSample from = ladder == null ? first : ladder.sample;
    Approximation had = ladder == null ? first.present().estimate() : ladder.estimate();
    Approximation staying = first.present().estimate().max(last.present().estimate());
    Approximation all =
        had.plus(newcomers())
            .plus(new Approximation(0, 0, mayHaveWoken() ? spent.expected() : 0))
            .plusAlike(new Approximation(0, 0, flow.unseenAtMidnight(from, last)))
            .max(staying);
    Approximation counted =
        all.at(Math.max(all.value(), expectedBefore)).within((double) min, (double) max);
    double passing = Math.max(0, 1 - staying.value() / Math.max(1, counted.value()));
    double hours = (last.epoch() + 1 - first.epoch()) * epochs.lengthMillis() / HOUR_MILLIS;
    Approximation estimate =
        shed.addTo(
            errors.visitors(
                counted, passing, flow.shareAtEdge(first, last), hours, shed.mostKept()),
            passing);
    return new PlaceAnswer(
        (double) count,
        (double) min,
        (double) max,
        uncounted.widen(estimate),
        min < last.k() && counted.low() < last.k(),
        1);
  }

  /**
   * A number that never falls would keep the highest of its noise, so this many arrivals are none.
   */
  private long noise() {
    return last.noted() ? Math.round(2 * last.visits().spec().sd()) : 0;
  }

  /** The arrivals since the newest ladder that are new to the window. */
  private Approximation newcomers() {
    Approximation arrivals = flow.arrivals(ladder == null ? first : ladder.sample, last);
    Approximation fresh =
        arrivals.minus(returns.among(arrivals.value(), first.epoch(), expectedAtLadder));
    return fresh.at(Math.max(0, fresh.value() - noise()));
  }

  /**
   * Those of a number, and the most who came after its sample. Phones that wake with no visit left
   * are in neither. If more seem to have been {@code seen} than that allows, all of those may be
   * such.
   */
  private long mostAfter(StoredCount had, PlaceSample sample, StoredCount seen) {
    long most = had.most() + flow.mostArrivals(sample, last);
    boolean woke = sample.epoch() < last.epoch() && seen.stored() + seen.most() > 2 * most;
    return woke ? most + seen.most() : most;
  }
}
