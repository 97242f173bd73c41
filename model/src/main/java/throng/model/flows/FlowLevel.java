package throng.model.flows;

/** The three tables. Each counts every leg afresh. Their order is stored, and keys their noise. */
public enum FlowLevel {
  ZONE,
  GROUP,
  REGION;

  /** Whether its table is of a day, and not of an hour. */
  public boolean isDaily() {
    return this == ZONE;
  }

  @SuppressWarnings("EnumOrdinal") // The order is fixed.
  public int code() {
    return ordinal();
  }
}
