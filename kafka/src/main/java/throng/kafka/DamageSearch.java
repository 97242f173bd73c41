package throng.kafka;

import java.util.OptionalLong;
import throng.kafka.LogProbe.Reading;

/**
 * Finds where a stretch of damage ends, one reading at a time. Kafka does not say where a damaged
 * batch ends. The strides grow slowly, so as not to step over a sound batch.
 */
final class DamageSearch {
  private final long from;
  private final long end;

  /** The highest offset that is known not to be readable. */
  private long bad;

  /** The lowest that is known to be, or the end. */
  private long sound;

  /** The end of what failed outright, before anything was withheld. */
  private long failedUpTo;

  private boolean withheld;

  DamageSearch(long from, long end) {
    this.from = from;
    this.end = end;
    bad = from - 1;
    sound = end;
    failedUpTo = from;
  }

  /** The offset to read next. */
  long next() {
    return sound == end ? Math.min(end - 1, bad + 1 + (bad - from) / 4) : bad + (sound - bad) / 2;
  }

  /** Takes the reading at {@link #next}, and gives the offset to go on from, once that is known. */
  OptionalLong take(Reading reading) {
    long offset = next();
    if (reading == Reading.GONE) {
      return OptionalLong.of(from);
    } else if (offset == bad) {
      return OptionalLong.of(reading == Reading.SOUND ? from : sound);
    } else if (reading == Reading.SOUND) {
      sound = offset;
    } else {
      bad = offset;
      withheld |= reading == Reading.WITHHELD;
      failedUpTo = withheld ? failedUpTo : bad + 1;
    }
    // A partition that is changing leaders withholds everything. So an offset counts as lost only
    // if it is withheld once more after a later one was read.
    return sound - bad > 1 || (withheld && sound < end)
        ? OptionalLong.empty()
        : OptionalLong.of(failedUpTo);
  }
}
