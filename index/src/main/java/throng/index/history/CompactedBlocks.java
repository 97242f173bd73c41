package throng.index.history;

import java.util.Iterator;
import java.util.Optional;
import java.util.function.LongPredicate;
import throng.index.geometry.ReferenceFrame;
import throng.model.Digest;
import throng.model.Partitions;

/**
 * A segment of any kind, as those see it who keep, check and copy it: the blocks of one partition
 * in a finished span. Any method may throw a {@link throng.model.FormatException}.
 */
public interface CompactedBlocks {
  /** Reads the head alone, of the kind of segment that the partition has. */
  static CompactedBlocks open(
      ReferenceFrame frame, int partition, Segment.Source source, Segment.Cache cache) {
    if (Partitions.holdsFlows(partition)) {
      return FlowSegment.open(source);
    }
    return Partitions.holdsPlaces(partition)
        ? PlaceSegment.open(source)
        : Segment.open(frame, source, cache);
  }

  /** One that shares no cache, so that reading it reads the bytes given. */
  static CompactedBlocks of(ReferenceFrame frame, int partition, byte[] bytes) {
    return open(frame, partition, Segment.Source.of(bytes), new Segment.Cache(0));
  }

  /** This, which is corrupt unless it is the one that was looked for. */
  CompactedBlocks require(long span, int partition);

  /** The digest of the span's last manifest, if the segment states it. */
  Optional<Digest> lastManifest();

  /** The blocks of the wanted epochs that it holds, in order, as they were published. */
  Iterator<Segment.EncodedBlock> encodedBlocks(LongPredicate wanted);

  /** Those of the whole span. */
  default Iterator<Segment.EncodedBlock> encodedBlocks() {
    return encodedBlocks(epoch -> true);
  }

  /** Reads every piece afresh and checks its checksum. */
  void verify();
}
