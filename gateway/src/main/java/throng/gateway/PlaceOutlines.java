package throng.gateway;

import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import throng.gateway.memory.HeapAccount;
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

  private record Kept(String shape, Area area, long bytes) {}

  private final Map<Integer, Kept> byId = new ConcurrentHashMap<>();
  private final HeapAccount.Share share;

  PlaceOutlines(HeapAccount heap) {
    share = heap.share(MAX_BYTES, this::shrink);
  }

  Area of(Place place, ReferenceFrame frame) {
    Kept kept = byId.get(place.id());
    // A restore can give an id to another place.
    if (kept != null && kept.shape.equals(place.shape()) && kept.area.isIn(frame)) {
      return kept.area;
    }
    Area area = Area.of(frame, place);
    keep(place, area);
    return area;
  }

  private synchronized void keep(Place place, Area area) {
    Kept old = byId.remove(place.id());
    long held = share.bytes() - (old == null ? 0 : old.bytes);
    long bytes = BYTES_PER_AREA + (long) BYTES_PER_VERTEX * area.keptVertices();
    if (held + bytes <= share.room()) {
      byId.put(place.id(), new Kept(place.shape(), area, bytes));
      held += bytes;
    }
    share.set(held);
  }

  private synchronized void shrink(long most) {
    long held = share.bytes();
    for (Iterator<Kept> all = byId.values().iterator(); held > most; all.remove()) {
      held -= all.next().bytes;
    }
    share.set(held);
  }
}
