package throng.index.history;

import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.Iterator;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Digest;
import throng.model.FormatException;
import throng.model.Manifest;

/** Checks a segment in full against the manifests of its span. It decodes every block. */
public final class SegmentCheck {
  private SegmentCheck() {}

  /**
   * Throws a {@link FormatException} unless the segment is sound and {@link #matches}.
   *
   * @param manifests all those of the span, in order
   */
  public static void verify(
      ReferenceFrames frames,
      byte[] bytes,
      long span,
      int partition,
      Collection<Manifest> manifests) {
    if (manifests.stream().noneMatch(manifest -> manifest.blocks().containsKey(partition))) {
      throw FormatException.corrupt("a segment is of a partition that its manifests lack");
    }
    ReferenceFrame frame = frames.of(partition, Iterables.getLast(manifests).totals());
    CompactedBlocks segment = CompactedBlocks.of(frame, partition, bytes).require(span, partition);
    segment.verify();
    if (!matches(segment, partition, manifests)) {
      throw FormatException.corrupt("a segment does not match its manifests");
    }
  }

  /** Whether a segment gives back exactly the blocks that these manifests name, and says so. */
  public static boolean matches(
      CompactedBlocks segment, int partition, Collection<Manifest> manifests) {
    Iterator<Segment.EncodedBlock> blocks = segment.encodedBlocks();
    Digest last = Digest.NONE;
    for (Manifest manifest : manifests) {
      last = manifest.id().digest();
      Digest named = manifest.blocks().get(partition);
      if (named != null && !(blocks.hasNext() && Digest.of(blocks.next().bytes()).equals(named))) {
        return false;
      }
    }
    return !blocks.hasNext() && segment.lastManifest().orElse(last).equals(last);
  }
}
