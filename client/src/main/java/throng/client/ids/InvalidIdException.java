package throng.client.ids;

/** A text is no id of the cluster's kind. The message completes "this text ...", and omits it. */
public final class InvalidIdException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidIdException(String why) {
    // A feed may meet millions a second, so it has no stack trace.
    super(why, null, false, false);
  }
}
