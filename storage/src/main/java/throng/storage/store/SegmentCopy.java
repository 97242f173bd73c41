package throng.storage.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.index.history.CompactedBlocks;
import throng.index.history.PlaceColumn;
import throng.index.history.PlaceSegment;
import throng.index.history.Segment;
import throng.index.history.SegmentCheck;
import throng.model.Digest;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Partitions;
import throng.storage.disk.DiskWriter;
import throng.storage.disk.StorageFiles;

/**
 * A compacted copy. It is written only when it has every block, so it covers its whole span. It is
 * used only if it names the span's last manifest. One of version 1 names none, so its blocks are
 * compared with the manifests first.
 */
public final class SegmentCopy implements PartitionCopy {
  private final IndexCache indexes;
  private final StorageFiles folder;
  private final ManifestFiles manifests;
  private final long span;
  private final int partition;

  /** The manifest that the blocks of a segment of version 1 were last found to match. */
  private volatile Digest comparedWith = Digest.NONE;

  SegmentCopy(
      IndexCache indexes, StorageFiles folder, ManifestFiles manifests, long span, int partition) {
    this.indexes = indexes;
    this.folder = folder;
    this.manifests = manifests;
    this.span = span;
    this.partition = partition;
  }

  Path file() {
    return folder.segment(span, partition);
  }

  /** Whether there are manifests to check it against. Until there are, it answers for nothing. */
  public boolean canBeChecked() {
    return manifests.lastOfSealed(span) != null;
  }

  @Override
  public BitSet covered() {
    BitSet all = new BitSet();
    all.set(0, indexes.frames().epochsPerSpan(), canBeChecked());
    return all;
  }

  @Override
  public boolean isInMemory(BitSet epochs) {
    return false;
  }

  @Override
  public Optional<ReferenceFrame> frame() {
    ReferenceFrames frames = indexes.frames();
    return Partitions.version(partition) == 1
        ? Optional.of(frames.of(frames.parameters().versionOneRules()))
        : Optional.ofNullable(manifests.sealedLayout(span)).map(at -> at.frame(frames, partition));
  }

  @Override
  public Segment history(BitSet epochs) throws IOException {
    return (Segment) contents();
  }

  @Override
  public List<PlaceColumn> columnsOf(List<Integer> places) throws IOException {
    return ((PlaceSegment) contents()).columns(places);
  }

  /** The segment, of whichever kind its partition has, once it is known to be the right one. */
  public CompactedBlocks contents() throws IOException {
    CompactedBlocks segment = open();
    requireMatch(segment);
    return segment;
  }

  @Override
  public void blocks(BitSet epochs, Predicate<Encoded> visitor) throws IOException {
    long first = span * indexes.frames().epochsPerSpan();
    Iterator<Segment.EncodedBlock> blocks =
        contents().encodedBlocks(epoch -> epochs.get((int) (epoch - first)));
    while (blocks.hasNext()) {
      Segment.EncodedBlock block = blocks.next();
      int epoch = (int) (block.epoch() - first);
      if (!visitor.test(new Encoded(epoch, block.bytes()))) {
        return;
      }
    }
  }

  public int size() throws IOException {
    return Math.toIntExact(Files.size(file()));
  }

  /** Whether it is of the current version. If so, its head is checked too. */
  public boolean isCurrent() throws IOException {
    CompactedBlocks segment = open();
    if (segment.lastManifest().isPresent()) {
      requireMatch(segment);
    }
    return segment.lastManifest().isPresent();
  }

  /** The whole segment, in the current version. */
  public byte[] bytes() throws IOException {
    byte[] bytes = DiskWriter.read(file(), 0, size());
    CompactedBlocks segment = CompactedBlocks.of(requireFrame(), partition, bytes);
    if (segment.lastManifest().isPresent()) {
      requireMatch(segment);
      return bytes;
    }
    segment.verify();
    return ((Segment) segment).upgrade(compareBlocks(segment.require(span, partition)));
  }

  /** Checks every byte on disk, if it has a frame to read them in, and returns their number. */
  long verify() throws IOException {
    byte[] bytes = canBeChecked() ? bytes() : DiskWriter.read(file(), 0, size());
    frame()
        .ifPresent(
            frame -> CompactedBlocks.of(frame, partition, bytes).require(span, partition).verify());
    return bytes.length;
  }

  private CompactedBlocks open() throws IOException {
    return indexes.segment(this, requireFrame(), partition, file());
  }

  private ReferenceFrame requireFrame() throws IOException {
    return frame().orElseThrow(() -> new ForeignFileException(file()));
  }

  private void requireMatch(CompactedBlocks segment) throws IOException {
    ManifestId last = manifests.lastOfSealed(span);
    Digest named = segment.require(span, partition).lastManifest().orElse(comparedWith);
    if (last == null || !named.equals(last.digest())) {
      if (segment.lastManifest().isPresent()) {
        throw new ForeignFileException(file());
      }
      comparedWith = compareBlocks(segment);
    }
  }

  /** Gives the digest of the span's last manifest, if the segment has the blocks that it should. */
  private Digest compareBlocks(CompactedBlocks segment) throws IOException {
    List<Manifest> all = ChainedManifest.manifests(manifests.readSealed(span));
    if (!SegmentCheck.matches(segment, partition, all)) {
      throw new ForeignFileException(file());
    }
    return all.get(all.size() - 1).id().digest();
  }
}
