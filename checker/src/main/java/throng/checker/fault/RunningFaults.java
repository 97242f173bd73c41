package throng.checker.fault;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import throng.cluster.NodeProcess;
import throng.model.Placement;
import throng.model.Role;

/** Faults of the machine under a node that runs on, and that nobody restarts. */
final class RunningFaults {
  private RunningFaults() {}

  /** A ledger's member that can't write may stop, and its supervisor then starts it. */
  private static void restartIfProxy(NodeProcess node, Consumer<String> notes) throws IOException {
    if (node.node().role() == Role.PROXY && !node.running()) {
      notes.accept(node.name() + " stopped, and was started again");
      node.start();
    }
  }

  /** Lets nodes open no file and no connection. Those that they have stay open. */
  static final class NoDescriptors implements Fault {
    private static final String STANDARD_STREAMS_ONLY = "3";

    private final List<NodeProcess> nodes;
    private final Consumer<String> notes;
    private final Map<NodeProcess, String> limits = new HashMap<>();

    NoDescriptors(List<NodeProcess> nodes, Consumer<String> notes) {
      this.nodes = nodes;
      this.notes = notes;
    }

    @Override
    public void prepare() throws IOException {
      for (NodeProcess node : nodes) {
        limits.put(node, prlimit(node, "--nofile --output=SOFT --noheadings"));
      }
    }

    @Override
    public void strike() throws IOException {
      for (NodeProcess node : nodes) {
        prlimit(node, "--nofile=" + STANDARD_STREAMS_ONLY + ":");
      }
    }

    @Override
    public void heal() throws IOException {
      for (NodeProcess node : nodes) {
        prlimit(node, "--nofile=" + limits.get(node) + ":");
      }
    }

    @Override
    public void nurse() throws IOException {
      for (NodeProcess node : nodes) {
        restartIfProxy(node, notes);
      }
    }

    private static String prlimit(NodeProcess node, String options) throws IOException {
      Optional<ProcessHandle> process = node.handle();
      return process.isEmpty()
          ? ""
          : Shell.run("/bin/sh", "-c", "prlimit --pid " + process.get().pid() + " " + options);
    }
  }

  /** Takes a node's data folder away. A server could still answer from its open files. */
  static final class DeletedFolder implements Fault {
    private final TestBed testBed;
    private final NodeProcess node;
    private final Consumer<String> notes;
    private final List<Path> segments = new ArrayList<>();

    DeletedFolder(TestBed testBed, NodeProcess node, Consumer<String> notes) {
      this.testBed = testBed;
      this.node = node;
      this.notes = notes;
    }

    @Override
    public void prepare() throws IOException {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(node.data(), "*.segment")) {
        files.forEach(file -> segments.add(file.getFileName()));
      }
    }

    /** The node may be writing, so the folder is first moved away in one step. */
    @Override
    public void strike() throws IOException {
      Files.move(node.data(), bin());
    }

    @Override
    public void follow() throws IOException {
      Shell.run("rm", "-rf", bin().toString());
    }

    private Path bin() {
      return testBed.scratch("deleted-" + node.name());
    }

    @Override
    public void heal() {}

    @Override
    public void nurse() throws IOException {
      restartIfProxy(node, notes);
    }

    @Override
    public Optional<String> obstacle() {
      if (!Files.isDirectory(node.data())) {
        return Optional.of(node.name() + " runs without a data folder");
      }
      List<NodeProcess> servers = testBed.cluster().nodes(Role.STORAGE);
      return segments.stream()
          .filter(
              name ->
                  servers.stream().filter(s -> Files.exists(s.data().resolve(name))).count()
                      < Placement.COPIES)
          .map(name -> name + " is on fewer than three disks")
          .findFirst();
    }
  }
}
