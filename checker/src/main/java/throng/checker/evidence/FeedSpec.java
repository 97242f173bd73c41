package throng.checker.evidence;

/**
 * One feed of a run, and the phones that it carries.
 *
 * @param unruly whether this is a feed that misbehaves or never resends, and so is promised nothing
 *     but the truth
 */
public record FeedSpec(String name, int firstPhone, int phones, boolean unruly) {
  /** Begins every phone's name. It must never turn up on a server. */
  public static final String PHONE_PREFIX = "chaos-phone-";

  /** The name of the feed that posts JSON, about twice an epoch. */
  public static final String JSON = "json";

  /** One more than the last phone. */
  public int endPhone() {
    return firstPhone + phones;
  }

  public boolean carries(int phone) {
    return phone >= firstPhone && phone < endPhone();
  }
}
