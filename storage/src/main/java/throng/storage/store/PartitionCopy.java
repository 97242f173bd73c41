package throng.storage.store;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.History;
import throng.index.history.PlaceColumn;

/**
 * A server's copy of one partition in one span, as it stood at one moment. Any thread may read it.
 * Epochs are counted from the span's first. If its file is damaged or gone, a read throws.
 */
public interface PartitionCopy {
  /**
   * The epochs that it answers for: blocks that match their manifests, and those known to have
   * none.
   */
  BitSet covered();

  /** What its blocks were made in, by their manifests. Nothing, if none of those is here. */
  Optional<ReferenceFrame> frame();

  /** Whether {@link #history} of these epochs needs no disk. */
  boolean isInMemory(BitSet epochs);

  /** For a partition of cells, an index that holds at least the blocks of these epochs. */
  History history(BitSet epochs) throws IOException;

  /** For a partition of places, some places' columns, with at least the epochs that it covers. */
  List<PlaceColumn> columnsOf(List<Integer> places) throws IOException;

  /** Visits the encoded blocks of these epochs in order, until the visitor returns false. */
  void blocks(BitSet epochs, Predicate<Encoded> visitor) throws IOException;

  /** A block as it was published. */
  @SuppressWarnings("ArrayRecordComponent")
  record Encoded(int epoch, byte[] bytes) {}
}
