package throng.testkit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A data folder in memory. Every write lasts, whether or not it was synced. */
public final class SimDisk {
  private static final Configuration SMALL_BLOCKS =
      Configuration.unix().toBuilder()
          .setAttributeViews("basic", "posix")
          .setWorkingDirectory("/data")
          .setBlockSize(1024)
          .build();

  private static final String ACCESS_TIME = "lastAccessTime";
  private static final FileTime UNREAD = FileTime.fromMillis(0);

  private final Path folder = Jimfs.newFileSystem(SMALL_BLOCKS).getPath("/data");

  private final List<Path> hung = new ArrayList<>();

  SimDisk() {}

  /** From now on, offloaded work that reads this file never ends. */
  public void hangReadsOf(Path file) {
    hung.add(file);
    touchedHungFile();
  }

  /** Since the last call. A read shows in the file's time of access. */
  boolean touchedHungFile() {
    boolean touched = false;
    try {
      for (Path file : hung) {
        if (Files.exists(file)) {
          touched |= !UNREAD.equals(Files.getAttribute(file, ACCESS_TIME));
          Files.setAttribute(file, ACCESS_TIME, UNREAD);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return touched;
  }

  public Path folder() {
    return folder;
  }

  /** A copy of every file as it is now, to {@link #restore} later. */
  public SimDisk snapshot() {
    SimDisk copy = new SimDisk();
    copy.restore(this);
    return copy;
  }

  public void wipe() {
    try {
      MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes this disk hold just what another does. */
  public void restore(SimDisk snapshot) {
    wipe();
    try (Stream<Path> entries = Files.walk(snapshot.folder)) {
      for (Path entry : entries.skip(1).toList()) {
        Files.copy(entry, folder.resolve(entry.toString()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
