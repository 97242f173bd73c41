package throng.checker.evidence;

/**
 * One feed of a run, and the phones that it carries.
 *
 * @param part which of its source's parts it says that it is, from 0
 * @param parts how many it says that there are; 0 if it names no part
 * @param unruly whether this is a feed that misbehaves or never resends, and so is promised nothing
 *     but the truth
 */
public record FeedSpec(
    String source, int part, int parts, int firstPhone, int phones, boolean unruly) {
  /** Begins every phone's name. It must never turn up on a server. */
  public static final String PHONE_PREFIX = "chaos-phone-";

  /** The source of most phones. */
  public static final String MAIN = "main-feed";

  /** The name of the feed that posts JSON, about twice an epoch. */
  public static final String JSON = "json";

  /** A feed that is all of its source, and names no part. */
  public FeedSpec(String source, int firstPhone, int phones, boolean unruly) {
    this(source, 0, 0, firstPhone, phones, unruly);
  }

  /** What the run's files and figures call it. */
  public String name() {
    return parts == 0 ? source : source + "-" + (part + 1);
  }

  /** Whether it takes a far smaller error than the default, as each second part does. */
  public boolean isStrict() {
    return part % 2 == 1;
  }

  /** One more than the last phone. */
  public int endPhone() {
    return firstPhone + phones;
  }

  public boolean carries(int phone) {
    return phone >= firstPhone && phone < endPhone();
  }
}
