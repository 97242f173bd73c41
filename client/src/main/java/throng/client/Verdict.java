package throng.client;

import java.util.Locale;

/** What became of a report. The order is the number on the wire, so new ones go last. */
public enum Verdict {
  /** The acknowledgement: the report is stored and in counts. */
  COUNTED,
  /** Another report of the phone is newer, or as new and came first. */
  DUPLICATE,
  /** A fault hid whether it was counted. */
  UNKNOWN,
  /**
   * Refused: its tile held fewer than k users when the epoch closed, so it is in no region of that
   * epoch. Its position is still carried, and counts in named places and coverage.
   */
  SPARSE,
  /** Refused: its epoch had closed, and it was too old for the open one. */
  LATE,
  /** Refused: its epoch is later than the next. */
  FUTURE,
  /** Refused: it is outside the service area. */
  OUTSIDE,
  /** Refused: it names no phone, or no position on Earth. */
  INVALID,
  /** Refused: the cluster had more than it could take. */
  OVERLOADED,
  /** Refused: a fault kept it out of every epoch that it could count in. */
  UNAVAILABLE,
  /** Refused: it has no fix, or its accuracy is worse than {@link Feed#setMaxError} allows. */
  INACCURATE,
  /** Refused: its phone has opted out, or it is from excluded ground. */
  EXCLUDED;

  private final String word = name().toLowerCase(Locale.ROOT);

  /** Its number on the wire. */
  @SuppressWarnings("EnumOrdinal")
  public int code() {
    return ordinal();
  }

  /**
   * Whether the report was turned down. One that is sparse, inaccurate or from excluded ground may
   * still count in the service area's total.
   */
  public boolean refused() {
    return compareTo(UNKNOWN) > 0;
  }

  /** {@code counted}, {@code duplicate}, {@code unknown} or {@code refused}. */
  public String kind() {
    return refused() ? "refused" : word;
  }

  /** Why it was refused; otherwise empty. */
  public String reason() {
    return refused() ? word : "";
  }
}
