package throng.proxy.shedding;

import java.util.function.LongSupplier;
import throng.client.wire.Shedding;

/**
 * The share of phones that a proxy's phone tables have room for. Phones that report less often than
 * once an epoch, or are remembered as missing, fill the tables while few reports come. A shed phone
 * takes no undo log, so while another proxy is away its entry can often stay.
 */
final class TableShare {
  /** Growth may well have ended, so a forecast may pass the limit by this much. */
  private static final double FORECAST_ROOM = 1.125;

  /**
   * Phones that are admitted again take a carry to arrive, so the share rises with room to spare.
   */
  private static final double RISE_TO = 0.9;

  private final LongSupplier mostPhones;
  private final LongSupplier mostKept;
  private boolean drops;
  private int share = Shedding.ALL;
  private int lastTables;
  private long lastPhones;
  private int lastAdmitted = Shedding.ALL;

  TableShare(long mostPhones) {
    this(() -> mostPhones, () -> mostPhones);
  }

  /** Tables of up to {@code mostKept} phones may keep those that are shed. */
  TableShare(LongSupplier mostPhones, LongSupplier mostKept) {
    this.mostKept = mostKept;
    this.mostPhones = mostPhones;
  }

  /** Of {@link Shedding#ALL}. */
  int share() {
    return share;
  }

  /** It is 1 at the limit. */
  double fullness() {
    return (double) lastPhones / (double) mostPhones.getAsLong();
  }

  /**
   * Whether shed phones must leave the tables. Once some have, it stays so while any are shed, or
   * the tables would no longer tell how many phones there are.
   */
  boolean drops() {
    return drops && share < Shedding.ALL;
  }

  /**
   * Learns how many phones some tables of an epoch hold, which admitted this share. Tables that it
   * has taken over from another proxy are no growth that will go on, and those that it has given up
   * may have been small.
   */
  void observe(long phones, int tables, int admitted) {
    double more = Math.max(1, (double) tables / Math.max(1, lastTables));
    double kept = (double) lastPhones * more * Math.min(1, (double) admitted / lastAdmitted);
    double growth = lastPhones == 0 ? 0 : Math.max(0, phones - kept);
    double fullness =
        Math.max((double) phones, (phones + growth) / FORECAST_ROOM) / mostPhones.getAsLong();
    lastTables = tables;
    lastPhones = phones;
    lastAdmitted = admitted;
    drops = admitted < Shedding.ALL || phones + growth > (double) mostKept.getAsLong();
    if (fullness > 1) {
      share = Math.max(1, (int) (admitted / fullness));
    } else if (fullness * Shedding.ALL <= admitted) {
      share = Shedding.ALL;
    } else if (fullness < RISE_TO) {
      share = (int) Math.min(Shedding.ALL, Math.ceil(share * RISE_TO / fullness));
    }
  }
}
