package throng.checker.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import throng.cluster.NodeProcess;

/** Kills a node, and damages its disk before it starts again. */
final class DiskDamage extends ProcessFaults.Kill {
  private static final int MOST_BYTES_TORN = 64;

  private final NodeProcess node;
  private final FaultKind kind;
  private final Path backup;
  private final RandomGenerator random;
  private final Consumer<String> notes;
  private boolean replaced;

  /**
   * Damage of a kind that {@link FaultKind#losesData}.
   *
   * @param backup the node's old or forked disk, if there is one
   */
  DiskDamage(
      NodeProcess node,
      FaultKind kind,
      Path backup,
      RandomGenerator random,
      Consumer<String> notes) {
    super(List.of(node));
    this.node = node;
    this.kind = kind;
    this.backup = backup;
    this.random = random;
    this.notes = notes;
  }

  @Override
  public void follow() throws IOException {
    super.follow();
    List<Path> files;
    try (Stream<Path> all = Files.walk(node.data())) {
      files = all.filter(Files::isRegularFile).filter(DiskDamage::hasBytes).sorted().toList();
    }
    if (kind == FaultKind.FLIPPED_BIT && !files.isEmpty()) {
      flipBit(files.get(random.nextInt(files.size())));
    } else if (kind == FaultKind.TORN_WRITE && !files.isEmpty()) {
      tear(files.stream().max(Comparator.comparing(f -> f.toFile().lastModified())).orElseThrow());
    } else {
      wipe(node.data());
      if ((kind == FaultKind.OLD_DISK || kind == FaultKind.FORKED_DISK) && Files.exists(backup)) {
        copy(backup, node.data());
      }
    }
  }

  /** A node may refuse to run on a corrupt disk, and is then given an empty one. */
  @Override
  public void nurse() throws IOException {
    if (kind == FaultKind.FLIPPED_BIT && !replaced && !node.running()) {
      replaced = true;
      notes.accept(node.name() + " stopped on its corrupt disk, and got an empty one");
      wipe(node.data());
      node.start();
    }
  }

  private void flipBit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = random.nextInt(written(bytes));
    bytes[at] = (byte) (bytes[at] ^ (1 << random.nextInt(Byte.SIZE)));
    Files.write(file, bytes);
    notes.accept("flipped a bit at byte " + at + " of " + node.data().relativize(file));
  }

  /** The end of the last write is missing, or is zeros. */
  private void tear(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int kept = Math.max(0, written(bytes) - 1 - random.nextInt(MOST_BYTES_TORN));
    byte[] torn = Arrays.copyOf(bytes, kept);
    Files.write(file, random.nextBoolean() ? torn : Arrays.copyOf(torn, bytes.length));
    notes.accept("tore " + node.data().relativize(file) + " at byte " + kept);
  }

  /** A log may end in zeros that were only reserved. */
  private static int written(byte[] bytes) {
    int length = bytes.length;
    while (length > 1 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static boolean hasBytes(Path file) {
    return file.toFile().length() > 0;
  }

  static void wipe(Path folder) throws IOException {
    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** Copies what is in one folder into another. */
  static void copy(Path from, Path to) throws IOException {
    for (Path source : MoreFiles.fileTraverser().depthFirstPreOrder(from)) {
      Path target = to.resolve(from.relativize(source).toString());
      if (Files.isDirectory(source)) {
        Files.createDirectories(target);
      } else {
        Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
