package throng.index.history;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import throng.index.geometry.ReferenceFrame;
import throng.index.series.KeyedTable;
import throng.index.series.PackedTable;
import throng.index.series.Series;
import throng.index.series.TileRollup;
import throng.model.Block;
import throng.model.CloakedObjects;

/** Turns a segment's series back into blocks, by stepping through all of them side by side. */
final class BlockIterator extends AbstractIterator<Block> {
  private final int partition;
  private final long[] epochs;
  private final KeyedTable tiles;
  private final PackedTable[] details;
  private final LongPredicate wanted;
  private final TileRollup rollup;
  private final Series.Reader[][] readers;
  private final int[][] values;
  private int slot;

  BlockIterator(
      ReferenceFrame frame,
      int partition,
      long[] epochs,
      KeyedTable tiles,
      PackedTable[] details,
      LongPredicate wanted) {
    this.partition = partition;
    this.epochs = epochs;
    this.tiles = tiles;
    this.details = details;
    this.wanted = wanted;
    rollup = new TileRollup(frame);
    readers = new Series.Reader[details.length][];
    values = new int[details.length][];
    for (int tile = 0; tile < details.length; tile++) {
      values[tile] = new int[details[tile].size()];
      readers[tile] = new Series.Reader[details[tile].size()];
      Arrays.setAll(readers[tile], details[tile]::reader);
    }
  }

  @Override
  protected @Nullable Block computeNext() {
    while (slot < epochs.length && !wanted.test(epochs[slot])) {
      slot++;
    }
    if (slot == epochs.length) {
      return endOfData();
    }
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    for (int tile = 0; tile < details.length; tile++) {
      for (int entry = 0; entry < values[tile].length; entry++) {
        Series.Reader series = readers[tile][entry];
        while (series.next(slot + 1)) {
          values[tile][entry] += series.change();
        }
      }
      rollup.restore(tiles.key(tile), details[tile], values[tile], objects);
    }
    return new Block(epochs[slot++], partition, objects.build());
  }
}
