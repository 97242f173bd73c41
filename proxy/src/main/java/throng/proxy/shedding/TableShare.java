package throng.proxy.shedding;

import throng.client.wire.Shedding;

/**
 * The share of phones that a proxy's phone tables have room for. Phones that report less often than
 * once an epoch, or are remembered as missing, fill the tables while few reports come. A scan drops
 * the entries of the phones that are shed.
 */
final class TableShare {
  /** Growth may well have ended, so a forecast may pass the limit by this much. */
  private static final double FORECAST_ROOM = 1.125;

  /**
   * Phones that are admitted again take a carry to arrive, so the share rises with room to spare.
   */
  private static final double RISE_TO = 0.9;

  private final long mostPhones;
  private int share = Shedding.ALL;
  private double lastOfATable;
  private int lastAdmitted = Shedding.ALL;

  TableShare(long mostPhones) {
    this.mostPhones = mostPhones;
  }

  /** Of {@link Shedding#ALL}. */
  int share() {
    return share;
  }

  /**
   * Learns how many phones some tables of an epoch hold, which admitted this share. Tables that it
   * has taken over from another proxy are no growth that will go on.
   */
  void observe(long phones, int tables, int admitted) {
    double kept = lastOfATable * tables * Math.min(1, (double) admitted / lastAdmitted);
    double growth = lastOfATable == 0 ? 0 : Math.max(0, phones - kept);
    double fullness = Math.max((double) phones, (phones + growth) / FORECAST_ROOM) / mostPhones;
    lastOfATable = (double) phones / Math.max(1, tables);
    lastAdmitted = admitted;
    if (fullness > 1) {
      share = Math.max(1, (int) (admitted / fullness));
    } else if (fullness * Shedding.ALL <= admitted) {
      share = Shedding.ALL;
    } else if (fullness < RISE_TO) {
      share = (int) Math.min(Shedding.ALL, Math.ceil(share * RISE_TO / fullness));
    }
  }
}
