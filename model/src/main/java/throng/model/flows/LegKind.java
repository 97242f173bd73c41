package throng.model.flows;

/** What a pair counts, and which of its numbers are released. The privacy budget rests on this. */
public enum LegKind {
  /** Between two different zones. */
  TRIP,
  /** From a trip's origin to the first or the last flow place that it visits. */
  TO_PLACE,
  /** From the first of those to the last. */
  BETWEEN_PLACES,
  /** A stay at a flow place. Its length is the dwell time. */
  VISIT;

  public static LegKind of(long pair) {
    int origin = FlowPairs.origin(pair);
    if (FlowPairs.isZone(origin)) {
      return FlowPairs.isZone(FlowPairs.destination(pair)) ? TRIP : TO_PLACE;
    }
    return origin == FlowPairs.NO_ORIGIN ? VISIT : BETWEEN_PLACES;
  }

  public boolean isCountedAt(FlowLevel level) {
    return switch (this) {
      case TRIP, TO_PLACE -> true;
      case BETWEEN_PLACES -> level != FlowLevel.REGION;
      case VISIT -> level == FlowLevel.GROUP;
    };
  }

  public boolean hasMedianAt(FlowLevel level) {
    return isCountedAt(level) && level != FlowLevel.REGION && this != TO_PLACE;
  }

  public boolean hasNinetiethPercentile() {
    return this == VISIT;
  }

  /** Kinds with the same answer spend the same tokens. */
  public LegKind rationedAs() {
    return this == BETWEEN_PLACES ? TO_PLACE : this;
  }
}
