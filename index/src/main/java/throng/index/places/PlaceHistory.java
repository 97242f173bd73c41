package throng.index.places;

import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import throng.model.Epochs;

/** One place's samples. A gap has none, and nor has an epoch in which it was not in force. */
public interface PlaceHistory {
  /** The earliest in the epochs {@code [from, to)}, which may be none. */
  @Nullable PlaceSample first(long from, long to);

  /** The latest in them. */
  @Nullable PlaceSample last(long from, long to);

  /** The epoch from which the place was drawn, which may be before any of its samples. */
  default long firstEpoch() {
    return Epochs.NONE;
  }

  /** What lies between the last samples of two slots in a row, if it can tell that quickly. */
  default @Nullable Stretch between(PlaceSample after, PlaceSample before) {
    return null;
  }

  /**
   * The stored phones present in a sample, and in any number of the epochs that follow it with its
   * k and holdback, up to {@code before}.
   */
  default int[] presentFrom(PlaceSample first, long before) {
    return new int[] {first.entry().present()};
  }

  /** A view of samples by epoch. */
  static PlaceHistory of(NavigableMap<Long, PlaceSample> samples) {
    return new PlaceHistory() {
      @Override
      public @Nullable PlaceSample first(long from, long to) {
        Map.Entry<Long, PlaceSample> found = samples.ceilingEntry(from);
        return found == null || found.getKey() >= to ? null : found.getValue();
      }

      @Override
      public @Nullable PlaceSample last(long from, long to) {
        Map.Entry<Long, PlaceSample> found = samples.lowerEntry(to);
        return found == null || found.getKey() < from ? null : found.getValue();
      }
    };
  }
}
