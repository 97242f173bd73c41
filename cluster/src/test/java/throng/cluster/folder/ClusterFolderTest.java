package throng.cluster.folder;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import throng.model.ClockSource;
import throng.model.Parameters;

class ClusterFolderTest {
  @TempDir Path temporary;

  @Test
  void everyFolderThatGainsAnEntryIsSynced() throws Exception {
    Path home = temporary.toRealPath();
    Path dir = home.resolve("new/cluster");
    Parameters parameters = Parameters.defaults(ClusterSpec.HALVERN, ClockSource.WALL);
    ClusterDefinition definition =
        ClusterDefinition.local(ClusterSpec.of(parameters), ClusterSpec.of(parameters).nodes(7400));

    List<Path> synced = syncedBy(() -> ClusterFolder.create(dir, definition));

    assertThat(synced).contains(home, home.resolve("new")).endsWith(dir);
    assertThat(synced).anyMatch(path -> path.endsWith(ClusterFolder.NODES));
    assertThat(syncedBy(() -> setAside(dir, "storage-1")))
        .contains(dir, dir.resolve(ClusterFolder.NODES), dir.resolve(ClusterFolder.REMOVED));
  }

  private static String setAside(Path dir, String name) throws IOException {
    ClusterFolder.open(dir).setAside(name);
    return name;
  }

  private List<Path> syncedBy(Callable<?> work) throws Exception {
    Path events = temporary.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      work.call();
      recording.stop();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .filter(event -> event.getThread().getJavaThreadId() == Thread.currentThread().getId())
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .toList();
  }
}
