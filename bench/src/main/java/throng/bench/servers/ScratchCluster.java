package throng.bench.servers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import throng.city.City;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;
import throng.cluster.folder.ClusterSpec;
import throng.cluster.folder.PlaceDefinition;
import throng.model.ClockSource;
import throng.model.Parameters;

/** A cluster in a temporary folder. Its processes and files go when it closes, or on Ctrl-C. */
public final class ScratchCluster implements Closeable {
  private final Path dir;
  private final LocalCluster cluster;
  private volatile boolean keepFiles;
  private boolean closed;

  /** Writes the cluster's folder, and starts nothing. */
  public ScratchCluster(ClusterSpec spec, Consumer<String> complaints) throws IOException {
    dir = Files.createTempDirectory("throng-");
    try {
      cluster = LocalCluster.create(dir, spec);
    } catch (IOException | RuntimeException e) {
      deleteFiles();
      throw e;
    }
    cluster.tether();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOrComplain(complaints)));
  }

  /** The smallest cluster for a city, with default settings and its landmarks as named places. */
  public static ClusterSpec specFor(City city, ClockSource clock) {
    return specFor(city, Parameters.defaults(city.bounds(), clock));
  }

  public static ClusterSpec specFor(City city, Parameters parameters) {
    return ClusterSpec.of(parameters).withPlaces(PlaceDefinition.byId(city.places()));
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Path dir() {
    return dir;
  }

  /** Leaves the folder behind, for its logs and data. */
  public void keepFiles() {
    keepFiles = true;
  }

  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    cluster.close();
    // Nothing here needs an orderly stop, and a paused node would not make one.
    cluster.nodes().forEach(node -> node.handle().ifPresent(ProcessHandle::destroyForcibly));
    for (NodeProcess node : cluster.nodes()) {
      node.kill();
    }
    if (!keepFiles) {
      deleteFiles();
    }
  }

  private void closeOrComplain(Consumer<String> complaints) {
    try {
      close();
    } catch (IOException e) {
      complaints.accept("could not remove " + dir + ": " + e.getMessage());
    }
  }

  private void deleteFiles() throws IOException {
    // The folder is ours alone, so nobody can swap in a link while it is walked.
    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
