package throng.proxy.phones;

/** Two ints in a long. */
public final class Halves {
  private Halves() {}

  public static long pack(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  public static int high(long word) {
    return (int) (word >> Integer.SIZE);
  }
}
