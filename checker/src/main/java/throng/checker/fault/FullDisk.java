package throng.checker.fault;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import throng.cluster.LocalCluster;
import throng.cluster.NodeProcess;

/** Moves a node's data to a small file system of its own, and fills that. It needs root. */
final class FullDisk implements Fault {
  /** Enough for a node to find room until the filling begins. */
  private static final String SIZE = "size=512m";

  private static final String FILLER = "filler";

  /** The fault lasts this much longer, so that the node has to write. */
  private static final long WRITING_MILLIS = 4_000;

  private final TestBed testBed;
  private final NodeProcess node;
  private final Path aside;
  private final Consumer<String> notes;

  FullDisk(TestBed testBed, NodeProcess node, Consumer<String> notes) {
    this.testBed = testBed;
    this.node = node;
    this.aside = testBed.scratch("aside-" + node.name());
    this.notes = notes;
  }

  /** Whether this process may mount a file system. */
  static boolean permitted(Path probe) throws IOException {
    Files.createDirectories(probe);
    try {
      mount(probe);
    } catch (IOException refused) {
      return false;
    }
    unmountIfMounted(probe);
    return true;
  }

  static void unmountIfMounted(Path folder) throws IOException {
    if (Files.exists(folder)
        && !Files.getAttribute(folder, "unix:dev")
            .equals(Files.getAttribute(folder.resolve(".."), "unix:dev"))) {
      Shell.run("umount", "-l", folder.toString());
    }
  }

  private static void mount(Path folder) throws IOException {
    Shell.run("mount", "-t", "tmpfs", "-o", SIZE, "tmpfs", folder.toString());
  }

  @Override
  public void prepare() throws IOException {
    moveAside();
    mount(node.data());
    moveBack();
    testBed.cluster().startNode(node.name(), progress -> {});
  }

  @Override
  public void strike() {}

  @Override
  public void follow() throws IOException {
    byte[] zeros = new byte[1 << 20];
    try (OutputStream out = Files.newOutputStream(node.data().resolve(FILLER))) {
      while (Files.getFileStore(node.data()).getUsableSpace() > 0) {
        out.write(zeros);
      }
    } catch (IOException full) {
      if (Files.getFileStore(node.data()).getUsableSpace() > zeros.length) {
        throw full;
      }
    }
    testBed.clock().sleep(WRITING_MILLIS);
  }

  @Override
  public void heal() throws IOException {
    LocalCluster cluster = testBed.cluster();
    cluster.status().nodes().stream()
        .filter(member -> member.name().equals(node.name()))
        .forEach(member -> notes.accept("on a full disk, " + member.describe()));
    node.kill();
    Files.deleteIfExists(node.data().resolve(FILLER));
    moveAside();
    unmountIfMounted(node.data());
    moveBack();
    node.start();
  }

  private void moveAside() throws IOException {
    node.kill();
    DiskDamage.copy(node.data(), aside);
    DiskDamage.wipe(node.data());
  }

  private void moveBack() throws IOException {
    DiskDamage.copy(aside, node.data());
    DiskDamage.wipe(aside);
  }
}
