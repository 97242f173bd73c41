package throng.proxy.phones;

/**
 * What a phone adds to the counts of one epoch alone, in a long. A later row can then take that
 * back. The names are those of {@link SourceCount}.
 */
final class PhoneNews {
  static final long REPORTING = 1;
  static final long RAN_OUT = 2;
  static final long MOVED = 4;
  static final long SELDOM = 1 << 15;

  private static final long NEWCOMER = 8;
  private static final int STEP_SHIFT = 4;
  private static final int WEIGHT_SHIFT = 8;
  private static final int LATE_SHIFT = 16;
  private static final int OUT_SHIFT = 38;
  private static final int EPOCHS_MASK = (1 << (OUT_SHIFT - LATE_SHIFT)) - 1;

  private PhoneNews() {}

  static long newcomer(int lateEpochs) {
    return NEWCOMER | (long) lateEpochs << LATE_SHIFT;
  }

  static long returned(int weight, int carryStep, int epochsOut) {
    return (long) epochsOut << OUT_SHIFT | weight << WEIGHT_SHIFT | carryStep << STEP_SHIFT;
  }

  /** Adds it to the counts of the source that the phone had, and of the one that it has. */
  static void addTo(SourceCounts.Counts had, SourceCounts.Counts has, long news, long sign) {
    has.reporting += sign * Long.signum(news & REPORTING);
    has.ranOut += sign * Long.signum(news & RAN_OUT);
    has.newcomers += sign * Long.signum(news & NEWCOMER);
    has.lateEpochs += sign * (news >>> LATE_SHIFT & EPOCHS_MASK);
    has.moved -= sign * Long.signum(news & MOVED);
    had.moved += sign * Long.signum(news & MOVED);
    had.seldom += sign * Long.signum(news & SELDOM);
    long returned = sign * (news >>> WEIGHT_SHIFT & 0x7f);
    had.returned += returned;
    had.absentEpochs[(int) news >>> STEP_SHIFT & 0xf] +=
        returned * (news >>> OUT_SHIFT & EPOCHS_MASK);
  }
}
