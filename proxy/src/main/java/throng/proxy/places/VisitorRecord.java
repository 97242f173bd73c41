package throng.proxy.places;

/**
 * What is remembered of one phone at one place, in a long.
 *
 * <pre>
 * place (17 bits) | present (1) | dozing (1) | refused (1)
 *   | skirted (1) | back (1) | debt (10) | slot (32)
 * </pre>
 *
 * <p>The slot is the last in which the phone was present or, while it is, that in which it came.
 * The debt is the slots after that until its ration of entries is full again. It is dozing if it
 * fell silent there with no entry left, and has not been present since. It is refused if it has
 * stopped there with none left since then. It has skirted the place if a visit ended at the edge on
 * the day of its slot.
 */
final class VisitorRecord {
  /** There is no record. */
  static final long NONE = 0;

  private static final int PLACE_SHIFT = 47;
  private static final long PRESENT = 1L << (PLACE_SHIFT - 1);
  private static final long DOZING = PRESENT >>> 1;
  private static final long REFUSED = DOZING >>> 1;
  private static final long SKIRTED = REFUSED >>> 1;
  private static final long BACK = SKIRTED >>> 1;
  private static final int DEBT_MASK = (1 << 10) - 1;

  private VisitorRecord() {}

  static long of(int place, boolean present, long slot, long fullSlot) {
    return (long) place << PLACE_SHIFT
        | (present ? PRESENT : 0)
        | Math.min(DEBT_MASK, Math.max(0, fullSlot - slot)) << Integer.SIZE
        | Integer.toUnsignedLong((int) slot);
  }

  static boolean isPresent(long record) {
    return (record & PRESENT) != 0;
  }

  static long dozing(long record) {
    return record | DOZING;
  }

  static boolean isDozing(long record) {
    return (record & DOZING) != 0;
  }

  static long refused(long record) {
    return record | REFUSED;
  }

  static boolean isRefused(long record) {
    return (record & REFUSED) != 0;
  }

  static long skirted(long record) {
    return record | SKIRTED;
  }

  static boolean hasSkirted(long record) {
    return (record & SKIRTED) != 0;
  }

  /** Of a phone that has left and come back within its slot. */
  static long back(long record) {
    return record | BACK;
  }

  static boolean isBack(long record) {
    return (record & BACK) != 0;
  }

  static long slot(long record) {
    return (int) record;
  }

  static int place(long record) {
    return (int) (record >>> PLACE_SHIFT);
  }

  /** The last slot in which the phone was present, as of slot {@code now}. */
  static long lastSlot(long record, long now) {
    return (record & PRESENT) != 0 ? now : slot(record);
  }

  /** The slot from which the phone has its whole ration. */
  static long fullSlot(long record) {
    return slot(record) + (record >>> Integer.SIZE & DEBT_MASK);
  }
}
