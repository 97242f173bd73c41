package throng.index.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import throng.index.geometry.ReferenceFrame;
import throng.index.geometry.ReferenceFrames;
import throng.model.Block;
import throng.model.Bounds;
import throng.model.CloakedObjects;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.EpochTotals;
import throng.model.Epochs;
import throng.model.FormatException;
import throng.model.Manifest;
import throng.model.ManifestId;
import throng.model.Parameters;
import throng.model.Partitions;

class SegmentCheckTest {
  private static final ReferenceFrames FRAMES =
      new ReferenceFrames(
          Parameters.defaults(new Bounds(9.62, 44.73, 9.96, 44.97), ClockSource.FEED));
  private static final ReferenceFrame FRAME = FRAMES.of(FRAMES.parameters().versionOneRules());

  @Test
  void onlyTheSegmentOfTheseVeryManifestsPasses() {
    List<Manifest> ours = List.of(manifest(2, Epochs.NONE));
    SegmentCheck.verify(FRAMES, segment(2, ours.get(0), 1), 0, 0, ours);
    byte[] otherBlocks = segment(3, ours.get(0), 1);
    byte[] otherHistory = segment(2, manifest(2, -5), 1);
    for (byte[] other : List.of(otherBlocks, otherHistory)) {
      assertThatThrownBy(() -> SegmentCheck.verify(FRAMES, other, 0, 0, ours))
          .hasMessage("a segment does not match its manifests");
    }
  }

  @Test
  void aFileOfTheSameShapeThatIsSwappedInUnderAnOpenSegmentIsNotRead() {
    byte[] ours = segment(2, manifest(2, 0), 1);
    byte[] theirs = segment(3, manifest(2, 0), 1);
    AtomicReference<byte[]> file = new AtomicReference<>(ours);
    // Lined up by their ends, the two files have their pieces at the same offsets.
    Segment.Source source =
        (offset, length) ->
            Segment.Source.of(file.get()).read(offset + file.get().length - ours.length, length);
    Segment open = Segment.open(FRAME, source, new Segment.Cache(0));
    file.set(theirs);
    assertThatThrownBy(open::encodedBlocks).hasMessageContaining("that its head names");
  }

  @Test
  void anHourOfALaterBlockVersionIsTooNewAndNotDamaged() {
    byte[] later = segment(2, manifest(2, 0), Block.FORMAT.current() + 1);
    assertThat(catchThrowableOfType(FormatException.class, () -> Segment.of(FRAME, later)).kind())
        .isEqualTo(FormatException.Kind.TOO_NEW);
  }

  private static Block block(int groups) {
    CloakedObjects.Builder objects = new CloakedObjects.Builder();
    objects.add(CloakedObjects.key(0, 0), groups * FRAME.k());
    return new Block(7, 0, objects.build());
  }

  private static Manifest manifest(int groups, long previous) {
    List<Digest> blocks =
        Collections.nCopies(Partitions.COUNT, Digest.of(block(groups).encode(FRAME.k())));
    return Manifest.of(
        7,
        new ManifestId(previous, Digest.NONE),
        Map.of(0, blocks.get(0)),
        EpochTotals.V2.ofGap(FRAME.rules()),
        Epochs.NONE);
  }

  private static byte[] segment(int groups, Manifest last, int blockVersion) {
    LiveHistory live = new LiveHistory(FRAME, 0, 0);
    live.add(block(groups));
    return live.compact(new Segment.Origin(last.id().digest(), blockVersion));
  }
}
