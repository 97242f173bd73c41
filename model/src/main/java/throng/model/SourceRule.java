package throng.model;

import java.util.Locale;

/** A rule that a source must keep to be complete, named by the way in which it is broken. */
public enum SourceRule {
  /** Too many of a part's rows were refused or skipped by its feed. */
  REFUSED,
  /** Too many were older than the source's {@code max-delay} when the feed received them. */
  DELAYED,
  /** Too many were sent, and not tallied. */
  LOST,
  /** A part has had no row for longer than {@code max-delay}. */
  SILENT,
  /** A part's rows have a hole in their times, in which phones' reports ran out. */
  HOLE,
  /** Too many of a part's reports are from phones that had no standing report. */
  NOT_STANDING,
  /** Phones' reports run out before their next ones come. */
  CARRY_TOO_SHORT,
  /** That is so only in some places. Other areas are complete. */
  LAPSED,
  /** Too many of its phones have no usable position. The areas where they are lack them. */
  UNPLACED,
  /** Too many of its phones are out because their rows have no fix. */
  NO_FIX,
  /** The source has fewer phones than its {@code min-phones}. */
  MIN_PHONES,
  /** The proxies have shed phones within the last carry. */
  SHED,
  /** The proxies have lost a phone table within the last carry. */
  TABLE_LOST,
  /** Every part is sound, but has not been for a whole carry. */
  SETTLING,
  /** It does not say how many rows it received, so nobody knows whether it is complete. */
  UNDECLARED,
  /** Many of its phones have gone at once. Nobody knows whether they have switched off. */
  FALLEN,
  /** So many phones report only briefly that the proxies can't tell which come back. */
  FLEETING,
  /** Some of its feeds are of a release that does not say which sender a row is from. */
  OUTDATED;

  /** Whether it leaves {@code complete} unknown, and not false. */
  public boolean onlyDoubts() {
    return compareTo(UNDECLARED) >= 0;
  }

  /** The oldest cluster version whose nodes and feeds can read it. */
  public int since() {
    return compareTo(FALLEN) > 0 ? Build.VERSION_7 : this == FALLEN ? 6 : 5;
  }

  /** As the operator reads it, in {@code status} and metrics. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
