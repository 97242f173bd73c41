package throng.proxy.flows;

/**
 * A phone's time in a flow place. Times are in ticks from 1970.
 *
 * <pre>
 * until (31 bits) | its length (13) | place (17) | state (2) | proved (1)
 * </pre>
 *
 * @param until while it is open, its start
 * @param proved whether it is known to have lasted the place's {@code min_stay}
 */
record Visit(int place, long from, long until, State state, boolean proved) {
  private static final int PLACE_SHIFT = 3;
  private static final int LENGTH_SHIFT = PLACE_SHIFT + 17;
  private static final int UNTIL_SHIFT = LENGTH_SHIFT + LegRecord.LENGTH_BITS;
  private static final State[] STATES = State.values();

  /** The order is in a table's copy. */
  enum State {
    OPEN,
    /** Its phone fell silent. It goes on if that is next seen in the same place. */
    SILENT,
    /** The same, but it had to be logged, since its hour was about to close. */
    SILENT_AND_LOGGED,
    ENDED
  }

  static Visit ended(int place, long from, long until) {
    return new Visit(place, from, until, State.ENDED, true);
  }

  static Visit unpack(long packed) {
    long until = packed >> UNTIL_SHIFT;
    return new Visit(
        (int) (packed & ((1 << LENGTH_SHIFT) - 1)) >>> PLACE_SHIFT,
        until - (packed >>> LENGTH_SHIFT & LegRecord.LONGEST),
        until,
        STATES[(int) packed >>> 1 & 3],
        (packed & 1) != 0);
  }

  @SuppressWarnings("EnumOrdinal") // Only proxies of one version read it.
  long pack() {
    return until << UNTIL_SHIFT
        | Math.min(LegRecord.LONGEST, until - from) << LENGTH_SHIFT
        | (long) place << PLACE_SHIFT
        | (long) state.ordinal() << 1
        | (proved ? 1 : 0);
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  boolean isSilent() {
    return state == State.SILENT || state == State.SILENT_AND_LOGGED;
  }

  Visit in(State other) {
    return new Visit(place, from, until, other, proved);
  }
}
