package throng.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import throng.net.DurableFiles;

/** The operations on which durability rests, apart so that tests can fail them and cut power. */
public interface Device {
  Device REAL = new Device() {};

  default int write(FileChannel channel, ByteBuffer bytes, long offset) throws IOException {
    return channel.write(bytes, offset);
  }

  /** Syncs a file's content and length. */
  default void sync(Path file, FileChannel channel) throws IOException {
    channel.force(false);
  }

  default void syncFolder(Path folder) throws IOException {
    DurableFiles.sync(folder);
  }
}
