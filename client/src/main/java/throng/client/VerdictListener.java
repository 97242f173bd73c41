package throng.client;

/** Hears each report's verdict, once. */
@FunctionalInterface
public interface VerdictListener {
  /**
   * Every call comes on the feed's own thread, which holds no lock then. So this must be quick, and
   * must not call the feed. It may take a lock that is held around {@link Feed#offer}, but none
   * that is held around a call that waits for verdicts, as {@code send} and {@code close} do. If it
   * throws, the feed's next call throws too.
   *
   * @param tag as given to {@link Feed#send}
   * @param epoch the one that the report was sent for: its own, or a later one if it was late
   * @param sentMillis Unix time at which the feed took the first report of this one's parcel
   */
  void onVerdict(long tag, long epoch, Verdict verdict, long sentMillis, long answeredMillis);
}
