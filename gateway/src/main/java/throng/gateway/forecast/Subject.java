package throng.gateway.forecast;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import org.jspecify.annotations.Nullable;
import throng.index.area.Area;
import throng.model.Place;

/**
 * What a forecast is of.
 *
 * @param place there if it is forecast from its own counts
 * @param id equal for two subjects that have the same past, so that a cache need not keep the area
 */
record Subject(Area area, @Nullable Place place, HashCode id) {
  /** Takes the number of the history that the gateway follows. */
  static Subject of(Area area, @Nullable Place place, int history) {
    return new Subject(
        area,
        place,
        Hashing.sha256()
            .newHasher()
            .putInt(history)
            .putInt(place == null ? 0 : place.id())
            .putBytes(area.encode())
            .hash());
  }

  /** Whether its past can be worked out from the {@link MarkCache}. */
  boolean suitsTiles() {
    return place == null && MarkCache.suits(area);
  }
}
