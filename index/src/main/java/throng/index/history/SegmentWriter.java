package throng.index.history;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import throng.index.series.PackedTable;
import throng.index.series.SeriesTable;
import throng.index.series.SumTable;

/** Puts a live history's slots into order of time, and lays them out as a {@link Segment}. */
final class SegmentWriter {
  private final long[] epochs;
  private final int[] order;

  /** Takes the epoch of each of the first {@code slots} slots. */
  SegmentWriter(long[] epochs, int slots) {
    this.epochs = epochs;
    order = IntStream.range(0, slots).toArray();
    IntArrays.quickSort(order, (a, b) -> Long.compare(epochs[a], epochs[b]));
  }

  byte[] write(
      int partition,
      long span,
      Segment.Origin origin,
      SeriesTable occupancy,
      SeriesSum.Tables tables) {
    PackedTable totals = PackedTable.of(tables.totals(), order);
    List<byte[]> pieces = new ArrayList<>();
    pieces.add(SegmentSections.write(totals::write));
    for (int entry = 0; entry < totals.size(); entry++) {
      PackedTable detail = PackedTable.of(tables.detail(totals.key(entry)), order);
      pieces.add(SegmentSections.write(SumTable.of(detail, order.length)::write));
      pieces.add(SegmentSections.write(detail::write));
    }
    long first = span * epochs.length;
    return layOut(
        new SegmentHead(
            partition,
            span,
            Arrays.stream(order).map(slot -> (int) (epochs[slot] - first)).toArray(),
            PackedTable.of(occupancy, order),
            SumTable.of(totals, order.length)),
        origin,
        pieces);
  }

  /** Puts the pieces behind a head of the current version. */
  static byte[] layOut(SegmentHead contents, Segment.Origin origin, List<byte[]> pieces) {
    byte[] head =
        SegmentSections.write(
            out -> {
              contents.write(out);
              pieces.forEach(piece -> out.unsigned(piece.length));
              pieces.forEach(piece -> out.signed(SegmentSections.checksum(piece)));
              origin.lastManifest().write(out);
              out.unsigned(origin.blockVersion());
            });
    return Bytes.concat(
        Ints.toByteArray(head.length), head, Bytes.concat(pieces.toArray(byte[][]::new)));
  }
}
