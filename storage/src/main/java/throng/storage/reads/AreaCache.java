package throng.storage.reads;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.index.area.AreaException;
import throng.index.geometry.ReferenceFrame;
import throng.storage.common.StorageErrors;

/** The areas of recent questions, which remember how they cut the grid. Thread-safe. */
public final class AreaCache {
  private static final long MAX_BYTES = 16 << 20;

  /** The same bytes are another area in another frame. */
  private record Encoded(ReferenceFrame frame, ByteBuffer bytes) {}

  private final Cache<Encoded, Area> areas =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_BYTES)
          .weigher((Encoded key, Area area) -> area.heapBytes())
          .build();

  @Nullable Area find(ReferenceFrame frame, byte[] encoded) {
    return areas.getIfPresent(new Encoded(frame, ByteBuffer.wrap(encoded)));
  }

  Area get(ReferenceFrame frame, byte[] encoded) {
    Area area = find(frame, encoded);
    if (area == null) {
      try {
        area = Area.decode(frame, encoded);
      } catch (AreaException e) {
        throw StorageErrors.invalid(String.valueOf(e.getMessage()));
      }
      areas.put(new Encoded(frame, ByteBuffer.wrap(encoded)), area);
    }
    return area;
  }
}
