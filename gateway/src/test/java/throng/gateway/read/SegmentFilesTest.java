package throng.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import throng.gateway.GatewayCluster;
import throng.gateway.read.SegmentFiles.SegmentId;
import throng.index.geometry.ReferenceFrame;
import throng.index.history.LiveHistory;
import throng.index.history.Segment;
import throng.model.ClockSource;
import throng.model.Digest;
import throng.model.Role;
import throng.net.node.NodeContext;
import throng.testkit.World;

class SegmentFilesTest {
  private final World world = new GatewayCluster(1, ClockSource.FEED).world;
  private final ReferenceFrame frame = new ReferenceFrame(world.parameters());
  private final NodeContext context = world.client("small", Role.GATEWAY).context();
  private final Path folder = context.data().resolve("segments");
  private final SegmentFiles files =
      new SegmentFiles(new CopyDisk(context.loop()), folder, 2L * SegmentFiles.LEAST_WEIGHT);

  @Test
  void theSegmentThatWasUsedLongestAgoMakesRoom() throws IOException {
    SegmentId first = add(1);
    SegmentId second = add(2);
    assertThat(files.find(first)).isNotNull();
    assertThat(files.isFull()).isFalse();

    SegmentId third = add(3);
    world.runFor(100);

    assertThat(files.isFull()).isTrue();
    assertThat(files.find(second)).isNull();
    assertThat(List.of(first, third)).allMatch(key -> files.find(key) != null);
    assertThat(MoreFiles.listFiles(folder)).hasSize(2);
  }

  private SegmentId add(long span) {
    SegmentId key = new SegmentId(span, 0);
    world.await(
        files.add(
            key,
            frame,
            new LiveHistory(frame, 0, span).compact(new Segment.Origin(Digest.NONE, 1))));
    return key;
  }
}
