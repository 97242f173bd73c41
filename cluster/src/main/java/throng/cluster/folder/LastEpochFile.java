package throng.cluster.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import throng.model.Epochs;
import throng.model.Format;
import throng.model.FormatException;
import throng.model.Input;
import throng.model.Output;
import throng.net.DurableFiles;

/**
 * The newest epoch that an operator has backed up, restored or closed. It can be later than any
 * report and than the clock, and a rotation must leave the old key good for it.
 */
public final class LastEpochFile {
  private static final String FILE = "last-epoch";
  private static final Format FORMAT = new Format("operator's last epoch", "THOE", 1);

  private LastEpochFile() {}

  /** {@link Epochs#NONE} if the file is missing or damaged. */
  public static long read(Path folder) throws IOException {
    try {
      return FORMAT.read(Files.readAllBytes(folder.resolve(FILE)), Input::signed);
    } catch (NoSuchFileException | FormatException e) {
      return Epochs.NONE;
    }
  }

  public static void raise(Path folder, long epoch) throws IOException {
    if (Files.isWritable(folder) && read(folder) < epoch) {
      DurableFiles.write(
          folder.resolve(FILE), FORMAT.wrap(new Output().signed(epoch).toByteArray()));
    }
  }
}
