package throng.model;

import java.util.List;

/**
 * One line of the operators' audit trail, as the proxy that took the change wrote it.
 *
 * @param operator the name in the certificate that it came with
 */
public record OperatorChange(long timeMillis, String operator, String what) {
  private static final int MAX_WHAT_LENGTH = 1000;

  /** The trail travels in every catalog. This holds about 5,000 usual changes. */
  private static final int MAX_TRAIL_BYTES = 768 << 10;

  /** Cuts a long description short. */
  public static OperatorChange of(long timeMillis, String operator, String what) {
    return new OperatorChange(
        timeMillis,
        operator,
        what.codePointCount(0, what.length()) <= MAX_WHAT_LENGTH
            ? what
            : what.substring(0, what.offsetByCodePoints(0, MAX_WHAT_LENGTH)) + "...");
  }

  /** The newest of a trail's changes that fit in a catalog. */
  public static List<OperatorChange> kept(List<OperatorChange> trail) {
    int first = trail.size();
    for (int bytes = 0; first > 0; first--) {
      bytes += Json.write(trail.get(first - 1)).length + 1;
      if (bytes > MAX_TRAIL_BYTES) {
        break;
      }
    }
    return List.copyOf(trail.subList(first, trail.size()));
  }
}
