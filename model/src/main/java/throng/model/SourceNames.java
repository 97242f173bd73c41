package throng.model;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** What a source may be called, and the number that stands for its name in parcels and tables. */
public final class SourceNames {
  /** Every certificate's name and every Kafka topic's is one of these. */
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9._-]{1,249}");

  private SourceNames() {}

  /** Returns the name, or throws an {@link IllegalArgumentException} that gives the rule. */
  public static String check(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a source's name is 1 to 249 letters, digits, dots, hyphens or underscores");
    }
    return name;
  }

  /** The first four bytes of the name's SHA-256, little-endian. */
  public static int number(String name) {
    return Hashing.sha256().hashString(name, StandardCharsets.UTF_8).asInt();
  }
}
