package throng.model.flows;

import static com.google.common.base.Preconditions.checkArgument;

import throng.model.Place;
import throng.model.ZoneGrid;

/**
 * An origin and a destination in a long. Each <em>end</em> is the number of a zone, group or region
 * in its {@link ZoneTree}, or {@link #place a place's}. Pairs are stored, and key their noise.
 */
public final class FlowPairs {
  public static final int MAX_ZONE = ZoneGrid.MAX_ZONES;

  /** The origin of a visit. */
  public static final int NO_ORIGIN = MAX_ZONE + 1;

  private static final int END_BITS = 18;

  public static final int BITS = 2 * END_BITS;

  /** A period's tables are cloaked and stored in so many parts. */
  public static final int PARTS = 16;

  private FlowPairs() {}

  public static long of(int origin, int destination) {
    checkArgument((origin | destination) >>> END_BITS == 0, "an end is out of range");
    return (long) origin << END_BITS | destination;
  }

  public static long visit(int placeId) {
    return of(NO_ORIGIN, place(placeId));
  }

  public static int place(int placeId) {
    checkArgument(placeId > 0 && placeId <= Place.MAX_ID, "no place has the id %s", placeId);
    return NO_ORIGIN + placeId;
  }

  public static int placeId(int end) {
    return end - NO_ORIGIN;
  }

  public static int origin(long pair) {
    return (int) (pair >>> END_BITS);
  }

  public static int destination(long pair) {
    return (int) pair & ((1 << END_BITS) - 1);
  }

  public static boolean isZone(int end) {
    return end <= MAX_ZONE;
  }

  /** Whether some leg can have it: none goes from a place to a zone. */
  public static boolean isValid(long pair) {
    int destination = destination(pair);
    return pair >>> BITS == 0
        && destination != NO_ORIGIN
        && (isZone(origin(pair)) || !isZone(destination));
  }

  /** A busy origin or destination is spread over all parts. */
  public static int part(long pair) {
    return (origin(pair) + destination(pair)) % PARTS;
  }
}
