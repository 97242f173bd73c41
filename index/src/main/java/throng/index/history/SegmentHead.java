package throng.index.history;

import throng.index.geometry.ReferenceFrame;
import throng.index.series.KeyedTable;
import throng.index.series.PackedTable;
import throng.index.series.SumTable;
import throng.model.Input;
import throng.model.Output;
import throng.model.Partitions;

/**
 * What the head of a {@link Segment} begins with, in every version.
 *
 * @param epochs those held, counted from the span's first
 * @param occupancy when each tile was occupied
 * @param tileSums each tile's weight, summed over the span
 */
@SuppressWarnings("ArrayRecordComponent")
record SegmentHead(
    int partition, long span, int[] epochs, PackedTable occupancy, SumTable tileSums) {
  static SegmentHead read(ReferenceFrame frame, Input in) {
    return new SegmentHead(
        in.upTo(Partitions.CELLS_END - 1),
        in.signed(),
        KeyedTable.readKeys(in, frame.epochsPerSpan()),
        PackedTable.read(in, frame.grid().tiles()),
        SumTable.read(in, frame.grid().tiles()));
  }

  void write(Output out) {
    out.unsigned(partition).signed(span).unsigned(epochs.length);
    int next = 0;
    for (int epoch : epochs) {
      out.unsigned(epoch - next);
      next = epoch + 1;
    }
    occupancy.write(out);
    tileSums.write(out);
  }
}
