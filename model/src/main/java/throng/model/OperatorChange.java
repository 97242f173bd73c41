package throng.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

  /** The newest changes that fit in a catalog, whoever made them. */
  static List<OperatorChange> newest(List<OperatorChange> trail) {
    return kept(trail, false);
  }

  /** The changes that fit in a catalog. Whoever has the most room loses its oldest first. */
  public static List<OperatorChange> kept(List<OperatorChange> trail) {
    return kept(trail, true);
  }

  private static List<OperatorChange> kept(List<OperatorChange> trail, boolean shared) {
    record Line(int index, int bytes, long withNewer) {}
    List<Line> lines = new ArrayList<>();
    Map<String, Long> used = new HashMap<>();
    for (int i = trail.size() - 1; i >= 0; i--) {
      OperatorChange change = trail.get(i);
      int bytes = change.bytes();
      lines.add(
          new Line(i, bytes, used.merge(shared ? change.operator : "", (long) bytes, Long::sum)));
    }
    lines.sort(
        Comparator.comparingLong(line -> line.index == trail.size() - 1 ? 0 : line.withNewer));
    BitSet kept = new BitSet();
    long left = MAX_TRAIL_BYTES;
    for (Line line : lines) {
      left -= line.bytes;
      kept.set(line.index, left >= 0);
    }
    return kept.stream().mapToObj(trail::get).toList();
  }

  private int bytes() {
    return Json.write(this).length + 1;
  }
}
