package throng.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;

/**
 * A named place, whose different visitors the proxies count. Its shape never changes.
 *
 * @param id from 1, and never used again
 * @param shape a polygon or multipolygon as well-known text, in longitude and latitude
 * @param fromSlot the first slot in which it is counted
 * @param untilSlot the first slot in which it no longer is
 * @param minStayMillis a phone is counted once it has stayed this long
 * @param code the id that its file gave it, such as a GTFS {@code stop_id}, or empty
 */
public record Place(
    int id,
    String name,
    String shape,
    long fromSlot,
    long untilSlot,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long minStayMillis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String code) {
  /** Before cluster version 7, ids have 16 bits. */
  public static final int MAX_ID = (1 << 17) - 1;

  /** The most that are not retired. */
  public static final int MAX_COUNTED = 100_000;

  /** The most places that may share a point at one time. */
  public static final int MAX_DEPTH = 3;

  public static final long MAX_MIN_STAY_MILLIS = 24 * 3_600_000;

  /** Unless the carry is long, a phone's next report may be so long in coming. */
  public static final long REPORT_MILLIS = 60_000;

  /** A place waits for a silent phone for so long past the carry. */
  private static final long SILENT_MILLIS = 90_000;

  /** A soft hyphen, a zero-width space and a byte order mark, as pasted text has them. */
  private static final CharMatcher INVISIBLE = CharMatcher.anyOf("\u00ad\u200b\ufeff");

  /** The {@code fromSlot} of a place that the cluster was created with. */
  public static final long ALWAYS = Integer.MIN_VALUE;

  /** The {@code untilSlot} of a place that is not retired. */
  public static final long FOREVER = Integer.MAX_VALUE;

  public Place {
    // JSON leaves it out when it is empty.
    code = Strings.nullToEmpty(code);
  }

  /** A place that counts every visit, however short. */
  public Place(int id, String name, String shape, long fromSlot, long untilSlot) {
    this(id, name, shape, fromSlot, untilSlot, 0);
  }

  /** A place that is known by its name alone. */
  public Place(
      int id, String name, String shape, long fromSlot, long untilSlot, long minStayMillis) {
    this(id, name, shape, fromSlot, untilSlot, minStayMillis, "");
  }

  /** What partners know as its {@code id}. A place that is redrawn hands it on to the new one. */
  public String publicId() {
    return code.isEmpty() ? name : code;
  }

  /**
   * The one spelling of names that look the same: accents are composed, and any run of spaces,
   * no-break ones too, is one space. A name in an old catalog may be in another spelling.
   */
  public static String normalName(String name) {
    return CharMatcher.whitespace()
        .trimAndCollapseFrom(Accents.compose(INVISIBLE.removeFrom(name)), ' ');
  }

  /** The same place, no longer counted from a slot on. */
  public Place retiredAt(long slot) {
    return new Place(id, name, shape, fromSlot, slot, minStayMillis, code);
  }

  /**
   * For how long a phone at rest stays in its places after its report has run out. A very short
   * carry asks that phones be forgotten soon, so it shortens this too.
   */
  public static long silentMillis(long carryMillis) {
    return Math.min(SILENT_MILLIS, 4 * carryMillis);
  }

  /** How long it takes until all who are there have proved a {@code min_stay} that began afresh. */
  public static long settlingEpochs(Epochs epochs, long minStayMillis, long carryMillis) {
    long report = Parameters.isLongCarry(carryMillis) ? carryMillis + SILENT_MILLIS : REPORT_MILLIS;
    return minStayMillis == 0 ? 0 : 1 + (minStayMillis + report) / epochs.lengthMillis();
  }

  public boolean countedIn(long slot) {
    return fromSlot <= slot && slot < untilSlot;
  }
}
