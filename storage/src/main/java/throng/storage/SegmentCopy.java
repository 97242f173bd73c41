package throng.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.Predicate;
import throng.index.Segment;

/** A compacted copy. It is written only when it has every block, so it covers its whole span. */
final class SegmentCopy implements Copy {
  private final Indexes indexes;
  private final Folder folder;
  private final long span;
  private final int partition;

  SegmentCopy(Indexes indexes, Folder folder, long span, int partition) {
    this.indexes = indexes;
    this.folder = folder;
    this.span = span;
    this.partition = partition;
  }

  Path file() {
    return folder.segment(span, partition);
  }

  @Override
  public BitSet covered() {
    BitSet all = new BitSet();
    all.set(0, indexes.frame().epochsPerSpan());
    return all;
  }

  @Override
  public boolean isInMemory(BitSet epochs) {
    return false;
  }

  @Override
  public Segment history(BitSet epochs) {
    return indexes.segment(this, file()).require(span, partition);
  }

  @Override
  public void blocks(BitSet epochs, Predicate<Encoded> visitor) {
    long first = span * indexes.frame().epochsPerSpan();
    int from = epochs.nextSetBit(0);
    Iterator<Segment.EncodedBlock> blocks =
        history(epochs).encodedBlocks(first + from, epochs.length() - from);
    while (blocks.hasNext()) {
      Segment.EncodedBlock block = blocks.next();
      int epoch = (int) (block.epoch() - first);
      if (epochs.get(epoch) && !visitor.test(new Encoded(epoch, block.bytes()))) {
        return;
      }
    }
  }

  int size() throws IOException {
    return Math.toIntExact(Files.size(file()));
  }

  byte[] bytes() throws IOException {
    return Disk.read(file(), 0, size());
  }

  /** Checks every byte on disk, and returns their number. */
  long verify() throws IOException {
    byte[] bytes = bytes();
    Segment.of(indexes.frame(), bytes).require(span, partition).verify();
    return bytes.length;
  }
}
