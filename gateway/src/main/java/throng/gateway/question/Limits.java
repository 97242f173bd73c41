package throng.gateway.question;

import java.time.Duration;

/** The bounds of one question. {@code GET /v1/info} states them. */
public final class Limits {
  public static final long MAX_WINDOW_MILLIS = Duration.ofDays(366).toMillis();

  /** How far past the end of the newest epoch a window may reach. */
  public static final long HORIZON_MILLIS = Duration.ofHours(1).toMillis();

  /** Enough for a day of 10-second epochs, or a year of hours. */
  public static final int MAX_SERIES_POINTS = 10_000;

  /** Some years of a busy arena. */
  public static final int MAX_EVENTS = 1000;

  public static final int MAX_GRID_CELLS = 65_536;
  public static final int MAX_GRID_REGIONS = 20_000;

  private Limits() {}
}
