package throng.storage.disk;

import com.google.common.base.Throwables;
import io.prometheus.metrics.core.metrics.Counter;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import throng.model.FormatException;
import throng.net.loop.Loop;

/** Is told of each of the server's own files that can't be read, before anything is discarded. */
public record DamageListener(Loop loop, Counter files) {
  private static final Logger LOG = LoggerFactory.getLogger(DamageListener.class);

  /**
   * Returns if another copy may replace the file.
   *
   * @param failure why it can't be read; null if it can, but lacks something
   */
  public void found(Path file, @Nullable Throwable failure) {
    if (failure != null) {
      requireRepairable(file, failure);
    }
    files.inc();
    Object why = failure == null ? "a record is missing" : failure.toString();
    LOG.warn("{} is damaged and will be repaired: {}", file, why);
  }

  /** Stops the server unless the file is damaged: data of a newer release must be kept. */
  public void requireRepairable(Path file, Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (!isDamage(cause)) {
      RuntimeException fatal =
          new IllegalStateException("can't use " + file + ": " + cause.getMessage(), cause);
      // Thrown only here, it might fail no more than the call that found it.
      loop.execute(
          () -> {
            throw fatal;
          });
      throw fatal;
    }
  }

  /**
   * Whether a file is there but could not be opened, as for want of permission or of descriptors.
   * That says nothing of its bytes, and may strike all three copies at once, so it must be kept.
   */
  public static boolean isInconclusive(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof FileSystemException && !(cause instanceof NoSuchFileException);
  }

  /** Whether the file system failed, and so the file's bytes may be good all the same. */
  public static boolean mayPass(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    return cause instanceof IOException
        && !(cause instanceof NoSuchFileException || cause instanceof EOFException);
  }

  private static boolean isDamage(Throwable cause) {
    return (cause instanceof IOException && !isInconclusive(cause))
        || (cause instanceof FormatException format
            && format.kind() == FormatException.Kind.CORRUPT);
  }
}
