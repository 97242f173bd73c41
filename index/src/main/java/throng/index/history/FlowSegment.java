package throng.index.history;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.flows.FlowBlock;

/**
 * The blocks of one partition of flows in a finished span. It is usually one, so they stay as they
 * were published.
 *
 * <pre>
 * length of the head (4 bytes, big-endian)
 * head    partition, span, the digest of the span's last manifest, and each block's epoch, length
 *         and digest
 * blocks
 * </pre>
 */
public final class FlowSegment implements CompactedBlocks {
  private static final int MAX_BLOCK_BYTES = 1 << 26;

  private final Segment.Source source;
  private final int partition;
  private final long span;
  private final Digest lastManifest;
  private final List<Entry> entries = new ArrayList<>();

  private record Entry(long epoch, int offset, int length, Digest digest) {}

  private FlowSegment(Segment.Source source, Input head, int headEnd) {
    this.source = source;
    partition = head.upTo(BlockId.PARTITION_LIMIT - 1);
    span = head.signed();
    lastManifest = Digest.read(head);
    int offset = headEnd;
    for (int left = head.length(); left > 0; left--) {
      Entry entry = new Entry(head.signed(), offset, head.upTo(MAX_BLOCK_BYTES), Digest.read(head));
      entries.add(entry);
      offset += entry.length;
    }
  }

  /** Of encoded {@link FlowBlock}s, in the order of their epochs. */
  public static byte[] write(int partition, long span, Digest lastManifest, List<byte[]> blocks) {
    byte[] head =
        SegmentSections.write(
            out -> {
              lastManifest.write(out.unsigned(partition).signed(span));
              out.unsigned(blocks.size());
              for (byte[] block : blocks) {
                Digest.of(block)
                    .write(out.signed(BlockId.of(block).epoch()).unsigned(block.length));
              }
            });
    return Bytes.concat(
        Ints.toByteArray(head.length), head, Bytes.concat(blocks.toArray(byte[][]::new)));
  }

  static FlowSegment open(Segment.Source source) {
    byte[] head = SegmentSections.head(source);
    return SegmentSections.read(
        head, in -> new FlowSegment(source, in, Integer.BYTES + head.length));
  }

  @Override
  public FlowSegment require(long span, int partition) {
    if (span != this.span || partition != this.partition) {
      throw FormatException.corrupt("a segment is not the one that its name says");
    }
    return this;
  }

  @Override
  public Optional<Digest> lastManifest() {
    return Optional.of(lastManifest);
  }

  @Override
  public Iterator<Segment.EncodedBlock> encodedBlocks(LongPredicate wanted) {
    return entries.stream().filter(entry -> wanted.test(entry.epoch)).map(this::read).iterator();
  }

  @Override
  public void verify() {
    open(source).entries.forEach(this::read);
  }

  private Segment.EncodedBlock read(Entry entry) {
    byte[] bytes = source.read(entry.offset, entry.length);
    if (!Digest.of(bytes).equals(entry.digest)) {
      throw FormatException.corrupt("a block of a segment is not the one that its head names");
    }
    return new Segment.EncodedBlock(entry.epoch, bytes);
  }
}
