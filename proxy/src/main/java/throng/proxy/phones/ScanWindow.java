package throng.proxy.phones;

/**
 * The times of the reports that count in an epoch, in milliseconds from its middle.
 *
 * @param start of the epoch itself
 * @param oldest the earliest that still stands for its phone
 * @param end of the epoch, exclusive
 */
record ScanWindow(int start, int oldest, int end) {
  static ScanWindow of(long epochMillis, long carryMillis) {
    int half = (int) (epochMillis / 2);
    return new ScanWindow(-half, (int) -Math.max(half, carryMillis), half);
  }

  /** Converts a row's time, which is from the epoch's start. */
  long fromMiddle(int rowMillis) {
    return (long) rowMillis + start;
  }
}
