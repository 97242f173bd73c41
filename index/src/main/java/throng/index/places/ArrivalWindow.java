package throng.index.places;

import throng.index.counts.Approximation;
import throng.model.Epochs;
import throng.model.Parameters;
import throng.model.Place;

/**
 * What the growth of a place's visits gets wrong about the arrivals after one sample, through
 * another. It goes by the same stated {@link Uncounted} as a {@link VisitorWindow}, and by no
 * sample outside itself, so a step is the same in a series and alone.
 */
record ArrivalWindow(VisitFlow flow, long minStayMillis, PlaceSample after, PlaceSample through) {
  /** Answers about earlier epochs are closed. */
  static final int FIRST_ESTIMATOR = 4;

  /** Without those who were there already, in a range that also holds that they were not. */
  Approximation lessSeated(Approximation counted) {
    double most = 0;
    double likely = 0;
    for (PlaceSample last = through;
        last != null;
        last = history().last(after.epoch(), Math.min(last.epoch(), last.since()))) {
      Seated seated = seated(Math.max(last.since(), history().firstEpoch()), last);
      most += seated.most;
      likely += seated.likely;
    }
    return Approximation.between(counted.low() - most, counted.value() - likely, counted.high());
  }

  /** A crowd that is there as the proxies begin to count stays proves its own anew. */
  private Seated seated(long start, PlaceSample last) {
    long settled =
        start + Place.settlingEpochs(epochs(), minStayMillis, Parameters.MAX_CARRY_MILLIS);
    long end = Math.min(last.epoch(), settled) + 1;
    PlaceSample first = history().first(Math.max(start, after.epoch()), end);
    if (first == null) {
      return new Seated(0, 0);
    }
    double waiting = 0;
    PlaceSample sample = first;
    for (PlaceSample next = first; next != null && !sample.settled(); ) {
      sample = next;
      waiting = Math.max(waiting, sample.presence().uncounted().high());
      next = history().first(sample.epoch() + 1, end);
    }
    double proved = Math.max(0, flow.arrivals(first, sample).value());
    long proving = Math.max(first.epoch(), start + minStayMillis / epochs().lengthMillis());
    double came = arrivalsAfter(sample, sample.epoch() - proving, last);
    return new Seated(Math.min(waiting, proved), Math.min(waiting, Math.max(0, proved - came)));
  }

  /**
   * Those who came just after the start prove their stays among the seated. They are taken to be as
   * many as prove theirs in an equal time after that.
   */
  private double arrivalsAfter(PlaceSample settled, long epochs, PlaceSample last) {
    long end = Math.min(last.epoch(), settled.epoch() + Math.max(0, epochs)) + 1;
    PlaceSample later = history().last(settled.epoch(), end);
    return later == null ? 0 : Math.max(0, flow.arrivals(settled, later).value());
  }

  private record Seated(double most, double likely) {}

  /**
   * The visits that the ration may have refused. Their number would show a phone, so only the
   * phones are stated, and each may have come once in every slot.
   */
  double mostRefused() {
    double most = 0;
    double sum = 0;
    long perSlot = epochs().perSlot();
    for (PlaceSample last = through;
        last != null;
        last = history().last(after.epoch() + 1, epochs().slot(last.epoch()) * perSlot)) {
      double phones = rationed(last) / last.kept().value();
      most = Math.max(most, phones);
      sum += phones;
    }
    double share = (double) Epochs.SLOT_MILLIS / Math.max(Epochs.SLOT_MILLIS, minStayMillis);
    return most + share * (sum - most);
  }

  /** The most phones with no visit left, if a crowd of them is stated. */
  private static double rationed(PlaceSample sample) {
    Presence presence = sample.presence();
    return Math.max(
        sample.spent().blank() ? 0 : sample.spent().high(),
        sample.settled() && presence.mayLackCrowd() ? presence.uncounted().high() : 0);
  }

  private Epochs epochs() {
    return flow.epochs();
  }

  private PlaceHistory history() {
    return flow.history();
  }
}
