package throng.model;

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

  public Kind kind() {
    return kind;
  }

  /** Whether the bytes are damaged. Otherwise they are sound, and another release can read them. */
  public boolean isCorrupt() {
    return kind == Kind.CORRUPT;
  }
}
