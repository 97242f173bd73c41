package throng.client;

/**
 * What could be read of a row that is no report.
 *
 * @param phone as {@link Feed#phone} gives it, so {@link Feed#NO_PHONE} if it names none
 * @param timeMillis {@link #NO_TIME} if it has none
 * @param lat NaN if it has none, like {@code lon} and {@code accuracy}
 */
public record Remains(long phone, long timeMillis, double lat, double lon, double accuracy) {
  public static final long NO_TIME = Long.MIN_VALUE;

  public static final Remains NOTHING =
      new Remains(Feed.NO_PHONE, NO_TIME, Double.NaN, Double.NaN, Double.NaN);

  public Remains(long phone, Report report) {
    this(phone, report.timeMillis(), report.lat(), report.lon(), report.accuracy());
  }
}
