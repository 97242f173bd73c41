package throng.ledger.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import throng.model.Input;
import throng.model.Output;
import throng.net.DurableFiles;

/**
 * A member's term, snapshot and log as one message: each file's name, and then its bytes. Raft
 * carries a log only from a leader, so in a recovery the voters copy that of a member for whom they
 * can't vote.
 */
final class LogCopy {
  static final int MAX_BYTES = 1 << 30;

  private static final Pattern FILE =
      Pattern.compile("current/(raft-meta|log_[\\w-]+)|sm/snapshot\\.\\d+_\\d+");

  private LogCopy() {}

  static byte[] of(Path group) throws IOException {
    Output out = new Output();
    for (Path file : MoreFiles.fileTraverser().breadthFirst(group)) {
      String name = group.relativize(file).toString();
      if (FILE.matcher(name).matches()) {
        out.bytes(name.getBytes(UTF_8)).bytes(Files.readAllBytes(file));
      }
    }
    return out.toByteArray();
  }

  static void unpack(byte[] copy, Path group) throws IOException {
    Input in = new Input(copy);
    while (in.remaining() > 0) {
      String name = new String(in.bytes(), UTF_8);
      if (!FILE.matcher(name).matches()) {
        throw new IOException("a copy of a log has a file that is no part of one");
      }
      Path file = group.resolve(name);
      DurableFiles.createFolders(Objects.requireNonNull(file.getParent()));
      DurableFiles.write(file, in.bytes());
    }
  }
}
