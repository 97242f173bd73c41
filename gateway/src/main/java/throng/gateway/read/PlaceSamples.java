package throng.gateway.read;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import throng.index.places.PlaceSample;
import throng.model.EpochTotals;
import throng.model.PlaceBlock;

/** The samples of one block of places, as far as they need no earlier epoch. */
public final class PlaceSamples {
  private final PlaceBlock block;
  private final int[] places;
  private final PlaceHour.Conditions conditions;

  public PlaceSamples(byte[] encoded, EpochTotals.V2 totals) {
    block = PlaceBlock.decode(encoded);
    places = block.entries().stream().mapToInt(PlaceBlock.Entry::place).toArray();
    conditions = PlaceHour.Conditions.of(totals);
  }

  /** Null if the place was not counted, or has no notes. */
  public @Nullable PlaceSample of(int place) {
    int at = Arrays.binarySearch(places, place);
    return at < 0 || !block.noted()
        ? null
        : conditions.noted(block.epoch(), block.since(), block.entries().get(at));
  }
}
