package throng.index.places;

import throng.index.counts.Approximation;

/**
 * The visitors whom overload, or having no position, kept out of a window. Whoever stayed was
 * counted unless shed throughout, and whoever passed unless shed just then. It is given each sample
 * in order.
 */
final class ShedVisitors {
  private final VisitFlow flow;
  private final PlaceSample first;
  private double mostKept;

  // The arrivals before the current run of one share: as counted, and had nobody been shed.
  private double counted;
  private double unshed;

  private PlaceSample beforeRun;
  private Returns returns;
  private PlaceSample last;

  ShedVisitors(VisitFlow flow, PlaceSample first) {
    this.flow = flow;
    this.first = first;
    mostKept = first.kept().value();
    beforeRun = first;
    last = first;
    returns = new Returns(flow.epochs(), first);
  }

  void add(PlaceSample sample) {
    if (sample.kept().value() != last.kept().value()) {
      double came = cameInRun();
      counted += came;
      unshed += came / last.kept().value();
      beforeRun = last;
      returns = new Returns(flow.epochs(), last);
    }
    returns.add(sample);
    mostKept = Math.max(mostKept, sample.kept().value());
    last = sample;
  }

  /** As {@link Returns#needsEach}. */
  boolean needsEach() {
    return returns.needsEach();
  }

  /** The highest share of the phones that any epoch counted. */
  double mostKept() {
    return mostKept;
  }

  /**
   * Takes the visitors as scaled up from the {@link #mostKept} share.
   *
   * @param passing the share of them who were not there at either end
   */
  Approximation addTo(Approximation scaled, double passing) {
    double came = cameInRun();
    double atFirst = first.present().expected() * (1 / first.kept().value() - 1 / mostKept);
    double later = unshed + came / last.kept().value() - (counted + came) / mostKept;
    double missed = Math.max(0, atFirst + later);
    double unplaced = scaled.value() * (first.kept().value() / first.kept().low() - 1);
    double surplus = scaled.low() * Math.max(0, 1 - mostKept / first.kept().high());
    return scaled
        .plusAlike(Approximation.between(-surplus, passing * missed, missed + unplaced))
        .blurred(Math.sqrt(missed / Math.min(first.kept().value(), last.kept().value())));
  }

  private double cameInRun() {
    double arrivals = flow.arrivals(beforeRun, last).value();
    return arrivals - returns.among(arrivals, first.epoch(), Double.POSITIVE_INFINITY).value();
  }
}
