package throng.index.forecast;

/**
 * A crowd that came and went within minutes on an earlier day, in epochs of today's clock.
 *
 * @param riders how many more there were at its peak than before and after it
 * @param peak all who were there then
 * @param above how far the range reached over those
 */
record Train(long first, long last, double riders, double peak, double above) {
  /** It is awaited for so many slots after it used to leave, which is half an hour. */
  static final int AWAITED_SLOTS = 6;

  /** One that is not yet due may come this share of a slot early, or a whole slot late. */
  private static final double EARLY = 0.2;

  /** Whether it may have come, or be overdue. Only today's last epochs can tell which. */
  boolean isDue(long newest, int perSlot) {
    return first <= newest && newest <= last + (long) AWAITED_SLOTS * perSlot;
  }

  /** Whether it may be there in an epoch after the newest, unless it has been. */
  boolean mayBeThere(long epoch, long newest, int perSlot) {
    long leaves = isDue(newest, perSlot) ? newest + last - first : last;
    return epoch >= first - EARLY * perSlot && epoch <= leaves + perSlot;
  }
}
