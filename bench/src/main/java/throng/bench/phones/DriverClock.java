package throng.bench.phones;

import throng.model.Epochs;

/** Keeps appointments by the clock that the servers use. */
public final class DriverClock {
  /** Time for mover processes to build their city before the first report is due. */
  private static final long NOTICE_MILLIS = 1500;

  private DriverClock() {}

  public static void sleepUntil(long unixMillis) throws InterruptedException {
    for (long now = System.currentTimeMillis(); now < unixMillis; ) {
      Thread.sleep(unixMillis - now);
      now = System.currentTimeMillis();
    }
  }

  /** The first epoch that movers who are told now can send whole. */
  public static long nextEpoch(Epochs epochs) {
    return epochs.at(System.currentTimeMillis() + NOTICE_MILLIS) + 1;
  }
}
