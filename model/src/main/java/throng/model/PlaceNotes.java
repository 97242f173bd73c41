package throng.model;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;

/**
 * What the proxies state about a named place's counts in one epoch, since a reader could only guess
 * it. Each number is less its {@link PlaceHoldback}, and zero is a blank.
 *
 * @param settled false if the place has a {@code min_stay}, and a fault or its own start is too
 *     recent for all who are there to have proved theirs
 * @param uncounted the phones that its {@code present} may lack: those that stopped inside without
 *     a visit and still have none left and, unless it is settled, those inside that have yet to
 *     prove their stay
 * @param spent all the phones with no visit left there. One that wakes there is present, but makes
 *     no visit.
 * @param returns this slot's visits so far by phones that had been there before, for each of the
 *     {@link #RETURN_AGES}
 */
public record PlaceNotes(boolean settled, int uncounted, int spent, ImmutableIntArray returns) {
  /** A return is in the first band that reaches back to its phone's last slot there. In slots. */
  public static final ImmutableIntArray RETURN_AGES =
      ImmutableIntArray.of(3, VisitorLadder.HOUR, 5 * VisitorLadder.HOUR, VisitorLadder.REACH);

  /** Those of most places, most of the time. */
  public static final PlaceNotes USUAL =
      new PlaceNotes(true, 0, 0, ImmutableIntArray.copyOf(new int[RETURN_AGES.length()]));

  private static final int UNSETTLED = 1;
  private static final int UNCOUNTED = 2;
  private static final int RETURNS = 4;
  private static final int SPENT = 8;

  public PlaceNotes {
    Preconditions.checkArgument(returns.length() == RETURN_AGES.length(), "returns need all bands");
  }

  /** One byte of flags, and then the numbers unless they are blank. */
  public void write(Output out) {
    boolean returned = !returns.equals(USUAL.returns);
    out.unsigned(
        (settled ? 0 : UNSETTLED)
            | (uncounted == 0 ? 0 : UNCOUNTED)
            | (spent == 0 ? 0 : SPENT)
            | (returned ? RETURNS : 0));
    if (uncounted != 0) {
      out.unsigned(uncounted);
    }
    if (spent != 0) {
      out.unsigned(spent);
    }
    if (returned) {
      returns.forEach(out::unsigned);
    }
  }

  public static PlaceNotes read(Input in) {
    int flags = in.upTo(UNSETTLED | UNCOUNTED | RETURNS | SPENT);
    if (flags == 0) {
      return USUAL;
    }
    int uncounted = (flags & UNCOUNTED) == 0 ? 0 : in.upTo(Integer.MAX_VALUE);
    int spent = (flags & SPENT) == 0 ? 0 : in.upTo(Integer.MAX_VALUE);
    int[] returns = new int[RETURN_AGES.length()];
    for (int band = 0; (flags & RETURNS) != 0 && band < returns.length; band++) {
      returns[band] = in.upTo(Integer.MAX_VALUE);
    }
    return new PlaceNotes(
        (flags & UNSETTLED) == 0, uncounted, spent, ImmutableIntArray.copyOf(returns));
  }
}
