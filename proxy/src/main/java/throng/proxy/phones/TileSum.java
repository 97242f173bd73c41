package throng.proxy.phones;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import throng.proxy.wire.TileCounts;

/**
 * Phones by tile, as they are added up. Only single changes are hashed. Whole sums are merged in
 * order, since a network's feed has phones in every tile of a country.
 */
final class TileSum {
  private final List<TileCounts> parts = new ArrayList<>(0);
  private Int2IntOpenHashMap changes = new Int2IntOpenHashMap(0);

  void addTo(int tile, int phones) {
    changes.addTo(tile, phones);
  }

  /** It leaves the other as it is. */
  void add(TileSum other) {
    parts.addAll(other.parts);
    if (!other.changes.isEmpty()) {
      parts.add(TileCounts.of(other.changes).withoutZeros());
    }
  }

  /** Adds it all up, so that no later reader has to. */
  void settle() {
    boolean hadChanges = !changes.isEmpty();
    if (hadChanges) {
      parts.add(TileCounts.of(changes));
      changes = new Int2IntOpenHashMap(0);
    }
    if (parts.size() > 1 || hadChanges) {
      TileCounts all = TileCounts.sum(parts).withoutZeros();
      parts.clear();
      parts.add(all);
    }
  }

  /** Once it is settled. */
  TileCounts counts() {
    return TileCounts.sum(parts);
  }
}
