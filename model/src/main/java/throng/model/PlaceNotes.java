package throng.model;

import com.google.common.base.Preconditions;
import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;

/**
 * What the proxies state about a named place's counts in one epoch, since a reader could only guess
 * it. Each number is less its {@link PlaceHoldback}, and zero is a blank.
 *
 * <p>A blank can hide far more than k phones, which would widen every range. So the counts that
 * every range needs are added to a number that is stored anyway. Storage can take that off again,
 * so each is first raised to k - 1: fewer than k phones are stored just as none are.
 *
 * @param settled false if the place has a {@code min_stay}, and a fault or its own start is too
 *     recent for all who are there to have proved theirs
 * @param withUncounted the higher of the stored {@code present} and {@code visits}, plus the phones
 *     that those may lack: the ones that stopped inside without a visit and still have none left,
 *     and those whose stay a fault may have kept from being proved. The latter are added only while
 *     it is not settled.
 * @param spent all the phones with no visit left there. One that wakes there is present, but makes
 *     no visit.
 * @param returns this slot's visits so far by phones that had been there before, for each of the
 *     {@link #RETURN_AGES}
 * @param withAtEdge that same stored number, plus the phones present that have yet to stop, or be
 *     seen well inside, in this visit. GPS error may have put them on the wrong side of it, and
 *     others like them outside.
 * @param withEdgeVisits the stored {@code visits}, plus those since midnight that ended so. While
 *     their phones are too few for a count of visits, each adds only one.
 */
public record PlaceNotes(
    boolean settled,
    int withUncounted,
    int spent,
    ImmutableIntArray returns,
    int withAtEdge,
    int withEdgeVisits) {
  /** A return is in the first band that reaches back to its phone's last slot there. In slots. */
  public static final ImmutableIntArray RETURN_AGES =
      ImmutableIntArray.of(
          0, 1, 3, VisitorLadder.HOUR, 5 * VisitorLadder.HOUR, VisitorLadder.REACH);

  /** One phone's ration allows it so many returns in a slot. */
  public static final int MOST_RETURNS = 6;

  /** Those of a quiet place. */
  public static final PlaceNotes USUAL =
      new PlaceNotes(true, 0, 0, ImmutableIntArray.copyOf(new int[RETURN_AGES.length()]), 0, 0);

  /** The returns follow so many other {@link #numbers}. */
  private static final int FIRST_RETURN = 5;

  /** How many numbers they are, as {@link #of} takes them. */
  public static final int NUMBERS = FIRST_RETURN + RETURN_AGES.length();

  // Where these are among the numbers.
  public static final int UNSETTLED = 0;
  public static final int WITH_UNCOUNTED = 1;
  public static final int WITH_AT_EDGE = 3;

  public PlaceNotes {
    Preconditions.checkArgument(returns.length() == RETURN_AGES.length(), "returns need all bands");
  }

  /** A bit for each number that differs from that of some earlier notes, and then each change. */
  public void write(Output out, PlaceNotes earlier) {
    int[] now = numbers();
    int[] before = earlier.numbers();
    int changed = 0;
    for (int i = 0; i < now.length; i++) {
      changed |= now[i] == before[i] ? 0 : 1 << i;
    }
    out.unsigned(changed);
    for (int i = 0; i < now.length; i++) {
      if (now[i] != before[i]) {
        out.signed((long) now[i] - before[i]);
      }
    }
  }

  public static PlaceNotes read(Input in, PlaceNotes earlier) {
    int[] numbers = earlier.numbers();
    return readChanges(in, numbers) ? of(numbers, 0) : earlier;
  }

  /** Reads the same into the earlier notes' numbers. False if none changes. */
  public static boolean readChanges(Input in, int[] numbers) {
    int changed = in.upTo((1 << NUMBERS) - 1);
    for (int left = changed; left != 0; left &= left - 1) {
      int i = Integer.numberOfTrailingZeros(left);
      long number = numbers[i] + in.signed();
      if (number < 0 || number > (i == 0 ? 1 : Integer.MAX_VALUE)) {
        throw FormatException.corrupt("a place's note is out of range");
      }
      numbers[i] = (int) number;
    }
    return changed != 0;
  }

  /** From their numbers, which are all 0 for the {@link #USUAL}. */
  public static PlaceNotes of(int[] numbers, int start) {
    int anyReturns = 0;
    for (int i = start + FIRST_RETURN; i < start + NUMBERS; i++) {
      anyReturns |= numbers[i];
    }
    ImmutableIntArray returns =
        anyReturns == 0
            ? USUAL.returns
            : ImmutableIntArray.copyOf(
                Arrays.copyOfRange(numbers, start + FIRST_RETURN, start + NUMBERS));
    return new PlaceNotes(
        numbers[start + UNSETTLED] == 0,
        numbers[start + WITH_UNCOUNTED],
        numbers[start + 2],
        returns,
        numbers[start + WITH_AT_EDGE],
        numbers[start + 4]);
  }

  private int[] numbers() {
    int[] numbers =
        Arrays.copyOf(
            new int[] {settled ? 0 : 1, withUncounted, spent, withAtEdge, withEdgeVisits}, NUMBERS);
    for (int band = 0; band < returns.length(); band++) {
      numbers[FIRST_RETURN + band] = returns.get(band);
    }
    return numbers;
  }
}
