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

  /** Before this version of the cluster, the oldest change goes first, whoever made it. */
  private static final int SHARED_FROM_VERSION = 6;

  /** Cuts a long description short. */
  public static OperatorChange of(long timeMillis, String operator, String what) {
    return new OperatorChange(
        timeMillis,
        operator,
        what.codePointCount(0, what.length()) <= MAX_WHAT_LENGTH
            ? what
            : what.substring(0, what.offsetByCodePoints(0, MAX_WHAT_LENGTH)) + "...");
  }

  /** The changes that a catalog has room for, by the rule of its cluster's version. */
  public static List<OperatorChange> keptIn(Catalog catalog, List<OperatorChange> trail) {
    return isShared(catalog) ? kept(trail) : newest(trail);
  }

  /** The newest changes that fit in a catalog, whoever made them. */
  static List<OperatorChange> newest(List<OperatorChange> trail) {
    return kept(trail, false, MAX_TRAIL_BYTES);
  }

  /** The changes that fit in a catalog. Whoever has the most room loses its oldest first. */
  public static List<OperatorChange> kept(List<OperatorChange> trail) {
    return kept(trail, true, MAX_TRAIL_BYTES);
  }

  private static List<OperatorChange> kept(List<OperatorChange> trail, boolean shared, long room) {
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
    long left = room;
    for (Line line : lines) {
      left -= line.bytes;
      kept.set(line.index, left >= 0);
    }
    return kept.stream().mapToObj(trail::get).toList();
  }

  /** A catalog's trail, less the change that is next to go. */
  public static List<OperatorChange> oneFewer(Catalog catalog) {
    List<OperatorChange> trail = catalog.get(CatalogPart.AUDIT);
    return kept(
        trail, isShared(catalog), trail.stream().mapToLong(OperatorChange::bytes).sum() - 1);
  }

  private static boolean isShared(Catalog catalog) {
    return catalog.get(CatalogPart.CLUSTER_VERSION) >= SHARED_FROM_VERSION;
  }

  private int bytes() {
    return Json.write(this).length + 1;
  }
}
