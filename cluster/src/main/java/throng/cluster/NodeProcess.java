package throng.cluster;

import com.google.common.primitives.Longs;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import throng.cluster.admin.Polling;
import throng.cluster.folder.FolderResolver;
import throng.model.Node;
import throng.net.Settings;

/** One node of a cluster on this machine, which may or may not be running. */
public final class NodeProcess {
  static final String PID_FILE = "node.pid";
  static final String LOG_FILE = "node.log";

  private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);
  private static final Duration TIME_TO_DIE = Duration.ofSeconds(30);

  private final Node node;
  private final Path folder;
  private final Supplier<ProcessBuilder> command;

  NodeProcess(Node node, Path folder, Supplier<ProcessBuilder> command) {
    this.node = node;
    this.folder = folder;
    this.command = command;
  }

  public Node node() {
    return node;
  }

  public String name() {
    return node.name();
  }

  public Path folder() {
    return folder;
  }

  /** All of the node's state. */
  public Path data() {
    return folder.resolve("data");
  }

  public Path log() {
    return folder.resolve(LOG_FILE);
  }

  /** The process, if it runs. A pid that has since gone to any other process is not the node's. */
  public Optional<ProcessHandle> handle() {
    try {
      return Optional.ofNullable(Longs.tryParse(Files.readString(folder.resolve(PID_FILE)).strip()))
          .flatMap(ProcessHandle::of)
          .filter(this::runsThisNode);
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean running() {
    return handle().isPresent();
  }

  private boolean runsThisNode(ProcessHandle process) {
    List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
    List<String> expected = List.of(NodeMain.class.getName(), folder.toString());
    return Collections.indexOfSubList(arguments, expected) >= 0;
  }

  /** Starts the node unless it runs, and does not wait until it is ready. */
  public ProcessHandle start() throws IOException {
    Optional<ProcessHandle> running = handle();
    if (running.isPresent()) {
      return running.get();
    }
    Process process =
        command
            .get()
            .directory(folder.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
            .start();
    notePid(folder, process.toHandle());
    // While the shell turns into java, the process has no arguments to be known by.
    Polling.until(TIME_TO_STOP, () -> !process.isAlive() || (isJava(process) && running()));
    return process.toHandle();
  }

  static void notePid(Path folder, ProcessHandle process) throws IOException {
    Path draft = folder.resolve(PID_FILE + "." + ProcessHandle.current().pid());
    Files.writeString(draft, process.pid() + "\n");
    Files.move(draft, folder.resolve(PID_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  private static boolean isJava(Process process) {
    return process.info().command().orElse("").endsWith("java");
  }

  /** Asks the node to stop, and kills it if it does not, as when it is paused. */
  public void stop() throws IOException {
    stop(List.of(this));
  }

  static void stop(List<NodeProcess> nodes) throws IOException {
    nodes.forEach(node -> node.handle().ifPresent(ProcessHandle::destroy));
    if (!Polling.until(TIME_TO_STOP, () -> nodes.stream().noneMatch(NodeProcess::running))) {
      for (NodeProcess node : nodes) {
        node.kill();
      }
    }
  }

  /** Kills the node as a crash would. */
  public void kill() throws IOException {
    handle().ifPresent(ProcessHandle::destroyForcibly);
    if (!Polling.until(TIME_TO_DIE, () -> !running())) {
      throw new IOException(name() + " was killed, but has not ended");
    }
  }

  /** Changes the settings that the node will read at its next start. */
  public void editSettings(UnaryOperator<Settings> edit) throws IOException {
    FolderResolver.editSettings(folder, edit);
  }
}
