package throng.gateway.question;

/**
 * A time in a question.
 *
 * @param millis since 1970 or, if {@code relative}, since the end of the newest epoch
 */
public record Moment(long millis, boolean relative) {
  public static Moment at(long unixMillis) {
    return new Moment(unixMillis, false);
  }

  public static Moment fromNow(long millis) {
    return new Moment(millis, true);
  }

  public long unixMillis(long nowMillis) {
    return relative ? nowMillis + millis : millis;
  }
}
