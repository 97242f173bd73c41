package throng.model;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the path of a file or folder, wherever a user types one. */
public final class LocalPaths {
  /** As in {@code s3://bucket}, {@code file:/tmp} and {@code host:/srv}. */
  private static final Pattern ELSEWHERE = Pattern.compile("[^/]*:/+");

  private LocalPaths() {}

  /**
   * Throws an {@link IllegalArgumentException} for a URL, which Java would take for a folder whose
   * name ends in a colon. The message has only the scheme, since the rest may hold a password.
   */
  public static Path parse(String typed) {
    Matcher url = ELSEWHERE.matcher(typed);
    if (url.lookingAt()) {
      throw new IllegalArgumentException(
          "'%s...' is a URL; give the path of a file or folder on this machine"
              .formatted(url.group()));
    }
    return Path.of(typed);
  }
}
