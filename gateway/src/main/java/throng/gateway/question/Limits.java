package throng.gateway.question;

import java.time.Duration;
import throng.model.Place;

/** The bounds of one question. {@code GET /v1/info} states them. */
public final class Limits {
  public static final long MAX_WINDOW_MILLIS = Duration.ofDays(366).toMillis();

  /** How far past the end of the newest epoch a window may reach. */
  public static final long HORIZON_MILLIS = Duration.ofHours(1).toMillis();

  /** Enough for a day of 10-second epochs, or a year of hours. */
  public static final int MAX_SERIES_POINTS = 10_000;

  /** The areas of one batch, or the places of a watch that needs their earlier days. */
  public static final int MAX_BATCH_ITEMS = 1000;

  /** The named places of one batch: all that a cluster can count at once. */
  public static final int MAX_BATCH_PLACES = Place.MAX_COUNTED;

  /** Those of a batch that needs their earlier days. */
  public static final int MAX_LEARNING_PLACES = 10_000;

  /**
   * Of all its series together. It is enough for 300 places' day by 5 minutes, or week by hours.
   */
  public static final int MAX_BATCH_POINTS = 100_000;

  /** Of all its areas together, with those that their crossings and circles make. */
  public static final int MAX_BATCH_VERTICES = 500_000;

  /** The items of a batch, or the cells of a heat map, times the epochs of its window. */
  public static final long MAX_BATCH_EPOCHS = 100_000_000;

  /** Of an area's id or name, which each row of CSV repeats. */
  public static final int MAX_LABEL_LENGTH = 200;

  /** An event with more leaves out their counts. */
  public static final int MAX_ALERTS_WITH_COUNTS = 10_000;

  /** On one gateway. */
  public static final int MAX_WATCHES_PER_KEY = 2000;

  /** Some years of a busy arena. */
  public static final int MAX_EVENTS = 1000;

  /** Of all its steps together. */
  public static final int MAX_GRID_CELLS = 65_536;

  /** Enough for a month by the hour. */
  public static final int MAX_GRID_STEPS = 1000;

  public static final int MAX_GRID_REGIONS = 20_000;

  /** Of an answer about flows or dwell times. */
  public static final int MAX_FLOW_ROWS = 100_000;

  private Limits() {}
}
