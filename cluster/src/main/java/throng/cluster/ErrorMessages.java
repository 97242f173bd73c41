package throng.cluster;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import throng.cluster.partner.GatewayClient;

/** Turns an exception into what a user is told. */
public final class ErrorMessages {
  public static final int FAILED = 1;
  public static final int USERS_MISTAKE = 2;

  private ErrorMessages() {}

  public static int exitCode(Throwable failure) {
    boolean mistake =
        failure instanceof IllegalArgumentException
            || failure instanceof NoSuchFileException
            || failure instanceof FileAlreadyExistsException
            || (failure instanceof GatewayClient.Refusal refusal && refusal.mistake());
    return mistake ? USERS_MISTAKE : FAILED;
  }

  /** The message, with the cause that the file system's exceptions give only as their class. */
  public static String describe(Throwable failure) {
    if (failure instanceof UncheckedIOException && failure.getCause() != null) {
      return describe(failure.getCause());
    } else if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + ": no such file or folder";
    } else if (failure instanceof AccessDeniedException denied) {
      return denied.getFile() + ": permission denied";
    } else if (failure instanceof FileAlreadyExistsException inTheWay) {
      return inTheWay.getFile() + ": a file of that name is in the way";
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
