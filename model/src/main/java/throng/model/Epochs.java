package throng.model;

import java.time.Instant;

/** Cuts time into epochs, numbered from 1970, and epochs into the slots of named places. */
public record Epochs(long lengthMillis) {
  /** Stands for "no epoch yet". It is before every epoch, and adding to it does not overflow. */
  public static final long NONE = Long.MIN_VALUE / 2;

  /** Epochs further from 1970 than this are not times, and could overflow as milliseconds. */
  public static final long MAX = 1L << 40;

  public static final long SLOT_MILLIS = 300_000;

  public static final int SLOTS_PER_DAY = 288;

  /** Whether a number is within {@link #MAX} of 1970. */
  public static boolean isTime(long epoch) {
    return epoch >= -MAX && epoch <= MAX;
  }

  /** The epoch that holds an instant. */
  public long at(long unixMillis) {
    return Math.floorDiv(unixMillis, lengthMillis);
  }

  public long startMillis(long epoch) {
    return epoch * lengthMillis;
  }

  /** An epoch's start, which is its name. */
  public Instant start(long epoch) {
    return Instant.ofEpochMilli(startMillis(epoch));
  }

  public long endMillis(long epoch) {
    return startMillis(epoch + 1);
  }

  /** The instant at which an epoch's objects are where their regions say. */
  public long referenceMillis(long epoch) {
    return startMillis(epoch) + lengthMillis / 2;
  }

  public int perSlot() {
    return (int) (SLOT_MILLIS / lengthMillis);
  }

  /** The slot that holds an epoch, numbered from 1970. */
  public long slot(long epoch) {
    return Math.floorDiv(epoch, perSlot());
  }
}
