package throng.bench;

import throng.model.Parameters;

/**
 * The epochs of a benchmark run.
 *
 * @param first the first that is fed
 * @param measured the first that is measured; earlier ones warm up
 * @param end the one after the last
 */
record EpochSchedule(Parameters parameters, long first, long measured, long end) {
  /** Long enough for the sealer to have frozen the holders, too short for it to have decided. */
  private static final long INTO_SEALING_MILLIS = 20;

  long millis(long epoch) {
    return parameters.epochs().startMillis(epoch);
  }

  /** No epoch can be countable before it closes. */
  long closingMillis(long epoch) {
    return millis(epoch + 1) + parameters.graceMillis();
  }

  /** The worst moment for a fault: while the epoch just before the middle is being sealed. */
  long faultMillis() {
    return closingMillis(faultEpoch()) + INTO_SEALING_MILLIS;
  }

  long faultEpoch() {
    return measured + (end - measured) / 2 - 1;
  }

  /** The seconds from one epoch's start to another's. */
  long seconds(long from, long to) {
    return (millis(to) - millis(from)) / 1000;
  }
}
