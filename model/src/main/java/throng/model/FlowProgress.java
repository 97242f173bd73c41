package throng.model;

/**
 * How far flows are decided. Each manifest takes it over from the one before, so an hour is decided
 * once, like the epoch that carries it. All three are slots.
 *
 * @param decidedUntil each hour that ends by then has been released, or never will be
 * @param firstReleased the end of the first hour to be released, of the last day that had one
 * @param doubtedUntil a lost decision may have released any hour that ends by then
 */
public record FlowProgress(long decidedUntil, long firstReleased, long doubtedUntil) {
  public static final FlowProgress NONE =
      new FlowProgress(Place.ALWAYS, Place.ALWAYS, Place.ALWAYS);

  /** After an hour of the day that begins at a slot, with the legs of some shards or of none. */
  public FlowProgress after(long dayFrom, long hourUntil, boolean anyShard) {
    boolean first = anyShard && firstReleased <= dayFrom;
    return new FlowProgress(hourUntil, first ? hourUntil : firstReleased, doubtedUntil);
  }

  /** After a gap in place of lost decisions, which may have cloaked the hours up to a slot. */
  public FlowProgress afterLoss(long closedUntil) {
    return new FlowProgress(
        Math.max(decidedUntil, closedUntil), firstReleased, Math.max(doubtedUntil, closedUntil));
  }

  public void write(Output out) {
    out.signed(decidedUntil).signed(firstReleased).signed(doubtedUntil);
  }

  public static FlowProgress read(Input in) {
    return new FlowProgress(in.signed(), in.signed(), in.signed());
  }
}
