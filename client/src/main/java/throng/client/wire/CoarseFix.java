package throng.client.wire;

/**
 * The velocity word of a fix that is worse than the smallest cells. Such a fix gets no vector, so
 * the word has its accuracy in metres: as the speed, and added to 40,000 as the heading.
 */
public final class CoarseFix {
  /** The worst accuracy that a word can state. */
  public static final int MAX_METRES = 25_000;

  private static final int FIRST_HEADING = 40_000;

  private CoarseFix() {}

  public static int word(double accuracy) {
    int metres = (int) Math.min(MAX_METRES, Math.ceil(accuracy));
    return word(metres, metres);
  }

  /** In a phone table the two differ, once a coarse fix has renewed a finer position. */
  public static int word(int ofPosition, int ofNewestFix) {
    return ofPosition << Short.SIZE | (FIRST_HEADING + ofNewestFix);
  }

  public static boolean is(int word) {
    return (char) word >= FIRST_HEADING && (char) word != Rows.NO_VELOCITY;
  }

  /** The accuracy of the position, or 0 if that is fine. */
  public static int ofPosition(int word) {
    return is(word) ? word >>> Short.SIZE & Short.MAX_VALUE : 0;
  }

  /** The accuracy of the newest fix, or 0 if that is fine. */
  public static int ofNewestFix(int word) {
    return is(word) ? (char) word - FIRST_HEADING : 0;
  }
}
