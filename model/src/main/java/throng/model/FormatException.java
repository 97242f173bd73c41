package throng.model;

import com.google.common.base.Throwables;

/** Bytes that are not what they should be. */
public final class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Why the bytes can't be used. Only corrupt ones may be replaced by another copy. */
  public enum Kind {
    CORRUPT,
    TOO_OLD,
    TOO_NEW
  }

  private final Kind kind;

  public FormatException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  public static FormatException corrupt(String message) {
    return new FormatException(Kind.CORRUPT, message);
  }

  /** For a tag or a name that only a later release can have written. */
  public static FormatException unknownPart(String format, Object part) {
    return new FormatException(
        Kind.TOO_NEW,
        "a %s has the part %s, which this release does not know".formatted(format, part));
  }

  /** The one that a parser has wrapped in its own failure, or else one for damage. */
  public static FormatException within(Exception failure, String otherwise) {
    return Throwables.getRootCause(failure) instanceof FormatException cause
        ? cause
        : corrupt(otherwise + ": " + failure.getMessage());
  }

  public Kind kind() {
    return kind;
  }

  /** Whether the bytes are damaged. Otherwise they are sound, and another release can read them. */
  public boolean isCorrupt() {
    return kind == Kind.CORRUPT;
  }
}
