package throng.index.history;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import throng.model.BlockId;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Input;

/**
 * The blocks of one partition of places in a finished span.
 *
 * <pre>
 * length of the head (4 bytes, big-endian)
 * head    partition, span, the digest of the span's last manifest, the body's length and checksum
 * body    the number of blocks, and each as it was published
 * </pre>
 */
public final class PlaceSegment implements CompactedBlocks {
  private final Segment.Source source;
  private final int partition;
  private final long span;
  private final Digest lastManifest;
  private final long bodyOffset;
  private final int bodyLength;
  private final int bodyChecksum;

  private PlaceSegment(Segment.Source source, Input head, long headEnd) {
    this.source = source;
    partition = head.upTo(BlockId.PARTITION_LIMIT - 1);
    span = head.signed();
    lastManifest = Digest.read(head);
    bodyOffset = headEnd;
    bodyLength = head.upTo(SegmentSections.MAX_BYTES);
    bodyChecksum = (int) head.signed();
  }

  /** The bytes of a segment with these blocks, which are in order of time. */
  public static byte[] write(int partition, long span, Digest lastManifest, List<byte[]> blocks) {
    byte[] body =
        SegmentSections.write(
            out -> {
              out.unsigned(blocks.size());
              blocks.forEach(out::bytes);
            });
    byte[] head =
        SegmentSections.write(
            out -> {
              lastManifest.write(out.unsigned(partition).signed(span));
              out.unsigned(body.length).signed(SegmentSections.checksum(body));
            });
    return Bytes.concat(Ints.toByteArray(head.length), head, body);
  }

  static PlaceSegment open(Segment.Source source) {
    byte[] head = SegmentSections.head(source);
    return SegmentSections.read(
        head, in -> new PlaceSegment(source, in, (long) Integer.BYTES + head.length));
  }

  @Override
  public PlaceSegment require(long span, int partition) {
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
  public Iterator<Segment.EncodedBlock> encodedBlocks(long first, int length) {
    return Iterators.filter(
        encodedBlocks(), block -> block.epoch() >= first && block.epoch() - first < length);
  }

  @Override
  public Iterator<Segment.EncodedBlock> encodedBlocks() {
    byte[] body = source.read(bodyOffset, bodyLength);
    if (SegmentSections.checksum(body) != bodyChecksum) {
      throw FormatException.corrupt("a piece of a segment is not the one that its head names");
    }
    return SegmentSections.read(body, PlaceSegment::blocks).iterator();
  }

  @Override
  public void verify() {
    open(source).encodedBlocks();
  }

  private static List<Segment.EncodedBlock> blocks(Input in) {
    List<Segment.EncodedBlock> blocks = new ArrayList<>();
    for (int left = in.length(); left > 0; left--) {
      byte[] bytes = in.bytes();
      blocks.add(new Segment.EncodedBlock(BlockId.of(bytes).epoch(), bytes));
    }
    return blocks;
  }
}
