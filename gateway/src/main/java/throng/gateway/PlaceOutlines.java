package throng.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import throng.index.area.Area;
import throng.index.geometry.ReferenceFrame;
import throng.model.Place;
import throng.net.MemoryBudget;

/**
 * The areas of places, for work that never cuts them by the quadtree, and so leaves them small.
 * Sweeps go round all places in order, so any eviction would drop each just before its turn. Those
 * that don't fit are made anew each time. Threads may share it.
 */
final class PlaceOutlines {
  private static final long MAX_BYTES = MemoryBudget.partOfMemory(4);
  private static final int BYTES_PER_AREA = 1300;
  private static final int BYTES_PER_VERTEX = 90;

  private record Kept(String shape, Area area) {}

  private final Map<Integer, Kept> byId = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  Area of(Place place, ReferenceFrame frame) {
    Kept kept = byId.get(place.id());
    // A restore can give an id to another place.
    if (kept != null && kept.shape.equals(place.shape()) && kept.area.isIn(frame)) {
      return kept.area;
    }
    if (kept != null && byId.remove(place.id(), kept)) {
      bytes.addAndGet(-bytes(kept.area));
    }
    Area area = Area.of(frame, place);
    if (bytes.get() < MAX_BYTES
        && byId.putIfAbsent(place.id(), new Kept(place.shape(), area)) == null) {
      bytes.addAndGet(bytes(area));
    }
    return area;
  }

  private static long bytes(Area area) {
    return BYTES_PER_AREA + (long) BYTES_PER_VERTEX * area.keptVertices();
  }
}
