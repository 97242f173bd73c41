package throng.index.area;

/** An area that can't be counted. The message starts with the field at fault. */
public final class AreaException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  /** What is wrong with it. */
  public enum Kind {
    /** It is not an area, or is past a limit (HTTP 400). */
    INVALID,
    /** It is an area, and none of it lies in the service area (HTTP 422). */
    OUTSIDE
  }

  private final Kind kind;
  private final String field;

  private AreaException(Kind kind, String field, String cause) {
    super(field + " " + cause);
    this.kind = kind;
    this.field = field;
  }

  public static AreaException invalid(String field, String cause) {
    return new AreaException(Kind.INVALID, field, cause);
  }

  public static AreaException outside(String field, String cause) {
    return new AreaException(Kind.OUTSIDE, field, cause);
  }

  public Kind kind() {
    return kind;
  }

  /** The path to the fault, such as {@code area.coordinates[0][3]}. */
  public String field() {
    return field;
  }
}
